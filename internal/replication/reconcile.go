package replication

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/membership"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

const (
	// A saved record is missing on at most 2 complete members of its group, so any 3 of them include a holder.
	completeQuorum = quorum.Intersecting
	// Two more members cover established members whose disks were rolled back. An established node counts itself.
	establishedQuorum = completeQuorum + 2
	// minNearbyCount is the fewest other members that a node without a group quorum must cover.
	minNearbyCount = completeQuorum + 1

	// listThreshold is the record count up to which listing a range is cheaper than splitting it.
	listThreshold  = 128
	maxSplitDepth  = 6
	summaryTimeout = 20 * time.Second
	// stragglerDelay bounds the wait for members that respond to pings but send no summary, once there is a quorum.
	stragglerDelay = 500 * time.Millisecond
)

// syncResult is the outcome of reconciling a cell.
type syncResult int

const (
	// syncFailed means that too few members took part.
	syncFailed syncResult = iota
	// syncFull means that enough members took part, but the store cannot hold what it lacks.
	syncFull
	// syncIncomplete means that the store has what the remaining members have, but evicted or silent members may hold more.
	syncIncomplete
	syncComplete
)

// sourceTally counts the members whose keys a reconciliation has covered.
type sourceTally struct {
	askedCount, coveredCount int
	// disagreeingCount is of members that have another group for the cell or no first lease, and so are not covered.
	disagreeingCount int
	// completeCount and establishedCount are of members of the group.
	completeCount, establishedCount int
	// wipedCount is of members of the group, this node included, that may have lost their disks.
	wipedCount int
	// lostCount is of members, this node included, that know that they have lost records, and have not been complete since.
	lostCount int
	// evictedCount is the most unsettled evictions near the cell that this node or a covered member knows of.
	evictedCount int
}

// hasGroupQuorum reports whether the covered members of the group include a holder of every saved record.
func (t sourceTally) hasGroupQuorum() bool {
	return t.completeCount >= completeQuorum || t.establishedCount >= establishedQuorum
}

// hasNearbyQuorum is the same for all members that may hold copies. A saved record had WriteQuorum holders among them.
func (t sourceTally) hasNearbyQuorum() bool {
	silentCount := t.askedCount - t.coveredCount
	return t.coveredCount >= minNearbyCount && (silentCount == 0 || silentCount < completeQuorum && silentCount+t.wipedCount < quorum.Write)
}

func (t sourceTally) countUncovered() int { return t.askedCount - t.coveredCount + t.evictedCount }

// isLossPossible reports that, without a group quorum, all holders of a saved record could be among the members not covered.
// It assumes that two holders have lost the record, because a rolled-back disk, or an empty one that has caught up since, is not recognizable.
func (t sourceTally) isLossPossible() bool {
	uncoveredCount := t.countUncovered()
	return !t.hasGroupQuorum() && t.evictedCount > 0 && (uncoveredCount >= completeQuorum || uncoveredCount+max(t.wipedCount, t.lostCount) >= quorum.Write)
}

// isRollbackPossible reports that the quorum rests on members that have restarted or lost records. A snapshot from the last seconds of a run
// is not recognizable, so a single member that is not covered could be the last holder of a record.
func (t sourceTally) isRollbackPossible() bool {
	return t.isQuorumUnproved() && (t.establishedCount > t.completeCount || t.lostCount >= completeQuorum)
}

// isQuorumUnproved reports that a member is not covered, and that too few of the others are complete to vouch for its records.
func (t sourceTally) isQuorumUnproved() bool {
	return t.completeCount < completeQuorum && t.coveredCount < t.askedCount
}

func hasLostData(standing *membership.Standing, keys record.Range) bool {
	return standing.HasLostData && !standing.Complete.Covers(keys)
}

// cellSync is one reconciliation of a cell.
type cellSync struct {
	service *Service
	cell    placement.Cell
	class   transport.Class
	fetcher *fetcher
	tally   sourceTally
	// covered has the fingerprints of the cell that need no further comparison.
	covered []wire.Fingerprint
	// uncovered has the members that were asked and are not counted in tally.coveredCount.
	uncovered []placement.Position
	// lost has the members in tally.lostCount.
	lost []placement.Position
	// isReconciled reports that the node already gives receipts in the cell, so that waiting for a slow member delays only its absent votes.
	isReconciled bool
	// comparedCount is the number of records that the current member has shown so far, in matching summaries or in lists.
	comparedCount int64
}

// syncCell fetches the records of cell that the local store lacks. It asks the group first, and the members around it
// only if the group alone gives no quorum.
func (s *Service) syncCell(standing *membership.Standing, cell placement.Cell, class transport.Class) syncResult {
	self := standing.Self.Position()
	members := slices.DeleteFunc(standing.GetMembers(cell.Group), func(member *identity.Member) bool { return member.Position() == self })
	sync := cellSync{service: s, cell: cell, class: class, fetcher: s.newFetcher(class, members), isReconciled: standing.Reconciled.Covers(cell.Range)}
	sync.covered = append(sync.covered, s.summarize(cell.Range, 1)[0].Fingerprint)
	if standing.Established.Covers(cell.Range) {
		sync.tally.establishedCount++
	} else if standing.CatchingUp && cell.Group.Contains(self) {
		sync.tally.wipedCount++
	}
	if hasLostData(standing, cell.Range) {
		sync.tally.lostCount++
	}
	evicted, hasEvictedJoiner := s.Membership.ListUnsettledEvictions(cell.Range, s.Membership.ListAbsentHolders(cell.Range))
	sync.tally.evictedCount = len(evicted)
	sync.coverMembers(members)
	hasQuorum := sync.tally.hasGroupQuorum()
	isSplitPossible := hasQuorum && class == transport.ClassRepair && sync.checkForSplit(standing.View, hasEvictedJoiner)
	if !hasQuorum && sync.isGroupCurrent() && sync.tally.disagreeingCount < completeQuorum { // Too many that disagree also rule out a nearby quorum.
		sync.coverMembers(s.listOutsideSources(standing.View, cell))
		// By now the silent members would have been evicted, unless the network is too small. Members that merely
		// crashed before they saved what they had established must not wait for them for ever.
		if standing.CatchingUp && s.Runtime.Now().Sub(standing.LeasedAt) > 3*s.Network.DepartureTimeout()/2 {
			sync.tally.wipedCount = 0
		}
		hasQuorum = sync.tally.hasNearbyQuorum()
	}
	isExhaustive := hasQuorum && sync.tally.coveredCount == sync.tally.askedCount && !sync.fetcher.isFull
	s.updateWanted(cell.Range, sync.fetcher.unfetched, isExhaustive)
	if !isExhaustive || len(sync.fetcher.unfetched) > 0 {
		s.partialSyncCount.Add(1)
	}
	switch {
	case !hasQuorum || sync.fetcher.isDiskFailed:
		return syncFailed
	case sync.fetcher.isFull:
		s.setAlarm(alarmFull, "the disk is too full to hold every record of this node's range")
		return syncFull
	case isSplitPossible && sync.tally.evictedCount == 0:
		return syncIncomplete // Silent members may still answer, so this needs no operator yet.
	case sync.tally.isLossPossible() || isSplitPossible:
		if err := s.Membership.AddAbsentHolders(cell.Range, slices.Concat(evicted, sync.uncovered, sync.lost)); err != nil {
			s.Logger.Warn("cannot save the absent holders of a cell", "first_key", cell.Range.First, "error", err)
			return syncFailed
		}
		// Silent members answer or are evicted without an operator, and a node that is complete already goes on voting absent.
		if sync.tally.coveredCount == sync.tally.askedCount && !standing.Complete.Covers(cell.Range) {
			s.setAlarm(alarmPossibleLoss, fmt.Sprintf("possible data loss: %d evicted members may have the only copies of records with keys from %s to %s; "+
				"a read that finds no copy there is unavailable until those members return or are revoked", sync.tally.evictedCount, cell.Range.First, cell.Range.Last))
		}
		return syncIncomplete
	case sync.tally.isRollbackPossible():
		return syncIncomplete // The member answers or is evicted.
	case standing.ActiveCount <= quorum.GroupSize && sync.tally.isQuorumUnproved():
		return syncIncomplete // No eviction marks a silent holder here, and the panels that remember lost disks may be lost themselves.
	}
	return syncComplete
}

// isGroupCurrent is false once the cell has another group. Members that know it do not count, so a retry in the new view is faster than a wait.
func (c *cellSync) isGroupCurrent() bool {
	_, isSameGroup := c.service.Membership.GetStanding().MatchGroup(c.cell.Range, c.cell.Group.ComputeID())
	return isSameGroup
}

// checkForSplit reports whether a write quorum could exist among the members not covered, in spite of a group quorum.
// Behind a partition, a joining member may have taken the cell over and given receipts without this side's knowledge.
func (c *cellSync) checkForSplit(view *membership.View, hasEvictedJoiner bool) bool {
	const minHolderCount = quorum.Write - 1 // One holder may have been revoked since.
	var joiners []*identity.Member
	for future := range view.GetFutureRing().SplitCells(record.RangeSet{c.cell.Range}) {
		for _, member := range view.GetMembers(future.Group) {
			if !c.cell.Group.Contains(member.Position()) && !slices.Contains(joiners, member) {
				joiners = append(joiners, member)
			}
		}
	}
	uncoveredCount := c.tally.countUncovered()
	if uncoveredCount+len(joiners) < minHolderCount {
		return false
	}
	c.coverMembers(joiners)
	return c.tally.countUncovered() >= minHolderCount && (hasEvictedJoiner || c.tally.countUncovered() > uncoveredCount)
}

// listOutsideSources returns the members outside the group of cell that may hold its records.
func (s *Service) listOutsideSources(view *membership.View, cell placement.Cell) (sources []*identity.Member) {
	absent := s.Membership.ListAbsentHolders(cell.Range)
	s.mutex.Lock()
	included := slices.Concat([]placement.Position(cell.Group), s.formerHolders, absent)
	s.mutex.Unlock()
	for _, member := range slices.Concat(view.ListNearby(cell.Range.First, included), view.ListNearby(cell.Range.Last, included)) {
		if !cell.Group.Contains(member.Position()) && !slices.Contains(sources, member) {
			sources = append(sources, member)
		}
	}
	return sources
}

func (c *cellSync) buildSummarize(keys record.Range, partCount int) transport.Message {
	return wire.Encode(wire.MethodSummarize, &wire.Summarize{Range: keys, Group: c.cell.Group.ComputeID(), PartCount: partCount})
}

// coverMembers asks all members for a summary at once, and reconciles with each in the order of their replies.
func (c *cellSync) coverMembers(members []*identity.Member) {
	s := c.service
	fanout, request := s.Client.NewFanout(transport.ClassRepair, summaryTimeout), c.buildSummarize(c.cell.Range, 1)
	fanout.Observe = c.fetcher.observeReply
	for _, member := range members {
		fanout.Send(member, request)
		c.uncovered = append(c.uncovered, member.Position())
	}
	c.tally.askedCount += len(members)
	for {
		timeout := summaryTimeout
		if c.tally.hasGroupQuorum() && c.class == transport.ClassHandoff {
			return // The node reconciles with every member after it has taken the cell over.
		} else if c.tally.hasGroupQuorum() && (!c.isReconciled || !c.tally.isRollbackPossible()) {
			timeout = fanout.LimitOptionalWait(stragglerDelay)
		} else if !c.isGroupCurrent() {
			timeout = 0
		}
		message, ok := fanout.ReceiveUnlessStalled(timeout)
		if !ok {
			return
		}
		s.reconciliationBytes.Add(int64(len(request.Header) + len(message.Header)))
		s.Membership.SyncTableOnMismatch(message)
		reply, _ := rpc.Decode[wire.SummarizeReply](message)
		if reply == nil || len(reply.Parts) != 1 {
			continue
		}
		if !reply.Agrees {
			c.tally.disagreeingCount++
			s.Membership.SyncTable(message.Peer)
		}
		if c.coverMember(message.Peer, reply.Parts[0]) && reply.Agrees {
			c.countMember(message.Peer, reply)
		}
	}
}

func (c *cellSync) countMember(member *identity.Member, reply *wire.SummarizeReply) {
	c.uncovered = slices.DeleteFunc(c.uncovered, func(position placement.Position) bool { return position == member.Position() })
	c.tally.evictedCount = max(c.tally.evictedCount, min(reply.EvictedCount, quorum.GroupSize))
	if reply.HasLostData {
		c.tally.lostCount, c.lost = c.tally.lostCount+1, append(c.lost, member.Position())
	}
	if c.tally.coveredCount++; !c.cell.Group.Contains(member.Position()) {
		return
	}
	if reply.Complete {
		c.tally.completeCount++
	}
	if reply.Established {
		c.tally.establishedCount++
	} else if reply.CatchingUp {
		c.tally.wipedCount++
	}
}

// coverMember returns true once every key that member has in the cell is stored, or is known to be unfetchable.
func (c *cellSync) coverMember(member *identity.Member, summary wire.Summary) bool {
	if summary.Count == 0 || slices.Contains(c.covered, summary.Fingerprint) || c.fetcher.isStopped() {
		return true
	}
	summary.Last, c.comparedCount = c.cell.Range.Last, 0
	isListed := c.compareParts(member, c.cell.Range, []wire.Summary{summary}, 0)
	// The member may have stored more since its summary, so only the local fingerprint is known to be covered.
	isFetched := c.fetcher.finishMember(member)
	c.covered = append(c.covered, c.service.summarize(c.cell.Range, 1)[0].Fingerprint)
	// A member of the group prunes nothing here. If it shows fewer records than in its summary, it has lost its disk or left the group since.
	hasShrunk := c.comparedCount < summary.Count && c.cell.Group.Contains(member.Position()) && !c.fetcher.isStopped()
	return isListed && isFetched && !hasShrunk
}

// compareParts descends into those of member's parts of keys that differ from the local store.
func (c *cellSync) compareParts(member *identity.Member, keys record.Range, parts []wire.Summary, depth int) bool {
	s := c.service
	var listed record.RangeSet // Adjacent parts share a request.
	remainder, hasRemainder := keys, true
	for _, remote := range parts {
		if !hasRemainder || !remainder.Contains(remote.Last) {
			return false
		}
		part := record.Range{First: remainder.First, Last: remote.Last}
		remainder, hasRemainder = remainder.After(remote.Last)
		local := s.summarize(part, 1)[0]
		switch {
		case remote.Count == 0 || remote.Fingerprint == local.Fingerprint:
			c.comparedCount += remote.Count
		case remote.Count <= listThreshold || remote.Count-local.Count > remote.Count/listThreshold || depth == maxSplitDepth:
			listed = listed.Add(part)
		default:
			reply, _ := rpc.Decode[wire.SummarizeReply](c.call(member, c.buildSummarize(part, splitCount)))
			if reply == nil || len(reply.Parts) > splitCount || !c.compareParts(member, part, reply.Parts, depth+1) {
				return false
			}
		}
	}
	return !hasRemainder && !slices.ContainsFunc(listed, func(part record.Range) bool { return !c.fetchListed(member, part) })
}

func (c *cellSync) call(member *identity.Member, request transport.Message) rpc.Reply {
	reply := c.service.Client.Call(member, transport.ClassRepair, request, summaryTimeout)
	c.service.reconciliationBytes.Add(int64(len(request.Header) + len(reply.Header)))
	return reply
}

// fetchListed queues the records that member lists in keys and that the local store lacks.
func (c *cellSync) fetchListed(member *identity.Member, keys record.Range) bool {
	for hasMore := true; hasMore && !c.fetcher.isStopped(); {
		page, _ := rpc.Decode[wire.EntryList](c.call(member, wire.Encode(wire.MethodList, &keys)))
		if page == nil || c.fetcher.hasFailed() {
			return false
		}
		c.comparedCount += int64(len(*page))
		for _, entry := range *page {
			if !keys.Contains(entry.Key) {
				return false
			}
			if !c.service.Store.Has(entry.Key) {
				c.fetcher.add(member, entry)
			}
		}
		if hasMore = len(*page) == wire.MaxListCount; hasMore {
			keys, hasMore = keys.After((*page)[wire.MaxListCount-1].Key)
		}
	}
	return true
}

// updateWanted adds unfetched to the wanted keys. If isExhaustive, no other key in keys is wanted any more.
func (s *Service) updateWanted(keys record.Range, unfetched []record.Key, isExhaustive bool) {
	retained := s.Membership.GetStanding().Retained
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range unfetched {
		s.wanted[key] = struct{}{}
	}
	slices.SortFunc(unfetched, record.Key.Compare)
	maps.DeleteFunc(s.wanted, func(key record.Key, _ struct{}) bool {
		_, isUnfetched := slices.BinarySearchFunc(unfetched, key, record.Key.Compare)
		return isExhaustive && keys.Contains(key) && !isUnfetched || !retained.Contains(key) || s.Store.Has(key)
	})
}

// isWanted also reports a key that has been stored, because a key stops being wanted only after that.
func (s *Service) isWanted(key record.Key) bool {
	s.mutex.Lock()
	_, found := s.wanted[key]
	s.mutex.Unlock()
	return found || s.Store.Has(key)
}

func (s *Service) hasWanted(keys record.Range) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.wanted {
		if keys.Contains(key) {
			return true
		}
	}
	return false
}
