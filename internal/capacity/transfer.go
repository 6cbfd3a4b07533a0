package capacity

import (
	"cmp"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

// startFetch starts the next download of member, or ends its take-over. A node downloads one range at a time.
func (m *model) startFetch(member *node) {
	if member.fetching != nil {
		return
	}
	if !member.isActive && !slices.ContainsFunc(member.missing, func(keys *keyRange) bool { return !m.isOptional(keys, member) }) {
		m.activateNode(member)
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
	member.fetching, member.fetchRate = keys, bytes/max(end-m.now, 1e-9)
	keys.fetcherCount++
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

func (n *node) endFetch() {
	if n.fetching != nil {
		n.fetching.fetcherCount--
		n.fetching = nil
	}
}

// deferRepair starts the repair delay of those of held that have all their copies.
func (m *model) deferRepair(held []*keyRange, startsAt seconds) {
	if m.costs.repairDelay == 0 {
		return
	}
	deadline := startsAt + m.costs.repairDelay
	deferred := slices.DeleteFunc(slices.Clone(held), func(keys *keyRange) bool { return keys.proverCount < quorum.GroupSize })
	for _, keys := range deferred {
		keys.deferredUntil = deadline
	}
	m.schedule(deadline, nil, func() {
		for _, keys := range deferred {
			if keys.proverCount < quorum.GroupSize {
				m.refreshRange(keys)
			}
		}
	})
}

func (m *model) isDeferred(keys *keyRange) bool {
	return m.now < keys.deferredUntil && keys.proverCount+keys.fetcherCount >= quorum.Proof
}

// finishFetch stores the downloaded range, if member still needs it. For a joining node that is a take-over step.
func (m *model) finishFetch(member *node) {
	keys := member.fetching
	member.endFetch()
	m.wake(member)
	if index := keys.findIndex(member); index < 0 || !keys.replicas[index].isMissing || keys.liveCount == 0 {
		m.refreshRange(keys)
		return
	}
	isReturn := keys.replicas[keys.findIndex(member)].isHeld
	if m.storeCopy(keys, member); isReturn {
		m.takeOverRange(keys, member)
		member.stepFraction += m.costs.rangeBytes / m.costs.stepBytes
	} else {
		m.refreshRange(keys)
		member.stepFraction += m.costs.rangeBytes / min(m.costs.stepBytes, maxFetchedStepBytes)
	}
	if m.isTakingSteps(member) && member.stepFraction >= 1 {
		m.publishStep(member)
	}
}

func (m *model) isFull(member *node) bool {
	return float64(len(member.held)+1)*m.costs.rangeBytes > maxQuotaFill*float64(m.config.CapacityBytes)
}

// chooseMissingRange returns nil if member can fetch nothing now.
//
// A joining node takes the ranges on its disk first, and cells in an order that all joining nodes share. It leaves the ranges that nearer joining nodes
// will take, until it has waited for them twice as long as its own take-over has lasted.
func (m *model) chooseMissingRange(member *node) (chosen *keyRange) {
	bestPriority, hasDeferred, isFull := uint64(math.MaxUint64), false, m.isFull(member)
	for _, keys := range member.missing {
		var priority uint64
		if !member.isActive {
			priority = keys.cellOrder>>2 | uint64(countIf(!keys.replicas[keys.findIndex(member)].isHeld))<<62
		} else if m.config.RepairOrder == RepairFewestCopies {
			priority = uint64(keys.liveCount)
		}
		if priority >= bestPriority || keys.liveCount == 0 || member.isActive && m.isDeferred(keys) && !keys.replicas[keys.findIndex(member)].isHeld || !member.isActive && m.isOptional(keys, member) {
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

// reserveUplinks spreads bytes over the online holders of keys so that they finish together, and returns that time.
func (m *model) reserveUplinks(keys *keyRange, receiver *node, bytes float64) (end seconds) {
	sources := make([]*node, 0, 32)
	for index := range keys.replicas {
		if current := &keys.replicas[index]; current.isHeld && current.node.isOnline && current.node != receiver {
			sources = append(sources, current.node)
		}
	}
	slices.SortFunc(sources, func(a, b *node) int { return cmp.Compare(a.uplinkFreeAt, b.uplinkFreeAt) })
	totalSeconds, usedCount := bytes/m.costs.transferRate, 0
	for ; usedCount < len(sources) && (usedCount == 0 || sources[usedCount].uplinkFreeAt < end); usedCount++ {
		totalSeconds += max(sources[usedCount].uplinkFreeAt, m.now)
		end = totalSeconds / float64(usedCount+1)
	}
	for _, source := range sources[:usedCount] {
		source.uplinkFreeAt = end
	}
	return end
}

// isOptional reports whether member, which is joining, may become active without keys: they are deferred, or another joining node will take them.
func (m *model) isOptional(keys *keyRange, member *node) bool {
	rank := keys.findIndex(member)
	return m.costs.repairDelay > 0 && !keys.replicas[rank].isHeld && (rank >= quorum.GroupSize || keys.proverCount < quorum.GroupSize && m.isDeferred(keys))
}
