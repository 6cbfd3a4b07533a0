// Package versiontree finds the versions in which two member tables differ, with messages in proportion to that difference.
//
// A subtree has the versions that end in the same bits, and its digest is their XOR. The wire.BucketCount buckets are the first level,
// and each further level adds childBitCount bits. No table stores the tree: a subtree's digest is computed from the versions of its bucket.
// If two digests differ by a version that one side has, the subtree differs in only that version, and the descent ends there.
// The package performs no I/O.
//
// Invariants:
//   - A Difference has each version that the peer had at its first reply and the node lacks, even if the peer has replaced it since.
//   - A request costs the replier one pass over a bucket for each of at most maxSubtreeCount subtrees, and its reply has no version twice.
//   - Compare ends after 19 requests, whatever the peer replies.
package versiontree

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const (
	bucketBitCount = 7
	// With 2 bits, 300 differences among 40,000 take a further round trip. With 4 they take more bytes. See journal/decisions/table-exchanges.md.
	childBitCount = 3
	childCount    = 1 << childBitCount
	// maxBitCount tells a billion versions apart, and fits wire.Subtree.Suffix.
	maxBitCount = bucketBitCount + 8*childBitCount
	// maxListedCount versions take no more bytes than the digests of the children and a request for one of those.
	maxListedCount = childCount + 2
	// maxSubtreeCount keeps a request below 100 kB. Beyond it, the descent would cost as much as listing 40,000 versions.
	maxSubtreeCount = 4096
)

// Source has the versions of a table, without its tombstones.
type Source interface {
	// AppendVersions appends those of bucket, in any order.
	AppendVersions(versions []wire.Version, bucket uint8) []wire.Version
}

// Replier is a Source that remembers the versions that it has recently replaced.
type Replier interface {
	Source
	// FindSuccessor returns nil unless the table has recently replaced the record with a version.
	FindSuccessor(wire.Version) *identity.Member
}

// subtreeReader lists subtrees, and reads a bucket once for consecutive ones.
type subtreeReader struct {
	source                          Source
	bucket                          uint8
	isLoaded                        bool
	bucketVersions, subtreeVersions []wire.Version
}

// listVersions returns the versions whose last bitCount bits are suffix. The result is valid until the next call.
func (r *subtreeReader) listVersions(suffix uint32, bitCount uint8) []wire.Version {
	if bucket := uint8(suffix % wire.BucketCount); !r.isLoaded || bucket != r.bucket {
		r.bucket, r.isLoaded, r.bucketVersions = bucket, true, r.source.AppendVersions(r.bucketVersions[:0], bucket)
	}
	r.subtreeVersions = r.subtreeVersions[:0]
	for _, version := range r.bucketVersions {
		if uint32(version)&(1<<bitCount-1) == suffix {
			r.subtreeVersions = append(r.subtreeVersions, version)
		}
	}
	return r.subtreeVersions
}

func computeDigest(versions []wire.Version) (digest wire.Version) {
	for _, version := range versions {
		digest ^= version
	}
	return digest
}

// computeChildDigests returns the digest of each child of a subtree with bitCount bits, and the number of its versions.
func computeChildDigests(versions []wire.Version, bitCount uint8) (digests [childCount]wire.Version, counts [childCount]int) {
	for _, version := range versions {
		child := version >> bitCount % childCount
		digests[child] ^= version
		counts[child]++
	}
	return digests, counts
}

// isValidRequest reports whether the subtrees of request are distinct and in the order of a descent, which keeps those of a bucket together.
func isValidRequest(request *wire.CompareMembers) bool {
	if len(request.Subtrees) == 0 {
		return true
	}
	bitCount := request.BitCount
	if len(request.Subtrees) > maxSubtreeCount || bitCount <= bucketBitCount || bitCount > maxBitCount || !request.IsDescending {
		return false
	}
	for index, subtree := range request.Subtrees {
		if subtree.Suffix>>bitCount != 0 || index > 0 && compareSuffixes(request.Subtrees[index-1], subtree) >= 0 {
			return false
		}
	}
	return true
}

func compareSuffixes(a, b wire.Subtree) int {
	return cmp.Or(cmp.Compare(a.Suffix%wire.BucketCount, b.Suffix%wire.BucketCount), cmp.Compare(a.Suffix, b.Suffix))
}

// AnswerComparison returns the reply to request from a table whose buckets have digests, or nil if request is malformed.
// The table must not change during the call.
func AnswerComparison(table Replier, digests *[wire.BucketCount]wire.Version, request *wire.CompareMembers) *wire.CompareMembersReply {
	if !isValidRequest(request) {
		return nil
	}
	reply, reader := &wire.CompareMembersReply{IsDescending: request.IsDescending}, subtreeReader{source: table}
	for index, subtree := range request.Subtrees {
		versions := reader.listVersions(subtree.Suffix, request.BitCount)
		// A record that was replaced since the previous reply has moved to another subtree, which the sender may have found equal.
		if changed := computeDigest(versions) ^ subtree.ReportedDigest; changed != 0 && !slices.Contains(versions, changed) {
			if uint32(changed)&(1<<request.BitCount-1) != subtree.Suffix || table.FindSuccessor(changed) == nil {
				return &wire.CompareMembersReply{IsDescending: true, HasChanged: true}
			}
			reply.Versions = append(reply.Versions, changed)
		}
		answerSubtree(reply, index, versions, subtree.Digest, request.BitCount)
	}
	if len(request.Subtrees) > 0 {
		return reply
	}
	for bucket, digest := range digests {
		switch {
		case digest == request.Digests[bucket]:
		case request.IsDescending:
			answerSubtree(reply, bucket, reader.listVersions(uint32(bucket), bucketBitCount), request.Digests[bucket], bucketBitCount)
		default:
			reply.Buckets, reply.Versions = append(reply.Buckets, uint8(bucket)), table.AppendVersions(reply.Versions, uint8(bucket))
		}
	}
	return reply
}

// answerSubtree adds to reply what the sender needs of the subtree at index, which has versions here and senderDigest there.
func answerSubtree(reply *wire.CompareMembersReply, index int, versions []wire.Version, senderDigest wire.Version, bitCount uint8) {
	switch difference := computeDigest(versions) ^ senderDigest; {
	case senderDigest == 0 || len(versions) <= maxListedCount && difference != 0 || bitCount+childBitCount > maxBitCount:
		reply.Subtrees, reply.Versions = append(reply.Subtrees, wire.SubtreeAnswer{Index: uint16(index)}), append(reply.Versions, versions...)
	case difference == 0:
	case slices.Contains(versions, difference):
		reply.Versions = append(reply.Versions, difference)
	default:
		childDigests, _ := computeChildDigests(versions, bitCount)
		reply.Subtrees = append(reply.Subtrees, wire.SubtreeAnswer{Index: uint16(index), ChildDigests: childDigests[:]})
	}
}
