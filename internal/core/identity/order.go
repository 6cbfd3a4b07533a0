package identity

import (
	"bytes"
	"cmp"
)

// addressSequenceShift is the number of low bits of Member.Sequence that count the changes of state and reach.
const addressSequenceShift = 32

// GetStateSequence returns the number of changes of the member's state and reach.
func (m *Member) GetStateSequence() uint32 { return uint32(m.Sequence) }

// GetAddressSequence returns the number of changes of the member's addresses alone.
func (m *Member) GetAddressSequence() uint32 { return uint32(m.Sequence >> addressSequenceShift) }

// WithAddresses returns the unsigned successor of m that has addresses. Every later change of state, and an eviction, still supersede it,
// so a node may sign it without knowing whether m is its latest record.
func (m Member) WithAddresses(addresses []string) Member {
	m.Addresses, m.Sequence = addresses, m.Sequence+1<<addressSequenceShift
	return m
}

// getFinality orders a present member, an evicted one, and one that has finished a leave. The last holds no record, even if it was evicted too.
func (m *Member) getFinality() int {
	if m.State == StateDeparted {
		return 2
	}
	return min(len(m.Evictions), 1)
}

// CompareMembers orders two records of one position. The greater one supersedes the other.
func CompareMembers(a, b *Member) int {
	return cmp.Or(
		cmp.Compare(a.Incarnation, b.Incarnation),
		cmp.Compare(a.getFinality(), b.getFinality()),
		cmp.Compare(a.getRevocationRank(), b.getRevocationRank()),
		cmp.Compare(a.GetHandOverStage(), b.GetHandOverStage()),
		cmp.Compare(a.GetStateSequence(), b.GetStateSequence()),
		cmp.Compare(a.GetAddressSequence(), b.GetAddressSequence()),
		bytes.Compare(a.Signature[:], b.Signature[:]),
	)
}
