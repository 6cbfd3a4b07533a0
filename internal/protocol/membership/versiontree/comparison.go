package versiontree

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// maxDescentCount descents may fail because the peer's table changes, before Compare asks for the lists of the buckets, which one reply completes.
const maxDescentCount = 2

// Table is the node's own table, which may change during a comparison.
type Table interface {
	Source
	GetDigests() [wire.BucketCount]wire.Version
}

// Difference is the result of a comparison.
type Difference struct {
	// PeerVersions has every version that only the peer has, and some that both have.
	PeerVersions map[wire.Version]bool
	// OwnVersions has those that only the node had at the first reply.
	OwnVersions []wire.Version
}

// Compare returns the difference between table and that of a peer. call returns the peer's reply, or nil.
// The result is false if the peer has not answered, or has sent a malformed reply.
func Compare(table Table, call func(*wire.CompareMembers) *wire.CompareMembersReply) (Difference, bool) {
	for attempt := 0; ; attempt++ {
		d := descent{Difference: Difference{PeerVersions: map[wire.Version]bool{}}, reader: subtreeReader{source: &bucketCache{source: table}}}
		request := &wire.CompareMembers{Digests: table.GetDigests(), IsDescending: attempt < maxDescentCount}
		for {
			reply := call(request)
			if reply == nil || !isValidReply(request, reply) {
				return Difference{}, false
			}
			if reply.HasChanged {
				break
			}
			if request = d.addReply(request, reply); len(request.Subtrees) == 0 {
				return d.Difference, true
			}
			if len(request.Subtrees) > maxSubtreeCount {
				attempt = maxDescentCount
				break
			}
		}
	}
}

// listSubtrees returns the subtrees that request asks about, and the bits of their suffixes.
func listSubtrees(request *wire.CompareMembers) ([]wire.Subtree, uint8) {
	if len(request.Subtrees) > 0 {
		return request.Subtrees, request.BitCount
	}
	buckets := make([]wire.Subtree, wire.BucketCount)
	for bucket := range buckets {
		buckets[bucket] = wire.Subtree{Suffix: uint32(bucket), Digest: request.Digests[bucket]}
	}
	return buckets, bucketBitCount
}

// isValidReply reports whether reply answers request. A node of 216cdb68 answers a first request with the lists of the buckets.
func isValidReply(request *wire.CompareMembers, reply *wire.CompareMembersReply) bool {
	isFirst := len(request.Subtrees) == 0
	if !reply.IsDescending {
		return isFirst && !reply.HasChanged && len(reply.Subtrees) == 0 && len(reply.Buckets) <= wire.BucketCount
	}
	if !request.IsDescending || len(reply.Buckets) > 0 || isFirst && reply.HasChanged {
		return false
	}
	subtrees, bitCount := listSubtrees(request)
	for index, answer := range reply.Subtrees {
		if int(answer.Index) >= len(subtrees) || index > 0 && answer.Index <= reply.Subtrees[index-1].Index {
			return false
		}
		if len(answer.ChildDigests) > 0 && (len(answer.ChildDigests) != childCount || bitCount+childBitCount > maxBitCount) {
			return false
		}
	}
	return true
}

// bucketCache reads each bucket of source once. A descent reads all that differ at its first reply, so a record that the node replaces later
// still counts as its own. The successor may be in a subtree that was equal, and the peer may have a tombstone for both.
type bucketCache struct {
	source  Source
	buckets [wire.BucketCount][]wire.Version
}

func (c *bucketCache) AppendVersions(versions []wire.Version, bucket uint8) []wire.Version {
	if c.buckets[bucket] == nil {
		c.buckets[bucket] = c.source.AppendVersions([]wire.Version{}, bucket)
	}
	return append(versions, c.buckets[bucket]...)
}

// descent is one attempt of Compare.
type descent struct {
	Difference
	reader subtreeReader
}

// addReply returns the next request, which has no subtrees once the difference is known.
func (d *descent) addReply(request *wire.CompareMembers, reply *wire.CompareMembersReply) *wire.CompareMembers {
	for _, version := range reply.Versions {
		d.PeerVersions[version] = true
	}
	subtrees, bitCount := listSubtrees(request)
	next, answers := &wire.CompareMembers{IsDescending: true, BitCount: bitCount + childBitCount}, reply.Subtrees
	for bucket := range uint8(wire.BucketCount) {
		if slices.Contains(reply.Buckets, bucket) {
			answers = append(answers, wire.SubtreeAnswer{Index: uint16(bucket)})
		}
	}
	for _, answer := range answers {
		suffix := subtrees[answer.Index].Suffix
		own := d.reader.listVersions(suffix, bitCount)
		if len(answer.ChildDigests) > 0 {
			next.Subtrees = append(next.Subtrees, d.compareChildren(own, answer.ChildDigests, suffix, bitCount)...)
			continue
		}
		for _, version := range own {
			if !d.PeerVersions[version] {
				d.OwnVersions = append(d.OwnVersions, version)
			}
		}
	}
	slices.SortFunc(next.Subtrees, compareSuffixes)
	return next
}

// compareChildren returns the children of the subtree with suffix that need a further request. own has the node's versions in it.
func (d *descent) compareChildren(own, peerDigests []wire.Version, suffix uint32, bitCount uint8) (children []wire.Subtree) {
	ownDigests, ownCounts := computeChildDigests(own, bitCount)
	for child, peerDigest := range peerDigests {
		subtree := wire.Subtree{Suffix: suffix | uint32(child)<<bitCount, Digest: ownDigests[child], ReportedDigest: peerDigest}
		switch difference := subtree.Digest ^ peerDigest; {
		case difference == 0:
		case slices.Contains(own, difference):
			d.OwnVersions = append(d.OwnVersions, difference)
		default:
			if ownCounts[child] <= 1 { // The node lacks nearly all of the subtree, so it asks for the list.
				subtree.Digest = 0
			}
			children = append(children, subtree)
		}
	}
	return children
}
