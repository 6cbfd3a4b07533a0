package revoked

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

// Log has the revocations in the table, and which of them each grantee is known to have. It performs no I/O.
type Log struct {
	// positions is in the order in which the table stored the revocations.
	positions []placement.Position
	digest    wire.Version
	// acknowledgedCounts has the length of positions at the last heartbeat of each grantee that carried an equal digest.
	acknowledgedCounts map[placement.Position]int
}

// AddMember must be called with every record that the table stores, and the one that it supersedes, or nil.
func (l *Log) AddMember(member, previous *identity.Member) {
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

// NoteHeartbeat records that the member at position has the revocations with digest, and reports whether that is new.
func (l *Log) NoteHeartbeat(position placement.Position, digest wire.Version) (isChanged bool) {
	if digest != l.digest || l.acknowledgedCounts[position] == len(l.positions) {
		return false
	}
	if l.acknowledgedCounts == nil {
		l.acknowledgedCounts = map[placement.Position]int{}
	}
	l.acknowledgedCounts[position] = len(l.positions)
	return true
}

// Export returns nil if there is nothing to save. It leaves out the grantees that lack more revocations than a panel has members.
func (l *Log) Export() *statefile.Acknowledgements {
	if len(l.acknowledgedCounts) == 0 {
		return nil
	}
	saved, latestCount := &statefile.Acknowledgements{Digest: l.digest}, 0
	for _, position := range slices.SortedFunc(maps.Keys(l.acknowledgedCounts), placement.Position.Compare) {
		if missingCount := len(l.ListUnacknowledged(position)); missingCount <= quorum.PanelSize {
			saved.Grantees, latestCount = append(saved.Grantees, statefile.Acknowledgement{Position: position, MissingCount: uint8(missingCount)}), max(latestCount, missingCount)
		}
	}
	saved.Latest = slices.Clone(l.positions[len(l.positions)-latestCount:])
	return saved
}

// Restore follows the loading of the table. If that has other revocations than at the save, no grantee is known to have any.
func (l *Log) Restore(saved *statefile.Acknowledgements) {
	if saved == nil || saved.Digest != l.digest {
		return
	}
	l.positions = append(slices.DeleteFunc(l.positions, func(position placement.Position) bool { return slices.Contains(saved.Latest, position) }), saved.Latest...)
	l.acknowledgedCounts = map[placement.Position]int{}
	for _, grantee := range saved.Grantees {
		l.acknowledgedCounts[grantee.Position] = len(l.positions) - int(grantee.MissingCount)
	}
}

// ListUnacknowledged returns the revoked members that the member at position may still regard as present.
func (l *Log) ListUnacknowledged(position placement.Position) []placement.Position {
	return l.positions[l.acknowledgedCounts[position]:]
}

// GetDigest covers every revocation.
func (l *Log) GetDigest() wire.Version { return l.digest }

// ListPositions returns the revoked members. The caller must not modify the result.
func (l *Log) ListPositions() []placement.Position { return l.positions }

// DropGrantees forgets the acknowledgements of the members for which isFormer is true.
func (l *Log) DropGrantees(isFormer func(placement.Position) bool) {
	maps.DeleteFunc(l.acknowledgedCounts, func(position placement.Position, _ int) bool { return isFormer(position) })
}
