package capacity

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// join is the state of a node's take-over.
type join struct {
	// joinedAt is its start. resumeAt is when the node stops waiting for other joining nodes, or zero.
	joinedAt, resumeAt seconds
	// lastReturn is the clock of the surplus that the node's own copies cause.
	lastReturn *nodeReturn
	// unpublished has the ranges of the next step, for which the node has fetched fetchedBytes.
	unpublished  []takenRange
	fetchedBytes float64
	// isPollScheduled reports that pollForShortcuts is pending.
	isPollScheduled bool
}

type takenRange struct {
	keys *keyRange
	// isReturned reports that the node had a copy when it started.
	isReturned bool
}

// continueJoin follows a call of chooseMissingRange for member, which is joining, that has found nothing to fetch.
// The node leaves the ranges that nearer joining nodes will take, until it has waited for them twice as long as its own take-over has lasted.
func (m *model) continueJoin(member *node) {
	if !member.hasNeed(needUpdate, needCopy, needInterim, needSource) {
		m.activateNode(member)
		return
	}
	if m.publishStep(member); member.resumeAt == 0 {
		member.resumeAt = m.now + 2*(m.now-member.joinedAt) + 1
		m.schedule(member.resumeAt, member, func() { m.wake(member) })
	}
	if m.now < member.resumeAt {
		m.schedulePoll(member)
	}
}

func (m *model) schedulePoll(member *node) {
	if !member.isPollScheduled && m.costs.repairDelay > 0 {
		member.isPollScheduled = true
		m.schedule(m.now+m.costs.leaseSeconds, member, func() { m.pollForShortcuts(member) })
	}
}

// pollForShortcuts takes ranges over without fetching them, where the 6 members that stay are complete:
// stale copies that lack little and, once it has all others, the ranges that nearer joining nodes will take.
func (m *model) pollForShortcuts(member *node) {
	member.isPollScheduled = false
	isOwnRangeCopied := !member.hasNeed(needUpdate, needCopy)
	hasStale := false
	for _, lacked := range member.missing {
		if lacked.need == needUpdate && lacked.keys.findReplica(member).lackingShare <= maxStaleShare {
			if m.schedulePoll(member); lacked.keys.isSeventhSpare && m.config.Activation == ActivationGradual {
				member.unpublished, hasStale = append(member.unpublished, takenRange{lacked.keys, true}), true
			}
		} else if lacked.need == needInterim && isOwnRangeCopied && lacked.keys.isSeventhSpare && !slices.Contains(member.fetching, lacked.keys) {
			m.inheritDeferral(lacked.keys, member)
		}
	}
	if m.wake(member); hasStale {
		m.publishStep(member)
	}
}

// inheritDeferral adds keys to the next step of member without a copy. The deadline is that of the displaced member, if it has one.
func (m *model) inheritDeferral(keys *keyRange, member *node) {
	deadline := m.now + m.costs.repairDelay
	if displaced := keys.findFarthestMember(); keys.findReplica(displaced).need.isDeferred() {
		deadline = displaced.missing[displaced.findMissing(keys)].deadline
	}
	m.setNeed(keys, keys.findReplica(member), needInherited)
	member.missing[member.findMissing(keys)].deadline = deadline
	member.unpublished = append(member.unpublished, takenRange{keys: keys})
}

// isInheritable reports whether a newcomer would displace a member that has deferred k.
func (k *keyRange) isInheritable() bool {
	return k.isSeventhSpare && k.proverCount < quorum.GroupSize && k.findReplica(k.findFarthestMember()).need.isDeferred()
}

// finishPiece adds keys, for which member has fetched bytes, to its next step.
func (m *model) finishPiece(member *node, taken takenRange, bytes float64) {
	member.unpublished, member.fetchedBytes = append(member.unpublished, taken), member.fetchedBytes+bytes
	isReturnDone := taken.isReturned && !member.hasNeed(needUpdate)
	if isReturnDone || member.fetchedBytes >= maxFetchedStepBytes || float64(len(member.unpublished))*m.costs.rangeBytes >= m.costs.stepBytes {
		m.publishStep(member)
	}
}

func (m *model) publishStep(member *node) {
	if len(member.unpublished) > 0 && m.config.Activation == ActivationGradual {
		m.countMemberRecord(m.costs.memberRecordBytes + m.costs.reachBytes)
		m.extendReach(member)
	}
}

// extendReach takes the unpublished ranges of member over. The clock of a copy that a returned one displaces starts at the return.
func (m *model) extendReach(member *node) {
	for _, taken := range member.unpublished {
		own := taken.keys.findReplica(member)
		if own == nil || own.isInReach {
			continue
		}
		own.isInReach = true
		displaced := taken.keys.findFarthestMember()
		if m.refreshRange(taken.keys); taken.isReturned && displaced != nil {
			if index := displaced.findSurplus(taken.keys); index >= 0 {
				displaced.surplus[index].cause = member.lastReturn
			}
		}
	}
	member.unpublished, member.fetchedBytes = member.unpublished[:0], 0
}

func (m *model) activateNode(member *node) {
	m.extendReach(member)
	member.isActive, member.unpublished = true, nil
	m.activeCount++
	m.countMemberRecord(m.costs.memberRecordBytes)
	if m.isMeasuring() {
		m.metrics.takeOverTimes.add(m.now - member.joinedAt)
	}
	m.rankAround(member)
	m.wake(member)
}
