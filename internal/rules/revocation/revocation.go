// Package revocation states what pending revocations withhold. It performs no I/O.
//
// A revocation needs no quorum, so its members may go on voting in their old groups behind a partition. While it is pending
// (identity.Member.IsPendingRevocation), the quorums of the other members must intersect those of the old groups.
//
// Invariants, for the revoked members that can have been in the group of a key:
//   - Nobody votes the key absent while quorum.Intersecting of them have not handed over. They may have saved its record.
//   - A write leaves fewer than quorum.Absent members without the record, counting those that may be unaware of their revocations.
//     They would answer "not found".
//   - Both hold however many newcomers join, for as long as they and the members that the newcomers cannot reach are a quorum.
package revocation

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// nearbyActiveCount is the number of nearer active members at which a revoked disk, like an evicted one, stops counting as a copy.
const nearbyActiveCount = 2 * quorum.GroupSize

// Holders has the pending revocations of the members that can have been in the group of one key.
type Holders []*identity.Member

// AllowsAbsentVote reports whether the holders are too few to have saved a record that an absent quorum of the present group lacks.
func (h Holders) AllowsAbsentVote() bool { return len(h) < quorum.Intersecting }

// getMaxMissingCount returns how many members of the present group may miss a write or a newcomer. Together with the holders that
// may still vote, they are no absent quorum. The result is negative if those holders alone are one.
func (h Holders) getMaxMissingCount() int {
	count := quorum.Absent - 1
	for _, holder := range h {
		if holder.GetHandOverStage() == identity.StageUnaware {
			count--
		}
	}
	return min(count, quorum.MaxMissing)
}

// GetWriteQuorum returns the number of receipts at which a writequorum.ReceiptTally counts a record as saved. Above quorum.GroupSize, no write can succeed.
func (h Holders) GetWriteQuorum() int { return quorum.GroupSize - h.getMaxMissingCount() }

// Index finds the Holders of a key in one member table. It is immutable, and the zero value has no revocation.
type Index struct {
	pending                  []*identity.Member // ascending by position
	table                    Table
	pendingRing, presentRing *placement.Ring
	// These report that the displacing members, and the permanent founders, outnumber the pending revocations. Otherwise the revoked members
	// may have evicted them: that takes 2/3 of a panel, and the evicted ones regain their leases only once half of the network is revoked.
	hasActiveMajority, hasFounderMajority bool
}

// isDisplacing reports whether member, which is present, counts towards nearbyActiveCount.
func isDisplacing(member identity.Summary) bool {
	return member.State == identity.StateActive && !member.IsHiddenFromRevoked
}

// isPermanentFounder reports whether member, which is present, is a founder that has always been active.
func isPermanentFounder(member identity.Summary) bool {
	return member.Incarnation == 0 && member.GetStateSequence() == 0
}

// Table has the records of the present members.
type Table interface {
	FindMember(position placement.Position) *identity.Member
	FindSummary(position placement.Position) (_ identity.Summary, exists bool)
}

// Census counts the present members that decide whether a set of revoked ones may have evicted the others. The zero value has none.
type Census struct{ displacingCount, founderCount int }

// CountMember adds increment, which is 1 or -1, for member if that is present.
func (c *Census) CountMember(member identity.Summary, increment int) {
	if member.IsPresent() && isDisplacing(member) {
		c.displacingCount += increment
	}
	if member.IsPresent() && isPermanentFounder(member) {
		c.founderCount += increment
	}
}

// Derive returns the index of table, which has the revocations in pending. Those ascend by position. presentRing and census have its present members.
// It reuses the ring order of x.
func (x Index) Derive(pending []*identity.Member, table Table, presentRing *placement.Ring, census Census) Index {
	if len(pending) == 0 {
		return Index{}
	}
	pendingRing := x.pendingRing
	if !slices.Equal(pending, x.pending) {
		holders := make([]placement.Holder, len(pending))
		for index, member := range pending {
			holders[index] = member.Certificate.ToHolder()
		}
		pendingRing = placement.NewRings(presentRing.GetRingCount(), holders)
	}
	return Index{
		pending: pending, table: table, pendingRing: pendingRing, presentRing: presentRing,
		hasActiveMajority: census.displacingCount > len(pending), hasFounderMajority: census.founderCount > len(pending),
	}
}

// FindHolders returns the holders of key, nearest first. Its cost is logarithmic in the size of the table.
// The revoked members may be unaware of any newcomer, so only permanent founders displace one from its group. So do nearer unaware holders,
// which count in every rule in its place.
func (x Index) FindHolders(key record.Key) (holders Holders) {
	if len(x.pending) == 0 {
		return nil
	}
	nearby := x.appendNearbyActive(make([]*identity.Member, 0, nearbyActiveCount), key)
	nearerCount, founderCount, unawareCount := 0, 0, 0
	for position := range x.pendingRing.WalkNearest(key) {
		member := getMember(x.pending, position)
		for nearerCount < len(nearby) && nearby[nearerCount].Certificate.ToHolder().IsNearer(key, member.Certificate.ToHolder()) {
			if x.hasFounderMajority && isPermanentFounder(nearby[nearerCount].Summarize()) {
				founderCount++
			}
			nearerCount++
		}
		if x.hasActiveMajority && nearerCount == nearbyActiveCount || founderCount+unawareCount >= quorum.GroupSize {
			break
		}
		holders = append(holders, member)
		if member.GetHandOverStage() == identity.StageUnaware {
			unawareCount++
		}
	}
	return holders
}

// getMember requires that members has position.
func getMember(members []*identity.Member, position placement.Position) *identity.Member {
	index, _ := slices.BinarySearchFunc(members, position, func(member *identity.Member, position placement.Position) int {
		return member.Position().Compare(position)
	})
	return members[index]
}

// appendNearbyActive appends up to nearbyActiveCount displacing members to the empty nearby, nearest to key first.
func (x Index) appendNearbyActive(nearby []*identity.Member, key record.Key) []*identity.Member {
	for position := range x.presentRing.WalkNearest(key) {
		if member := x.table.FindMember(position); isDisplacing(member.Summarize()) {
			nearby = append(nearby, member)
		}
		if len(nearby) == nearbyActiveCount {
			break
		}
	}
	return nearby
}

// AllowsUnawareMembers reports whether a newcomer may give receipts in cell while count members of its old group do not know of it.
// Once displaced, they would miss writes without counting against Holders.GetWriteQuorum.
func (x Index) AllowsUnawareMembers(cell record.Range, count int) bool {
	return count == 0 || !slices.ContainsFunc([]record.Key{cell.First, cell.Interpolate(1, 2), cell.Last}, func(key record.Key) bool {
		return count > x.FindHolders(key).getMaxMissingCount()
	})
}

// ListBlocking returns holders that withhold absent votes in keys, ascending by position. It may miss those of a part of keys,
// but of any sets of keys that cover all rings, one has a result as long as any vote is withheld.
func (x Index) ListBlocking(keys record.RangeSet) (blocking Holders) {
	if len(x.pending) < quorum.Intersecting {
		return nil
	}
	addHolders := func(key record.Key) {
		if holders := x.FindHolders(key); !holders.AllowsAbsentVote() {
			blocking = append(blocking, holders...)
		}
	}
	for _, part := range keys {
		addHolders(part.First)
		addHolders(part.Last)
	}
	// If consecutive revoked members are holders of any key, they are holders of the one halfway between the outer two.
	for key := range x.pendingRing.WalkMidpoints(quorum.Intersecting - 1) {
		if keys.Covers(record.Span(key)) {
			addHolders(key)
		}
	}
	slices.SortFunc(blocking, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	return slices.Compact(blocking)
}
