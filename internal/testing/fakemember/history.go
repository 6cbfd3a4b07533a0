package fakemember

import (
	"encoding/binary"
	"math"
	"math/rand/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// DrawRecord returns a record at the position of member in any state, with a new signature. Most results supersede member, and most are active.
// A few have the public key of other, or its prefixes.
func DrawRecord(random *rand.Rand, member, other *identity.Member) *identity.Member {
	next := identity.Member{Certificate: member.Certificate, Addresses: member.Addresses, Incarnation: member.Incarnation, Sequence: member.Sequence + 1, State: identity.StateActive}
	if member.State == identity.StateRevoked {
		next.Incarnation = 1
	} else if !member.IsPresent() || random.IntN(8) == 0 {
		next.Incarnation++
	}
	switch draw := random.IntN(100); {
	case draw < 12:
		first := random.IntN(255)
		next.State, next.Reach = identity.StateJoining, record.RangeSet{{First: record.Key{byte(first)}, Last: record.Key{byte(first + 1 + random.IntN(255-first))}}}
	case draw < 20:
		next.State = identity.StateJoining
	case draw < 25:
		next.State = identity.StateLeaving
	case draw < 30:
		next.State = identity.StateDeparted
	case draw < 42:
		return ForgeEviction(*withState(member, identity.StateActive))
	case draw < 44:
		next.State, next.Incarnation, next.Sequence = identity.StateRevoked, math.MaxUint64, uint64(identity.RevocationKinds[random.IntN(len(identity.RevocationKinds))])
	case draw < 47:
		next.Certificate.PublicKey = other.Certificate.PublicKey
	case draw < 48:
		next.Certificate.RingPrefixes = other.Certificate.RingPrefixes
	case draw < 52:
		next.Incarnation, next.Sequence = 0, 0
	case draw < 56:
		next.SetHiddenFromRevoked(true)
	}
	binary.BigEndian.PutUint64(next.Signature[:], random.Uint64())
	return &next
}

// withState returns member, or a first record with state in place of a revocation.
func withState(member *identity.Member, state identity.State) *identity.Member {
	if member.State != identity.StateRevoked {
		return member
	}
	return &identity.Member{Certificate: member.Certificate, State: state}
}
