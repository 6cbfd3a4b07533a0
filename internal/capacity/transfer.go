package capacity

import (
	"cmp"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

const (
	// maxUnprunedStepCount is the number of unpruned steps at which a take-over pauses, as in package replication.
	maxUnprunedStepCount = 2
	// prunePollSeconds is how often a paused take-over checks its steps.
	prunePollSeconds = 60
)

// step is a range that a joining node took over from the group member displaced.
type step struct {
	keys      *keyRange
	displaced *node
	deadline  seconds
}

// startFetch starts the next download of member, or ends its take-over. A node downloads one range at a time.
func (m *model) startFetch(member *node) {
	if member.fetching != nil {
		return
	}
	if len(member.missing) == 0 && !member.isActive {
		m.activateNode(member)
		return
	}
	if m.pauseTakeOver(member) {
		return
	}
	keys := m.chooseMissingRange(member)
	if keys == nil {
		return
	}
	bytes := m.costs.rangeBytes
	if keys.replicas[keys.findIndex(member)].isHeld {
		bytes *= member.missedShare
	}
	end := max(m.now+bytes/m.costs.transferRate, m.reserveUplinks(keys, member, bytes))
	if m.isTakingSteps(member) {
		end = max(end, m.now+m.config.StepInterval.Seconds())
	}
	member.fetching, member.fetchRate = keys, bytes/max(end-m.now, 1e-9)
	m.schedule(end, member, func() {
		if member.fetchRate = 0; m.isMeasuring() {
			m.metrics.transferredBytes += bytes
		}
		m.finishFetch(member)
	})
}

func (m *model) isTakingSteps(member *node) bool {
	return !member.isActive && m.config.Activation == ActivationGradual
}

// pauseTakeOver reports whether member has to wait for one of its steps to be pruned or to time out, and if so schedules the next check.
func (m *model) pauseTakeOver(member *node) bool {
	if m.now < member.pausedUntil {
		return true
	}
	member.unprunedSteps = slices.DeleteFunc(member.unprunedSteps, func(taken step) bool {
		index := taken.keys.findIndex(taken.displaced)
		return m.now >= taken.deadline || index < 0 || !taken.keys.replicas[index].isHeld || !taken.displaced.isOnline
	})
	if len(member.unprunedSteps) < maxUnprunedStepCount {
		return false
	}
	member.pausedUntil = m.now + prunePollSeconds
	m.schedule(member.pausedUntil, member, func() { m.wake(member) })
	return true
}

// finishFetch stores the downloaded range, if member still needs it. For a joining node that is a take-over step.
func (m *model) finishFetch(member *node) {
	keys := member.fetching
	member.fetching = nil
	m.wake(member)
	if index := keys.findIndex(member); index < 0 || !keys.replicas[index].isMissing || keys.liveCount == 0 {
		return
	}
	farthest := keys.findFarthestMember()
	m.storeCopy(keys, member)
	m.refreshRange(keys)
	if m.isTakingSteps(member) {
		if farthest != nil && farthest != keys.findFarthestMember() {
			member.unprunedSteps = append(member.unprunedSteps, step{keys: keys, displaced: farthest, deadline: m.now + m.config.StepTimeout.Seconds()})
		}
		m.countMemberRecord(memberRecordBytes)
	}
}

func (m *model) isFull(member *node) bool {
	return float64(len(member.held)+1)*m.costs.rangeBytes > maxQuotaFill*float64(m.config.CapacityBytes)
}

// chooseMissingRange returns nil if member can fetch nothing now.
//
// A joining node takes cells in an order that all joining nodes share. It leaves the ranges that nearer joining nodes
// will take, until it has waited for them twice as long as its own take-over has lasted.
func (m *model) chooseMissingRange(member *node) (chosen *keyRange) {
	bestPriority, hasDeferred, isFull := uint64(math.MaxUint64), false, m.isFull(member)
	for _, keys := range member.missing {
		var priority uint64
		if !member.isActive {
			priority = keys.cellOrder
		} else if m.config.RepairOrder == RepairFewestCopies {
			priority = uint64(keys.liveCount)
		}
		if priority >= bestPriority || keys.liveCount == 0 {
			continue
		}
		switch rank := keys.findIndex(member); {
		case isFull && !keys.replicas[rank].isHeld:
		case !member.isActive && rank >= quorum.GroupSize && (member.resumeAt == 0 || m.now < member.resumeAt):
			hasDeferred = true
		default:
			chosen, bestPriority = keys, priority
		}
	}
	if chosen != nil && chosen.findIndex(member) < quorum.GroupSize {
		member.resumeAt = 0
	} else if chosen == nil && hasDeferred && member.resumeAt == 0 {
		member.resumeAt = m.now + 2*(m.now-member.joinedAt) + 1
		m.schedule(member.resumeAt, member, func() { m.wake(member) })
	}
	return chosen
}

// reserveUplinks spreads bytes over the least busy online holders of keys, and returns when the last has sent its part.
func (m *model) reserveUplinks(keys *keyRange, receiver *node, bytes float64) (end seconds) {
	sources := make([]*node, 0, 32)
	for index := range keys.replicas {
		if current := &keys.replicas[index]; current.isHeld && current.node.isOnline && current.node != receiver {
			sources = append(sources, current.node)
		}
	}
	slices.SortFunc(sources, func(a, b *node) int { return cmp.Compare(a.uplinkFreeAt, b.uplinkFreeAt) })
	sources = sources[:min(len(sources), sourceCount)]
	for _, source := range sources {
		source.uplinkFreeAt = max(source.uplinkFreeAt, m.now) + bytes/float64(len(sources))/m.costs.transferRate
		end = max(end, source.uplinkFreeAt)
	}
	return end
}
