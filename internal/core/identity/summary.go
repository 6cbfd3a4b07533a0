package identity

import "github.com/fenwick-commons/fenwick/internal/core/placement"

// Summary has the fields of a Member that a scan of a member table reads without decoding the records.
type Summary struct {
	Position              placement.Position
	Incarnation, Sequence uint64
	// State disregards an eviction, like Member.State.
	State                          State
	IsEvicted, IsHiddenFromRevoked bool
}

// Summarize returns the summary of m.
func (m *Member) Summarize() Summary {
	return Summary{
		Position: m.Certificate.Position, Incarnation: m.Incarnation, Sequence: m.Sequence, State: m.State,
		IsEvicted: len(m.Evictions) > 0, IsHiddenFromRevoked: m.IsHiddenFromRevoked(),
	}
}

// GetState is Member.GetState.
func (s Summary) GetState() State {
	if s.IsEvicted {
		return StateDeparted
	}
	return s.State
}

// IsPresent is Member.IsPresent.
func (s Summary) IsPresent() bool { return s.GetState() != StateDeparted && s.State != StateRevoked }

// GetRelativeIncarnation is Member.GetRelativeIncarnation.
func (s Summary) GetRelativeIncarnation() uint32 { return uint32(s.Incarnation) }

// GetStateSequence is Member.GetStateSequence.
func (s Summary) GetStateSequence() uint32 { return uint32(s.Sequence) }
