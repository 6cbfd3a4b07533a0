package logkeeper

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// An auditor takes the members from one gateway, whose table may be outdated. Each listing of a member's own log therefore
// names the present and the recently evicted members that the gateway lacks.

// tableSyncTimeout and requestTimeout add up to the limit of a call of api.Network.
const tableSyncTimeout = 5 * time.Second

// computeMemberDigest covers only the position and the incarnation, so that the steps of a join cause no difference.
func computeMemberDigest(member identity.Summary) uint64 {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(member.Position[:], member.Incarnation))
	return binary.BigEndian.Uint64(digest[:])
}

// selectBucket returns false for a member whose log no audit requests. Evicted members share bucket 0, because nodes
// may disagree for good on which evictions are recent, and a listing would then name the present members of every bucket.
func selectBucket(member identity.Summary, digest uint64) (bucket uint64, isCompared bool) {
	if member.IsPresent() {
		return digest % wire.BucketCount, true
	}
	return 0, member.IsEvicted
}

// digestCache has the bucket digests of the member table records.
type digestCache struct {
	mutex       sync.Mutex // protects the fields below
	tableDigest wire.Version
	digests     []uint64
}

// getMemberDigests hashes the table only if it has changed, because a gateway needs the result for each member of an
// audit. The caller must not modify it.
func (s *Service) getMemberDigests() []uint64 {
	cache := &s.digests
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if tableDigest := s.ComputeFullDigest(); cache.digests == nil || cache.tableDigest != tableDigest {
		cache.tableDigest, cache.digests = tableDigest, computeBucketDigests(s.selectAuditedMembers(s.ListSummaries()))
	}
	return cache.digests
}

// selectAuditedMembers returns the present members of records, and the prunelog.MaxEvictedCount that were evicted last.
func (s *Service) selectAuditedMembers(records []identity.Summary) []identity.Summary {
	var present, evicted []identity.Summary
	ages := map[identity.Summary]time.Duration{}
	for _, member := range records {
		if member.IsPresent() {
			present = append(present, member)
		} else if member.IsEvicted {
			evicted, ages[member] = append(evicted, member), s.GetRecordAge(member.Position)
		}
	}
	slices.SortStableFunc(evicted, func(a, b identity.Summary) int { return cmp.Compare(ages[a], ages[b]) })
	return append(present, evicted[:min(len(evicted), prunelog.MaxEvictedCount)]...)
}

// computeBucketDigests returns wire.BucketCount digests of those of members that are present or evicted.
func computeBucketDigests(members []identity.Summary) []uint64 {
	digests := make([]uint64, wire.BucketCount)
	for _, member := range members {
		digest := computeMemberDigest(member)
		if bucket, isCompared := selectBucket(member, digest); isCompared {
			digests[bucket] ^= digest
		}
	}
	return digests
}

// listDifferingMembers returns the present and evicted members of each bucket whose digest differs from that in otherDigests.
func listDifferingMembers(members []identity.Summary, otherDigests []uint64) (differing []api.MemberID) {
	digests := computeBucketDigests(members)
	if slices.Equal(digests, otherDigests) {
		return nil
	}
	for _, member := range members {
		if bucket, isCompared := selectBucket(member, computeMemberDigest(member)); isCompared && digests[bucket] != otherDigests[bucket] {
			differing = append(differing, api.MemberID{Position: member.Position, Incarnation: member.Incarnation, IsEvicted: !member.IsPresent()})
		}
	}
	return differing
}

// syncUnknownMembers requests from source the records of ids that this node lacks, and returns the ids that its table still lacks.
// Of those, IsEvicted marks the ones that findAuditedMember finds.
func (s *Service) syncUnknownMembers(source placement.Position, ids []api.MemberID) []api.MemberID {
	isKnown := func(id api.MemberID) bool { return s.HasIncarnation(id.Position, id.Incarnation) }
	ids = slices.DeleteFunc(ids, isKnown)
	if peer := s.FindMember(source); len(ids) > 0 && peer != nil {
		deadline, fetched := s.Runtime.Now().Add(tableSyncTimeout), s.startEvictedFetch(peer, ids)
		if slices.ContainsFunc(ids, func(id api.MemberID) bool { return !id.IsEvicted }) {
			s.SyncTable(peer).Wait(tableSyncTimeout)
		}
		fetched.Wait(deadline.Sub(s.Runtime.Now()))
	}
	for index, id := range ids {
		ids[index].IsEvicted = id.IsEvicted && s.evicted.hasIncarnation(id)
	}
	return slices.DeleteFunc(ids, isKnown)
}

// evictedCache has the records of evicted members that the table lacks, only to request their logs. The table may not take them during
// a catch-up, which never ends on a full node. Each record has a valid certificate, which bounds their number.
type evictedCache struct {
	mutex   sync.Mutex
	members map[placement.Position]*identity.Member
}

func (c *evictedCache) findMember(position placement.Position) *identity.Member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.members[position]
}

func (c *evictedCache) hasIncarnation(id api.MemberID) bool {
	member := c.findMember(id.Position)
	return member != nil && member.Incarnation >= id.Incarnation
}

func (c *evictedCache) addMember(member *identity.Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known := c.members[member.Position()]; known == nil || identity.CompareMembers(member, known) > 0 {
		c.members[member.Position()] = member
	}
}

// startEvictedFetch adds the records that peer has for the evicted ones of ids to the cache, and then notifies the returned signal.
func (s *Service) startEvictedFetch(peer *identity.Member, ids []api.MemberID) sched.Signal {
	var positions []placement.Position
	for _, id := range ids {
		if id.IsEvicted && !s.evicted.hasIncarnation(id) && len(positions) < prunelog.MaxEvictedCount {
			positions = append(positions, id.Position)
		}
	}
	done := s.Runtime.NewSignal()
	s.Runtime.Go(func() {
		defer done.Notify()
		for _, member := range s.FetchRecords(peer, positions) {
			if len(member.Evictions) > 0 && member.VerifyUpdate(s.Authority, nil) == nil {
				s.evicted.addMember(&member)
			}
		}
	})
	return done
}

// findAuditedMember returns the table's record of position if it is present, and otherwise the later of that and the cached one, or nil.
func (s *Service) findAuditedMember(position placement.Position) *identity.Member {
	known := s.FindMember(position)
	if cached := s.evicted.findMember(position); cached != nil && (known == nil || identity.CompareMembers(cached, known) > 0 && !known.IsPresent()) {
		return cached
	}
	return known
}
