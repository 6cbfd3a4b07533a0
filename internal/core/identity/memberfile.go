package identity

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// version4Member is a Member in a membership file up to version 4. Its Reach may be a list of ranges, which only the
// CBOR library decodes.
type version4Member struct {
	_                     struct{} `cbor:",toarray"`
	Certificate           Certificate
	Addresses             []string
	Incarnation, Sequence uint64
	State                 State
	Reach                 record.RangeSet
	Signature             Signature
	Evictions             []EvictionVote
}

// version4MemberHead is the first byte of a CBOR array of 8 elements.
const version4MemberHead = 0x88

// UnmarshalCBOR implements cbor.Unmarshaler, for the files that any release has written. Messages do not use it.
func (m *Member) UnmarshalCBOR(data []byte) error {
	if len(data) == 0 || data[0] != version4MemberHead {
		return codec.Decode(data, m)
	}
	var saved version4Member
	err := cbor.Unmarshal(data, &saved)
	*m = Member{
		Certificate: saved.Certificate, Addresses: saved.Addresses, Incarnation: saved.Incarnation, Sequence: saved.Sequence,
		State: saved.State, Reach: saved.Reach, Signature: saved.Signature, Evictions: saved.Evictions,
	}
	return err
}
