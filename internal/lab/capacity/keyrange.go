package capacity

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// keyRange is the records whose keys lie around point. They all have the close group of point.
type keyRange struct {
	point uint64
	// replicas starts with the rankedCount members nearest to point, nearest first. The rest are other nodes with a copy.
	replicas []replica
	// provableSince is when proverCount last reached quorum.Proof.
	provableSince seconds
	// cellOrder is a hash of the group that the range will have once every member is active.
	cellOrder   uint32
	rankedCount int16
	// liveCount is the online copies, and sourceCount those on nodes that are not paused.
	liveCount, sourceCount int16
	// voterCount is the running group members, and proverCount those of them with a current copy.
	voterCount, proverCount int16
	// isSeventhSpare reports that the farthest member of the group runs, and that the 6 others can prove.
	isSeventhSpare bool
	isLost         bool
	// inlineReplicas backs replicas while they fit, because the model's speed is that of its cache misses.
	inlineReplicas [12]replica
}

func (k *keyRange) isUnderReplicated() bool { return k.liveCount < quorum.Write }

// replica is the relation between one node and one key range.
type replica struct {
	node *node
	// lackingShare is 1 without a copy. A stale copy lacks the records that were uploaded while the node was evicted.
	lackingShare float32
	// isInReach reports that the node has taken the range over while it is joining.
	isInReach bool
	// The remaining fields are derived by refreshRange. surplusRank and need mirror node.surplus and node.missing.
	isInGroup bool
	// surplusRank is zero unless the copy is surplus or spare. It is at most one more than model.rankCount.
	surplusRank uint8
	need        need
}

func (r *replica) isHeld() bool    { return r.lackingShare < 1 }
func (r *replica) isCurrent() bool { return r.lackingShare == 0 }

// findIndex returns the rank of member if that is below rankedCount, and -1 if member has no replica.
func (k *keyRange) findIndex(member *node) int {
	for index := range k.replicas {
		if k.replicas[index].node == member {
			return index
		}
	}
	return -1
}

// findReplica returns nil if member has no replica. The next refresh invalidates the result.
func (k *keyRange) findReplica(member *node) *replica {
	if index := k.findIndex(member); index >= 0 {
		return &k.replicas[index]
	}
	return nil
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
	k.rankedCount, k.cellOrder = int16(len(ranking)), 0
	for rank, member := range ranking {
		index := rank
		for index < len(k.replicas) && k.replicas[index].node != member {
			index++
		}
		if index == len(k.replicas) {
			k.replicas = append(k.replicas, replica{node: member, lackingShare: 1})
		}
		if k.replicas[rank], k.replicas[index] = k.replicas[index], k.replicas[rank]; rank < quorum.GroupSize {
			k.cellOrder += member.hash
		}
	}
}

// removeItem does not keep the order of list.
func removeItem[Item any](list []Item, index int) []Item {
	list[index] = list[len(list)-1]
	return list[:len(list)-1]
}

// storeCopy gives member, which has a replica of keys, a current copy.
func (m *model) storeCopy(keys *keyRange, member *node) {
	stored := keys.findReplica(member)
	if !stored.isHeld() {
		member.held = append(member.held, keys)
		m.metrics.mostHeldCount = max(m.metrics.mostHeldCount, len(member.held))
	}
	stored.lackingShare = 0
}

// groupState is what refreshGroup has found out for the needs of the members.
type groupState struct {
	// A node keeps the keys for which it would be in the group if it were active. That holds for the first retainedCount replicas.
	retainedCount int
	// hasChanged reports that a member has entered the group.
	hasChanged bool
	// poller, unless nil, is polling the group.
	poller *node
	// isPushed reports that a pruner lacks proofs, and sends the records to the members.
	isPushed bool
	// copierCount is the running members that have a stale copy, or lack one and have not deferred it.
	copierCount int
	// silentCount is the members that do not run.
	silentCount int
}

// isPolledBy reports whether member knows the present state of the group. Every member polls when the group changes.
func (g *groupState) isPolledBy(member *node) bool { return g.hasChanged || g.poller == member }

// refreshGroup derives the close group of k and its counts.
func (k *keyRange) refreshGroup(rankCount int) (group groupState) {
	var groupCount, heldCount, liveCount, sourceCount, voterCount, proverCount, staleCount, prunerCount int
	k.isSeventhSpare = false
	for index := range k.replicas {
		current := &k.replicas[index]
		member, isHeld := current.node, current.isHeld()
		heldCount, liveCount, sourceCount = heldCount+countIf(isHeld), liveCount+countIf(isHeld && member.isOnline), sourceCount+countIf(isHeld && member.isRunning)
		if index >= int(k.rankedCount) || groupCount == quorum.GroupSize {
			current.isInGroup, current.isInReach = false, current.isInReach && member.isMember
			prunerCount += countIf(isHeld && member.isRunning && index >= rankCount)
			continue
		}
		if group.retainedCount++; !member.isActive && !current.isInReach {
			continue
		}
		groupCount, group.hasChanged, current.isInGroup = groupCount+1, group.hasChanged || !current.isInGroup, true
		if !member.isRunning {
			continue
		}
		if groupCount == quorum.GroupSize {
			k.isSeventhSpare = proverCount == quorum.Proof
		}
		if voterCount++; current.isCurrent() {
			proverCount++
		} else {
			staleCount, group.copierCount = staleCount+countIf(isHeld), group.copierCount+countIf(current.need.isRepair() || isHeld)
		}
	}
	k.liveCount, k.sourceCount, k.voterCount, k.proverCount = int16(liveCount), int16(sourceCount), int16(voterCount), int16(proverCount)
	k.isLost, group.silentCount = heldCount == 0, groupCount-voterCount
	group.isPushed = prunerCount > 0 && proverCount < quorum.Proof && voterCount-staleCount >= quorum.Proof
	return group
}

// refreshRange derives the close group of keys, and who lacks it or has it as surplus. It follows every change to its replicas or their nodes.
func (m *model) refreshRange(keys *keyRange) { m.refreshPolledRange(keys, nil) }

// refreshPolledRange is refreshRange during a poll by poller, which may be nil.
func (m *model) refreshPolledRange(keys *keyRange, poller *node) {
	wasProvable, wasLost := keys.isProvable(), keys.isLost
	wasUnderReplicated := keys.isUnderReplicated()
	group := keys.refreshGroup(m.rankCount)
	group.poller = poller
	m.countUnderReplicated(countIf(keys.isUnderReplicated()) - countIf(wasUnderReplicated))
	m.metrics.lostRangeCount += countIf(keys.isLost && !wasLost)
	for index := 0; index < len(keys.replicas); index++ {
		current, isRetained := &keys.replicas[index], index < group.retainedCount
		if isRetained && current.isCurrent() && current.need == needNone && current.surplusRank == 0 {
			continue
		}
		if isRetained && !current.isCurrent() && !keys.isLost {
			m.setNeed(keys, current, m.findNeed(keys, index, &group))
		} else {
			m.setNeed(keys, current, needNone)
		}
		surplusRank := 0
		if !isRetained && current.isHeld() && current.node.isOnline {
			surplusRank = min(index, m.rankCount) + 1
		}
		if m.setSurplus(keys, current, uint8(surplusRank)); surplusRank > 0 && !wasProvable {
			m.wake(current.node)
		}
		if index >= int(keys.rankedCount) && !current.isHeld() {
			keys.replicas, index = removeItem(keys.replicas, index), index-1
		}
	}
	if cap(keys.replicas) > len(keys.inlineReplicas) && len(keys.replicas) < len(keys.inlineReplicas) {
		keys.replicas = append(keys.inlineReplicas[:0], keys.replicas...)
	}
	if !wasProvable {
		keys.provableSince = m.now
	}
	m.metrics.fewestLiveCount = min(m.metrics.fewestLiveCount, int(keys.liveCount))
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// prefetch reads each cache line of keys. A loop of these overlaps its cache misses, which a loop of refreshes cannot.
func (m *model) prefetch(keys *keyRange) {
	m.prefetchSum += need(keys.liveCount) + keys.inlineReplicas[3].need + keys.inlineReplicas[7].need + keys.inlineReplicas[11].need
}

// refreshNode refreshes the ranges that member holds or lacks.
func (m *model) refreshNode(member *node) {
	for _, keys := range member.held {
		m.prefetch(keys)
	}
	for _, keys := range member.held {
		m.refreshRange(keys)
	}
	for _, lacked := range slices.Clone(member.missing) {
		m.refreshRange(lacked.keys)
	}
}

// rankAround ranks the members of the ranges for which member ranks or has ranked, and refreshes those. On each ring they are contiguous.
func (m *model) rankAround(member *node) {
	ranking := make([]*node, 0, 4*quorum.GroupSize)
	for ringIndex := range m.rings {
		r, center := &m.rings[ringIndex], member.positions[ringIndex]
		// The range before start has its point at or below that of member.
		start, visitedCount := int((center.point+r.rangeWidth/2)/r.rangeWidth), 0
		for index := max(start-quorum.Write, 0); index < min(start+quorum.Write, len(r.ranges)); index++ {
			m.prefetch(&r.ranges[index])
		}
		m.arc = center.appendArc(m.arc[:0], m.rankCount)
		for _, direction := range [...]struct{ index, step int }{{start, 1}, {start - 1, -1}} {
			for ; visitedCount < len(r.ranges); direction.index, visitedCount = direction.index+direction.step, visitedCount+1 {
				keys := &r.ranges[wrapIndex(direction.index, len(r.ranges))]
				ranking = m.arc.appendRanking(ranking[:0], keys.point, m.rankCount)
				if index := keys.findIndex(member); (index < 0 || index >= int(keys.rankedCount)) && !slices.Contains(ranking, member) {
					break
				}
				keys.setRanking(ranking)
				m.refreshRange(keys)
			}
		}
	}
}
