package capacity

import (
	"math/rand/v2"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/quorum"
)

// keyRange is the records whose keys lie around point. They all have the close group of point.
type keyRange struct {
	point uint64
	// replicas starts with the rankedCount members nearest to point, nearest first. The rest are other nodes with a copy.
	replicas    []replica
	rankedCount int
	// cellOrder is a hash of the group that the range will have once every member is active.
	cellOrder uint64
	// liveCount is the online copies, voterCount the online group members, and proverCount those of them with a current copy.
	liveCount, voterCount, proverCount int
	// provableSince is when proverCount last reached quorum.Proof.
	provableSince seconds
	// deferredUntil is the end of the repair delay, and fetcherCount the group members that are downloading the range.
	deferredUntil seconds
	fetcherCount  int
	isLost        bool
}

// replica is the relation between one node and one key range.
type replica struct {
	node         *node
	surplusSince seconds
	// cause is the return that made the copy surplus, or nil.
	cause *nodeReturn
	// auditEpoch is the epoch of node plus 1 while it audits the copy.
	auditEpoch int32
	// A stale copy lacks the records that were uploaded while the node was evicted.
	isHeld, isStale bool
	// The remaining fields are derived by refreshRange. isMissing and isSurplus mirror node.missing and node.surplus.
	isInGroup, isMissing, isSurplus bool
}

func (r *replica) isCurrent() bool { return r.isHeld && !r.isStale }

// findIndex returns the rank of member if that is below rankedCount, and -1 if member has no replica.
func (k *keyRange) findIndex(member *node) int {
	for index := range k.replicas {
		if k.replicas[index].node == member {
			return index
		}
	}
	return -1
}

// findFarthestMember returns the group member that a nearer one would displace, or nil if the group is not full.
func (k *keyRange) findFarthestMember() *node {
	groupCount := 0
	for index := range k.replicas {
		if groupCount += countIf(k.replicas[index].isInGroup); groupCount == quorum.GroupSize {
			return k.replicas[index].node
		}
	}
	return nil
}

func (k *keyRange) setRanking(ranking []*node) {
	for rank, member := range ranking {
		index := rank
		for index < len(k.replicas) && k.replicas[index].node != member {
			index++
		}
		if index == len(k.replicas) {
			k.replicas = append(k.replicas, replica{node: member})
		}
		k.replicas[rank], k.replicas[index] = k.replicas[index], k.replicas[rank]
	}
	var pointSum uint64
	for _, member := range ranking[:min(len(ranking), quorum.GroupSize)] {
		pointSum += member.points[0]
	}
	k.rankedCount, k.cellOrder = len(ranking), rand.NewPCG(pointSum, pointSum).Uint64()
}

// setMembership adds keys to list or removes it.
func setMembership(list *[]*keyRange, keys *keyRange, isIncluded bool) {
	if isIncluded {
		*list = append(*list, keys)
	} else {
		index := slices.Index(*list, keys)
		*list = slices.Delete(*list, index, index+1)
	}
}

// storeCopy gives member, which has a replica of keys, a current copy.
func (m *model) storeCopy(keys *keyRange, member *node) {
	stored := &keys.replicas[keys.findIndex(member)]
	if !stored.isHeld {
		setMembership(&member.held, keys, true)
		m.metrics.mostHeldCount = max(m.metrics.mostHeldCount, len(member.held))
	}
	stored.isHeld, stored.isStale = true, false
}

// refreshRange derives the close group of keys, and who lacks it or has it as surplus. It follows every change to its replicas or their nodes.
func (m *model) refreshRange(keys *keyRange) {
	wasProvable := keys.isProvable()
	keys.liveCount, keys.voterCount, keys.proverCount = 0, 0, 0
	if !keys.isLost && !slices.ContainsFunc(keys.replicas, func(current replica) bool { return current.isHeld }) {
		keys.isLost = true
		m.metrics.lostRangeCount++
	}
	groupCount, keptCount, isGradual := 0, 0, m.config.Activation == ActivationGradual
	for index := range keys.replicas {
		current := &keys.replicas[index]
		member := current.node
		// A member keeps the keys for which it would be in the group if it were active.
		isRetained := index < keys.rankedCount && groupCount < quorum.GroupSize
		if current.isInGroup = isRetained && (member.isActive || isGradual && (current.isCurrent() || current.isHeld && member.hasTakenHeld)); current.isInGroup {
			groupCount++
		}
		if member.isOnline {
			keys.liveCount += countIf(current.isHeld)
			keys.voterCount += countIf(current.isInGroup)
			keys.proverCount += countIf(current.isInGroup && current.isCurrent())
		}
		if isMissing := member.isOnline && isRetained && !current.isCurrent() && !keys.isLost; isMissing != current.isMissing {
			current.isMissing = isMissing
			setMembership(&member.missing, keys, isMissing)
			m.wake(member)
		} else if isMissing && member.fetching == nil {
			m.wake(member) // Its rank or the range's sources may have changed.
		}
		if isSurplus := member.isOnline && !isRetained && current.isHeld; isSurplus != current.isSurplus {
			current.isSurplus, current.surplusSince, current.cause = isSurplus, m.now, nil
			setMembership(&member.surplus, keys, isSurplus)
			m.wake(member)
		} else if isSurplus && !wasProvable {
			m.wake(member)
		}
		if index < keys.rankedCount || current.isHeld {
			keys.replicas[keptCount] = *current
			keptCount++
		}
	}
	keys.replicas = keys.replicas[:keptCount]
	if !wasProvable {
		keys.provableSince = m.now
	}
	m.metrics.fewestLiveCount = min(m.metrics.fewestLiveCount, keys.liveCount)
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// refreshAround refreshes the ranges for which member ranks or has ranked. If hasTableChanged, it first ranks their members again.
func (m *model) refreshAround(member *node, hasTableChanged bool) {
	for ringIndex, point := range member.points {
		m.refreshArc(&m.rings[ringIndex], point, member, hasTableChanged)
	}
}

// refreshArc is refreshAround for one ring, on which those ranges are contiguous around point.
func (m *model) refreshArc(r *ring, point uint64, member *node, hasTableChanged bool) {
	ranking := make([]*node, 0, 4*quorum.GroupSize)
	// The range before start has its point at or below that of member.
	start, visitedCount := int((point+r.getRangeWidth()/2)/r.getRangeWidth()), 0
	for _, direction := range []struct{ index, step int }{{start, 1}, {start - 1, -1}} {
		for ; visitedCount < len(r.ranges); direction.index, visitedCount = direction.index+direction.step, visitedCount+1 {
			keys := &r.ranges[wrapIndex(direction.index, len(r.ranges))]
			if hasTableChanged {
				ranking = r.appendRanking(ranking[:0], keys.point)
			}
			if index := keys.findIndex(member); (index < 0 || index >= keys.rankedCount) && !slices.Contains(ranking, member) {
				break
			}
			if hasTableChanged {
				keys.setRanking(ranking)
			}
			m.refreshRange(keys)
		}
	}
}
