package memberview

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// MaxSurveyedCount is the largest number of active members that a node asks in place of the affected ones.
const MaxSurveyedCount = 200

// ListOtherActive returns the active members other than the local node, ascending by position.
func (v *View) ListOtherActive() []*identity.Member {
	return v.GetMembers(listOthers(v.GetPanelRing().WalkSuccessors(placement.Position{}), v.Self.Position(), v.ActiveCount))
}

// GetPanelRing returns the ring of exactly the active members.
func (v *View) GetPanelRing() *placement.Ring { return v.Ring.WithoutLimitedHolders() }

// ListSurveyed returns every other member that serves on panels, or nil if those are more than MaxSurveyedCount.
func (v *View) ListSurveyed() []*identity.Member {
	switch {
	case v.ActiveCount < quorum.GroupSize:
		return v.ListPanel(v.Self.Position())
	case v.ActiveCount <= MaxSurveyedCount:
		return v.ListOtherActive()
	}
	return nil
}

// ListAffected returns each member whose panel has the local node once that is active, and the members that have left those panels
// through its activation and laterActivations. The latter are included because concurrent newcomers each see the same member displaced.
func (v *View) ListAffected(laterActivations []placement.Position) (affected []*identity.Member) {
	self := v.Self.Position()
	ring := v.GetPanelRing().WithHolder(self, v.Self.Certificate.RingPrefixes)
	wasActive := func(position placement.Position) bool {
		return position != self && !slices.Contains(laterActivations, position)
	}
	for _, subject := range v.GetMembers(v.roster.subjects.listSubjects(v.roster.table, ring, self)) {
		if panel := SelectPanel(ring, subject.Position()); slices.Contains(panel, self) {
			displaced := slices.DeleteFunc(selectPanel(ring, subject.Position(), 1, wasActive), func(position placement.Position) bool { return slices.Contains(panel, position) })
			affected = AppendDistinct(AppendDistinct(affected, subject), v.GetMembers(displaced)...)
		}
	}
	return affected
}

// ListAffectingJoiners returns the joining members that would enter the local node's panel, or are near enough to displace it from another.
func (v *View) ListAffectingJoiners() (joiners []*identity.Member) {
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
	for _, side := range []iter.Seq[placement.Position]{v.PresentRing.WalkSuccessors(v.Self.Position()), v.PresentRing.WalkPredecessors(v.Self.Position())} {
		activeCount := 0
		for member := range v.walkRecords(side) {
			if member.Position() != v.Self.Position() && addIfJoining(member) {
				activeCount++
			}
			if activeCount > quorum.PanelSize {
				break
			}
		}
	}
	return joiners
}

// SelectPanel returns the panel of subject, if the holders of active are the active members.
func SelectPanel(active *placement.Ring, subject placement.Position) []placement.Position {
	return selectPanel(active, subject, 1, nil)
}

// SelectPanelWithout is SelectPanel after the departure of excluded.
func SelectPanelWithout(active *placement.Ring, subject placement.Position, excluded []placement.Position) []placement.Position {
	return selectPanel(active, subject, 1, func(position placement.Position) bool { return !slices.Contains(excluded, position) })
}

// SelectPanelWith returns the panel of subject among added, in any order, and the records of table for which isCandidate is true.
func SelectPanelWith(table membertable.Snapshot, subject placement.Position, added []placement.Position, isCandidate func(identity.Summary) bool) (panel []placement.Position) {
	isEligible := func(position placement.Position) bool {
		return position != subject && !slices.Contains(panel, position)
	}
	for _, point := range ComputePanelPoints(subject) {
		var nearest *placement.Position
		addCandidate := func(position placement.Position) {
			if (nearest == nil || placement.IsNearer(point, position, *nearest)) && isEligible(position) {
				nearest = new(position)
			}
		}
		for _, side := range []iter.Seq[identity.Summary]{table.WalkSuccessors(placement.Position(point)), table.WalkPredecessors(placement.Position(point))} {
			for member := range side {
				if isCandidate(member) && isEligible(member.Position) {
					addCandidate(member.Position)
					break
				}
			}
		}
		for _, position := range added {
			addCandidate(position)
		}
		if nearest != nil {
			panel = append(panel, *nearest)
		}
	}
	return panel
}

// SelectPanelWithFormer returns the panel of subject if former, in any order, were still active.
func (v *View) SelectPanelWithFormer(subject placement.Position, former []placement.Position) []placement.Position {
	return SelectPanelWith(v.roster.table, subject, former, func(member identity.Summary) bool { return member.GetState() == identity.StateActive })
}

// ComputeActiveDigest covers the positions of the active members.
func (v *View) ComputeActiveDigest() wire.Version {
	hash := sha256.New()
	for position := range v.GetPanelRing().WalkSuccessors(placement.Position{}) {
		hash.Write(position[:])
	}
	return wire.Version(binary.BigEndian.Uint64(hash.Sum(nil)))
}

// IsPanelQuorum reports whether count members of a panel of size may evict a member or admit a take-over. With fewer than 7 active members
// the panel includes newcomers, which may be known on one side of a partition only. The last 7 active members are known on both,
// and only one side can lack at most 2 of them.
func (v *View) IsPanelQuorum(count, size int) bool {
	return IsEvictionQuorum(count, size) && (v.ActiveCount >= quorum.GroupSize || size-count <= quorum.MaxMissing)
}

// findPanel returns, for each panel point of subject, the rankCount nearest other active members that no earlier point selected.
// A rankCount of 1 gives the panel. After concurrent leaves too few members may be active to grant the leases that
// the others need to become active; every present member then counts.
func (v *View) findPanel(subject placement.Position, rankCount int) []*identity.Member {
	return v.GetMembers(v.findPanelPositions(subject, rankCount))
}

// findPanelPositions returns the positions of findPanel. The caller must not modify them.
func (v *View) findPanelPositions(subject placement.Position, rankCount int) []placement.Position {
	selectPositions := func() []placement.Position {
		if v.ActiveCount < quorum.GroupSize {
			return selectPanel(v.PresentRing, subject, rankCount, nil)
		}
		return selectPanel(v.GetPanelRing(), subject, rankCount, nil)
	}
	if rankCount > 1 {
		return selectPositions()
	}
	return v.panels.getOrCompute(subject, selectPositions)
}

// IsOnPanel reports whether the local node is on the panel of subject.
func (v *View) IsOnPanel(subject placement.Position) bool {
	return slices.Contains(v.findPanelPositions(subject, 1), v.Self.Position()) && v.GetMember(v.Self.Position()) == v.Self
}

// ComputePanelPoints returns the keys whose nearest members form the panel of subject.
func ComputePanelPoints(subject placement.Position) (points [quorum.PanelSize]record.Key) {
	var input [len(subject) + 1]byte
	copy(input[:], subject[:])
	for index := range points {
		input[len(subject)] = byte(index + 1)
		points[index] = sha256.Sum256(input[:])
	}
	return points
}

// selectPanel is findPanel among the holders of ring for which isEligible, unless it is nil, returns true.
func selectPanel(ring *placement.Ring, subject placement.Position, rankCount int, isEligible func(placement.Position) bool) (panel []placement.Position) {
	for _, point := range ComputePanelPoints(subject) {
		limit := len(panel) + rankCount
		for position := range ring.WalkNearestByIdentity(point) {
			if position != subject && !slices.Contains(panel, position) && (isEligible == nil || isEligible(position)) {
				if panel = append(panel, position); len(panel) == limit {
					break
				}
			}
		}
	}
	return panel
}

// IsEvictionQuorum reports whether voteCount is positive, and at least two thirds of panelSize.
func IsEvictionQuorum(voteCount, panelSize int) bool {
	return voteCount > 0 && voteCount >= quorum.TwoThirds(panelSize)
}

// ListPanel returns the panel of subject, in a slice that the caller owns.
func (v *View) ListPanel(subject placement.Position) []*identity.Member {
	return v.findPanel(subject, 1)
}

// ListPossibleSigners returns the members whose votes may count towards an eviction of subject, in a slice that the caller owns.
func (v *View) ListPossibleSigners(subject placement.Position) []placement.Position {
	return v.findPanelPositions(subject, panelSlack)
}

// GetSignerKey returns the public key of a result of ListPossibleSigners.
func (v *View) GetSignerKey(signer placement.Position) identity.PublicKey {
	return v.roster.table.FindPublicKey(signer)
}

// CountPanel returns the length of ListPanel.
func (v *View) CountPanel(subject placement.Position) int {
	if v.ActiveCount > quorum.PanelSize {
		return quorum.PanelSize
	}
	return len(v.findPanelPositions(subject, 1))
}
