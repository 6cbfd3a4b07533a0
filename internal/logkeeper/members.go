package logkeeper

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// An auditor takes the members from one gateway, whose table may be outdated. Each listing of a member's own log therefore
// names the present members that the gateway lacks.

// tableSyncTimeout and requestTimeout add up to the limit of a call of api.Network.
const tableSyncTimeout = 5 * time.Second

// computeMemberDigest covers only the position and the incarnation, so that the steps of a join cause no difference.
func computeMemberDigest(member *identity.Member) uint64 {
	position := member.Position()
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(position[:], member.Incarnation))
	return binary.BigEndian.Uint64(digest[:])
}

// computeBucketDigests returns wire.BucketCount digests of those of members that are present.
func computeBucketDigests(members []*identity.Member) []uint64 {
	digests := make([]uint64, wire.BucketCount)
	for _, member := range members {
		if member.IsPresent() {
			digest := computeMemberDigest(member)
			digests[digest%wire.BucketCount] ^= digest
		}
	}
	return digests
}

// listDifferingMembers returns the present members of each bucket whose digest differs from that in otherDigests.
func listDifferingMembers(members []*identity.Member, otherDigests []uint64) (differing []api.MemberID) {
	digests := computeBucketDigests(members)
	for _, member := range members {
		if bucket := computeMemberDigest(member) % wire.BucketCount; member.IsPresent() && digests[bucket] != otherDigests[bucket] {
			differing = append(differing, api.MemberID{Position: member.Position(), Incarnation: member.Incarnation})
		}
	}
	return differing
}

// syncUnknownMembers exchanges tables with source if this node lacks any of ids, and returns those that it still lacks.
func (s *Service) syncUnknownMembers(source placement.Position, ids []api.MemberID) []api.MemberID {
	isKnown := func(id api.MemberID) bool { return s.HasIncarnation(id.Position, id.Incarnation) }
	ids = slices.DeleteFunc(ids, isKnown)
	if peer := s.FindMember(source); len(ids) > 0 && peer != nil {
		s.SyncTable(peer).Wait(tableSyncTimeout)
	}
	return slices.DeleteFunc(ids, isKnown)
}
