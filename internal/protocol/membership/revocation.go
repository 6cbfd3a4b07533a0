package membership

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// The authority cannot tell a partition from a loss. So a revoked member, unlike an evicted one, may hold a lease and give leased grants
// to every member that has not learned of the revocation.

// revocationLog has the revocations in the table, and which of them each grantee is known to have. It performs no I/O.
type revocationLog struct {
	// positions is in the order in which the table stored the revocations.
	positions []placement.Position
	digest    wire.Version
	// acknowledgedCounts has the length of positions at the last heartbeat of each grantee that carried an equal digest.
	acknowledgedCounts map[placement.Position]int
}

// addMember must be called with every record that the table stores, and the one that it supersedes, or nil.
func (l *revocationLog) addMember(member, previous *identity.Member) {
	if member.State != identity.StateRevoked {
		return
	}
	l.digest ^= membertable.ComputeRecordID(member)
	if previous != nil && previous.State == identity.StateRevoked {
		l.digest ^= membertable.ComputeRecordID(previous)
	} else {
		l.positions = append(l.positions, member.Position())
	}
}

// noteHeartbeat records that the member at position has the revocations with digest, and reports whether that is new.
func (l *revocationLog) noteHeartbeat(position placement.Position, digest wire.Version) (isChanged bool) {
	if digest != l.digest || l.acknowledgedCounts[position] == len(l.positions) {
		return false
	}
	if l.acknowledgedCounts == nil {
		l.acknowledgedCounts = map[placement.Position]int{}
	}
	l.acknowledgedCounts[position] = len(l.positions)
	return true
}

// export returns nil if there is nothing to save. It leaves out the grantees that lack more revocations than a panel has members.
func (l *revocationLog) export() *statefile.Acknowledgements {
	if len(l.acknowledgedCounts) == 0 {
		return nil
	}
	saved, latestCount := &statefile.Acknowledgements{Digest: l.digest}, 0
	for _, position := range slices.SortedFunc(maps.Keys(l.acknowledgedCounts), placement.Position.Compare) {
		if missingCount := len(l.listUnacknowledged(position)); missingCount <= quorum.PanelSize {
			saved.Grantees, latestCount = append(saved.Grantees, statefile.Acknowledgement{Position: position, MissingCount: uint8(missingCount)}), max(latestCount, missingCount)
		}
	}
	saved.Latest = slices.Clone(l.positions[len(l.positions)-latestCount:])
	return saved
}

// restore follows the loading of the table. If that has other revocations than at the save, no grantee is known to have any.
func (l *revocationLog) restore(saved *statefile.Acknowledgements) {
	if saved == nil || saved.Digest != l.digest {
		return
	}
	l.positions = append(slices.DeleteFunc(l.positions, func(position placement.Position) bool { return slices.Contains(saved.Latest, position) }), saved.Latest...)
	l.acknowledgedCounts = map[placement.Position]int{}
	for _, grantee := range saved.Grantees {
		l.acknowledgedCounts[grantee.Position] = len(l.positions) - int(grantee.MissingCount)
	}
}

// listUnacknowledged returns the revoked members that the member at position may still regard as present.
func (l *revocationLog) listUnacknowledged(position placement.Position) []placement.Position {
	return l.positions[l.acknowledgedCounts[position]:]
}
