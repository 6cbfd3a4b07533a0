// Package fakemember builds unsigned member records for tests and benchmarks.
package fakemember

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ArchivedMemberCount is the number of slots in an archive file.
const ArchivedMemberCount = 4096

// NewUnsigned returns a distinct record for each index and sequence. Every fourth index is joining.
func NewUnsigned(index int, sequence uint64) *identity.Member {
	position := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index)))
	member := &identity.Member{
		Certificate: identity.Certificate{PublicKey: position, Position: position}, Incarnation: 1, Sequence: sequence,
		Addresses: []string{"/ip4/192.0.2.1/tcp/7420", "/ip6/2001:db8::1/tcp/7420"}, State: identity.StateActive,
	}
	binary.BigEndian.PutUint64(member.Signature[copy(member.Signature[:], position[:]):], sequence)
	if index%4 == 0 {
		reach := record.Range{First: position, Last: position}
		reach.First[2], reach.Last[2] = 0, 0xff
		member.State, member.Reach = identity.StateJoining, record.RangeSet{reach}
	}
	return member
}

// NewOnRings returns count ascending members on ringCount rings.
func NewOnRings(count, ringCount int) (members []*identity.Member) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range count {
		member, prefixes := NewUnsigned(index, 1), make([]uint32, ringCount)
		for ringIndex := range prefixes {
			prefixes[ringIndex] = random.Uint32()
		}
		if members = append(members, member); ringCount > 1 {
			member.Certificate.RingPrefixes = placement.NewRingPrefixes(prefixes)
		}
	}
	slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	return members
}

// ForgeEviction returns member with one vote that does not verify.
func ForgeEviction(member identity.Member) *identity.Member {
	member.Evictions = []identity.EvictionVote{{Signer: placement.Position{1}}}
	return &member
}

// EncodeArchiveFile returns a file in the format of the releases up to a6acd1e, with the evictions of the first unsigned members.
func EncodeArchiveFile(t testing.TB) []byte {
	content := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, 1), 1_700_000_000)
	const headerSize = 12 + 12*ArchivedMemberCount
	var records []byte
	for index := range ArchivedMemberCount {
		member := ForgeEviction(*NewUnsigned(index, 1))
		encoded, err := cbor.Marshal(member)
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, encoded...)
		for _, field := range []uint32{crc32.ChecksumIEEE(member.Certificate.Position[:]), uint32(headerSize + len(records)), crc32.ChecksumIEEE(encoded)} {
			content = binary.BigEndian.AppendUint32(content, field)
		}
	}
	return append(content, records...)
}
