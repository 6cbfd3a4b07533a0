package capacity

import (
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

// need is why a node lacks a range. It fetches those from needPush to needCopy, in that order.
type need uint8

const (
	needNone need = iota
	// needPush is for a range that a pruner sends.
	needPush
	// needUrgent plus its number of live copies is for a range that has fewer than 6 provers.
	needUrgent
	// needPart is for a deferred range that the node copies provisionally.
	needPart need = iota + quorum.Proof
	// needUpdate is for a stale copy that a joining node has yet to take over, and needCatchUp for one that is in the group.
	needUpdate
	needCatchUp
	needRepair
	// needCopy is for any other range that a joining node has yet to take over.
	needCopy
	// needInterim is for a range that a joining node would have only until nearer joining nodes take it.
	needInterim
	// needInherited is for a range that a joining node defers from its next step on.
	needInherited
	needDeferred
	// needPoll is for a deferred range that has fewer than 6 running holders, and awaits its next poll.
	needPoll
	// needSource is for a range that no running node has.
	needSource
)

func (n need) isRepair() bool   { return n >= needPush && n < needPart || n == needRepair }
func (n need) isDeferred() bool { return n == needDeferred || n == needPoll || n == needPart }

// missingRange is a range that a node lacks. It repeats what choosing a fetch needs, so that no range has to be read for that.
type missingRange struct {
	keys *keyRange
	// deadline is the end of a deferral, and otherwise when the range became missing.
	deadline  seconds
	cellOrder uint32
	need      need
	// partCount is the parts that provisional copies have fetched.
	partCount uint8
}

func (n *node) findMissing(keys *keyRange) int {
	for index := range n.missing {
		if n.missing[index].keys == keys {
			return index
		}
	}
	return -1
}

func (n *node) hasNeed(needs ...need) bool {
	return slices.ContainsFunc(n.missing, func(lacked missingRange) bool { return slices.Contains(needs, lacked.need) })
}

// findNeed returns the need of the retained replica of keys with rank, which is not current. It is called in ascending order of rank.
func (m *model) findNeed(keys *keyRange, rank int, group *groupState) need {
	current := &keys.replicas[rank]
	switch {
	case keys.sourceCount == 0:
		return needSource
	case current.isInGroup && current.isHeld():
		return needCatchUp
	case current.isInGroup:
	case current.need == needInherited:
		return needInherited
	case rank >= quorum.GroupSize:
		return needInterim
	case current.isHeld():
		return needUpdate
	default:
		return needCopy
	}
	if m.costs.repairDelay > 0 && !current.need.isRepair() {
		holders := repairpolicy.Group{HolderCount: int(keys.proverCount) + group.copierCount, SilentCount: group.silentCount}
		switch action := repairpolicy.ChooseAction(holders, current.node.silences); {
		case holders.HolderCount >= quorum.Proof:
			return needDeferred
		case action == repairpolicy.ActionCopyPart && (current.need == needPart || group.isPolledBy(current.node)):
			return needPart
		case action != repairpolicy.ActionRepair:
			return needPoll
		}
		// Of two members that have deferred a range, the nearer one copies.
		if group.copierCount += countIf(current.node.isRunning); !group.isPolledBy(current.node) {
			return needPoll
		}
	}
	switch {
	case group.isPushed:
		return needPush
	case !keys.isProvable() && m.config.RepairOrder == RepairFewestCopies:
		return needUrgent + need(min(keys.liveCount, quorum.Proof))
	}
	return needRepair
}

// setNeed keeps the missing ranges of the node of current, and its timer, up to date.
func (m *model) setNeed(keys *keyRange, current *replica, next need) {
	member, previous := current.node, current.need
	if current.need = next; next == previous {
		return
	}
	index := len(member.missing)
	if previous == needNone {
		member.missing = append(member.missing, missingRange{keys: keys, deadline: m.now, cellOrder: keys.cellOrder})
	} else {
		index = member.findMissing(keys)
	}
	lacked := &member.missing[index]
	if lacked.need = next; next.isDeferred() && !previous.isDeferred() && previous != needInherited {
		lacked.deadline = m.now + m.costs.repairDelay
	}
	switch next {
	case needNone:
		member.missing = removeItem(member.missing, index)
	case needDeferred, needPoll, needPart:
		m.scheduleReview(member, m.findReviewTime(member, lacked))
	}
	if len(member.fetching) == 0 && (next != needNone && next <= needCopy || !member.isActive) {
		m.wake(member)
	}
}

// findReviewTime returns the deadline of lacked, or the next poll if that may start a copy. A node polls once per lease.
func (m *model) findReviewTime(member *node, lacked *missingRange) seconds {
	if lacked.need != needPoll {
		return lacked.deadline
	}
	const roundingSeconds = 1e-3
	lease, after := m.costs.leaseSeconds, m.now+roundingSeconds
	_, phase := math.Modf((after + float64(member.hash)) / lease)
	return min(lacked.deadline, after+lease*(1-phase))
}

func (m *model) scheduleReview(member *node, time seconds) {
	if time = max(time, m.now); time < member.reviewAt && member.isRunning {
		member.reviewAt = time
		m.schedule(time, member, func() {
			if member.reviewAt == time {
				m.reviewDeferrals(member)
			}
		})
	}
}

// reviewDeferrals starts the repair of the ranges of member that are due, and polls those at risk.
func (m *model) reviewDeferrals(member *node) {
	member.reviewAt = math.Inf(1)
	next := member.reviewAt
	// Neither changes a group, so it neither adds nor removes a missing range.
	for index := range member.missing {
		lacked := &member.missing[index]
		if lacked.need.isDeferred() && lacked.deadline <= m.now {
			m.setNeed(lacked.keys, lacked.keys.findReplica(member), needRepair)
			m.refreshRange(lacked.keys)
		} else if lacked.need == needPoll {
			lacked.keys.watchSilentMembers(member)
			m.refreshPolledRange(lacked.keys, member)
		}
		if lacked.need.isDeferred() {
			next = min(next, m.findReviewTime(member, lacked))
		}
	}
	m.scheduleReview(member, next)
}
