package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MemberChange is a member record without its certificate and addresses, which the receiver takes from an earlier record of that member.
// The other fields are those of identity.Member. Signature covers the omitted ones too, so the receiver verifies the same bytes.
type MemberChange struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	// OmittedDigest covers the certificate and the addresses.
	OmittedDigest         uint64
	Incarnation, Sequence uint64
	State                 identity.State
	Reach                 record.RangeSet
	Signature             identity.Signature
	Evictions             []identity.EvictionVote
	Extension             []byte
}

// computeOmittedDigest takes the signatures for the certificate, because each side has verified its own.
func computeOmittedDigest(member *identity.Member) uint64 {
	content := append(append(make([]byte, 0, 512), member.Certificate.Signature[:]...), member.Certificate.RingSignature[:]...)
	for _, address := range member.Addresses {
		content = append(binary.BigEndian.AppendUint32(content, uint32(len(address))), address...)
	}
	digest := sha256.Sum256(content)
	return binary.BigEndian.Uint64(digest[:])
}

// NewMemberChange returns false for a revocation, which has no addresses and may have an acknowledgement.
func NewMemberChange(member *identity.Member) (MemberChange, bool) {
	return MemberChange{
		Position: member.Position(), OmittedDigest: computeOmittedDigest(member), Incarnation: member.Incarnation, Sequence: member.Sequence,
		State: member.State, Reach: member.Reach, Signature: member.Signature, Evictions: member.Evictions, Extension: member.Extension,
	}, member.State != identity.StateRevoked
}

// Expand returns the unverified record that c stands for. known is a record at c.Position, or nil. Unless that has the omitted fields,
// the result is false, and the record lacks them.
func (c *MemberChange) Expand(known *identity.Member) (member identity.Member, isComplete bool) {
	member = identity.Member{
		Certificate: identity.Certificate{Position: c.Position}, Incarnation: c.Incarnation, Sequence: c.Sequence,
		State: c.State, Reach: c.Reach, Signature: c.Signature, Evictions: c.Evictions, Extension: c.Extension,
	}
	if isComplete = known != nil && computeOmittedDigest(known) == c.OmittedDigest; isComplete {
		member.Certificate, member.Addresses = known.Certificate, known.Addresses
	}
	return member, isComplete
}

// AddRecord adds member to Changes if the receiver acceptsChanges and probably has an earlier record of it, and otherwise to Members.
func (g *Gossip) AddRecord(member *identity.Member, acceptsChanges bool) {
	if isFirst := member.GetState() == identity.StateJoining && member.GetStateSequence() <= 1 && len(member.Reach) == 0; acceptsChanges && !isFirst {
		if change, ok := NewMemberChange(member); ok {
			g.Changes = append(g.Changes, change)
			return
		}
	}
	g.Members = append(g.Members, *member)
}

// MaxGroupRecordCount bounds GroupRecords.Changes.
const MaxGroupRecordCount = 32

// GroupRecords is the optional header of StatusViewMismatch, in the reply to a request about Key.
type GroupRecords struct {
	_   struct{} `cbor:",toarray"`
	Key record.Key
	// Group is that of Key in the replier's view.
	Group placement.GroupID
	// Changes has the members that are in that group, or that would be if they were active.
	Changes []MemberChange
}
