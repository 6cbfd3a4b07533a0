package memberview

// This file has the view of release 216cdb68, which walks the whole table and builds each ring from a list. It is the oracle of TestViewMatchesTheOracle.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

type oracleView struct {
	Self                            *identity.Member
	Members, Evicted, Revoked, Left []*identity.Member
	ActiveCount, JoiningCount       int
	Ring, PresentRing, futureRing   *placement.Ring
}

func newOracleView(self *identity.Member, table []*identity.Member, isFounder func(placement.Position) bool, ringCount int) *oracleView {
	v := &oracleView{Self: self}
	for _, member := range table {
		switch member.GetState() {
		case identity.StateActive:
			v.Members = append(v.Members, member)
			v.ActiveCount++
		case identity.StateRevoked:
			if member.IsPendingRevocation() {
				v.Revoked, v.Evicted = append(v.Revoked, member), append(v.Evicted, member)
			}
		case identity.StateDeparted:
			if member.State != identity.StateDeparted { // It has not finished a leave.
				v.Evicted = append(v.Evicted, member)
			} else {
				v.Left = append(v.Left, member)
			}
		default:
			v.Members = append(v.Members, member)
			if incarnation := member.GetRelativeIncarnation(); incarnation > 1 || incarnation == 1 && isFounder(member.Position()) {
				v.Evicted = append(v.Evicted, member) // It is returning.
			}
		}
	}
	var holders, present, future []placement.Holder
	for _, member := range v.Members {
		if holder, isHolder := toOracleHolder(member); isHolder {
			holders = append(holders, holder)
		}
		if present = append(present, member.Certificate.ToHolder()); member.State != identity.StateLeaving {
			future = append(future, member.Certificate.ToHolder())
		}
	}
	v.JoiningCount = len(future) - v.ActiveCount
	v.Ring, v.PresentRing, v.futureRing = placement.NewRings(ringCount, holders), placement.NewRings(ringCount, present), placement.NewRings(ringCount, future)
	return v
}

func (v *oracleView) GetMember(position placement.Position) *identity.Member {
	if index, found := membertable.SearchMembers(v.Members, position); found {
		return v.Members[index]
	}
	return nil
}

func (v *oracleView) GetMembers(positions []placement.Position) (members []*identity.Member) {
	for _, position := range positions {
		if member := v.GetMember(position); member != nil {
			members = append(members, member)
		}
	}
	return members
}

func (v *oracleView) findPanel(subject placement.Position, rankCount int) []*identity.Member {
	ring, isShort := v.Ring, v.ActiveCount < quorum.GroupSize
	if isShort {
		ring = v.PresentRing
	}
	return v.GetMembers(selectPanel(ring, subject, rankCount, func(position placement.Position) bool {
		return isShort || v.GetMember(position).State == identity.StateActive
	}))
}

func (v *oracleView) isNearbyDeparture(member *identity.Member) bool {
	return slices.Contains(v.PresentRing.ListNeighbors(member.Certificate.GetRingPositions(), neighborhoodSize), v.Self.Position())
}

// selectOraclePanelWith is the release's leaseGrantor.selectPanelWith.
func selectOraclePanelWith(table []*identity.Member, subject placement.Position, added []placement.Position, isCandidate func(identity.Summary) bool) []placement.Position {
	positions := slices.Clone(added)
	for _, member := range table {
		if isCandidate(member.Summarize()) && !slices.Contains(added, member.Position()) {
			positions = append(positions, member.Position())
		}
	}
	return SelectPanel(placement.NewRingOf(positions), subject)
}

func toOracleHolder(member *identity.Member) (placement.Holder, bool) {
	holder := member.Certificate.ToHolder()
	if member.State == identity.StateActive {
		return holder, true
	}
	// A peer can re-encode an absent reach as an empty list without breaking the signature, so the length decides, not nil.
	holder.Reach = member.Reach
	return holder, len(member.Reach) > 0
}

func (v *oracleView) ListNeighbors(position placement.Position, count int) []*identity.Member {
	successor, found := membertable.SearchMembers(v.Members, position)
	predecessor := successor - 1 + count*len(v.Members)
	if found {
		successor++
	}
	var neighbors []*identity.Member
	for offset := range min(count, len(v.Members)) {
		neighbors = AppendDistinct(neighbors, v.Members[(successor+offset)%len(v.Members)], v.Members[(predecessor-offset)%len(v.Members)])
	}
	return slices.DeleteFunc(neighbors, func(member *identity.Member) bool { return member.Position() == position })
}

func (v *oracleView) ListOtherActive() []*identity.Member {
	return slices.DeleteFunc(slices.Clone(v.Members), func(member *identity.Member) bool {
		return member.State != identity.StateActive || member.Position() == v.Self.Position()
	})
}

func (v *oracleView) ListAffected(laterActivations []placement.Position) (affected []*identity.Member) {
	self, others := v.Self.Position(), v.ListOtherActive()
	positions := []placement.Position{self}
	for _, member := range others {
		positions = append(positions, member.Position())
	}
	ring, nearby := placement.NewRingOf(positions), findOraclePointRange(others, self)
	wasActive := func(position placement.Position) bool {
		return position != self && !slices.Contains(laterActivations, position)
	}
	for _, subject := range v.Members {
		if points := ComputePanelPoints(subject.Position()); !slices.ContainsFunc(points[:], nearby.Contains) {
			continue
		}
		if panel := SelectPanel(ring, subject.Position()); slices.Contains(panel, self) {
			displaced := slices.DeleteFunc(selectPanel(ring, subject.Position(), 1, wasActive), func(position placement.Position) bool { return slices.Contains(panel, position) })
			affected = AppendDistinct(AppendDistinct(affected, subject), v.GetMembers(displaced)...)
		}
	}
	return affected
}

func findOraclePointRange(others []*identity.Member, position placement.Position) record.RangeSet {
	const neighborCount = quorum.PanelSize + 1
	if len(others) <= 2*neighborCount {
		return record.RangeSet{record.FullRange}
	}
	successor, _ := membertable.SearchMembers(others, position)
	first := record.Key(others[(successor+len(others)-neighborCount)%len(others)].Position())
	last := record.Key(others[(successor+neighborCount-1)%len(others)].Position())
	if first.Compare(last) < 0 {
		return record.RangeSet{{First: first, Last: last}}
	}
	return record.RangeSet{{Last: last}, {First: first, Last: record.FullRange.Last}}
}

func (v *oracleView) ListAffectingJoiners() (joiners []*identity.Member) {
	if v.JoiningCount == 0 || v.ActiveCount <= quorum.PanelSize || !v.Self.IsPresent() {
		return nil
	}
	addIfJoining := func(member *identity.Member) (isActive bool) {
		if member.State == identity.StateJoining && member != v.Self {
			joiners = AppendDistinct(joiners, member)
		}
		return member.State == identity.StateActive
	}
	selectPanel(v.PresentRing, v.Self.Position(), 1, func(position placement.Position) bool { return addIfJoining(v.GetMember(position)) })
	ownIndex, _ := membertable.SearchMembers(v.Members, v.Self.Position())
	for _, step := range []int{1, len(v.Members) - 1} {
		for index, activeCount := ownIndex, 0; activeCount <= quorum.PanelSize; {
			if index = (index + step) % len(v.Members); addIfJoining(v.Members[index]) {
				activeCount++
			}
		}
	}
	return joiners
}

func (v *oracleView) ComputeActiveDigest() wire.Version {
	hash := sha256.New()
	for _, member := range v.Members {
		if member.State == identity.StateActive {
			hash.Write(member.Certificate.Position[:])
		}
	}
	return wire.Version(binary.BigEndian.Uint64(hash.Sum(nil)))
}
