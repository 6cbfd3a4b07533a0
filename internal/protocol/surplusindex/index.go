// Package surplusindex remembers the records of a node's range that it lacks and that distant members keep as surplus.
//
// Reads and comparisons ask only the nearby members and the former holders that the group names, and a group can lose those names with
// its disks. A holder that cannot prune goes on querying the group, so each member lists that holder's keys once per start.
//
// The limits of the index decide no read. Where a holder's list is unfinished or too long, a reader needs a miss from the holder itself.
// So a dishonest holder can make missing keys "unavailable" in the ranges that it claims, for as long as it is a member.
package surplusindex

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

const (
	// MaxNamedCount bounds the result of FindHolders.
	MaxNamedCount  = 16
	maxHolderCount = 1024
	// MaxKeysPerHolder and maxKeyCount bound the memory, to 32 MiB.
	MaxKeysPerHolder = 1 << 18
	maxKeyCount      = 1 << 22
)

// keyDigest stands for a key. A collision makes a missing key "unavailable".
type keyDigest uint64

func computeDigest(key record.Key) (digest keyDigest) {
	for word := range slices.Chunk(key[:], 8) {
		digest ^= keyDigest(binary.BigEndian.Uint64(word))
	}
	return digest
}

type holder struct {
	position placement.Position
	// claimed has the ranges whose listing has begun, and unlisted those of them for which digests may lack keys.
	claimed, unlisted record.RangeSet
	digests           []keyDigest // ascending
	queriedAt         sched.Instant
}

// Index is safe for concurrent use, and performs no I/O.
type Index struct {
	// Retention is the time without a query after which a holder gives way to others in a full index.
	Retention time.Duration

	mutex   sync.Mutex // protects the fields below
	holders []*holder
	// overflow has the ranges claimed by holders for which the index had no room, the latest of them at overflowedAt.
	overflow     record.RangeSet
	overflowedAt sched.Instant
}

func (x *Index) findHolder(position placement.Position) *holder {
	for _, known := range x.holders {
		if known.position == position {
			return known
		}
	}
	return nil
}

func (x *Index) countKeys() (count int) {
	for _, known := range x.holders {
		count += len(known.digests)
	}
	return count
}

// ClaimListing records that the member at position has surplus in keys at now. If it returns true,
// the caller must list that member's keys, and then call FinishListing or CancelListing.
func (x *Index) ClaimListing(position placement.Position, keys record.Range, now sched.Instant) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	known := x.findHolder(position)
	if known == nil {
		if len(x.holders) == maxHolderCount || x.countKeys() > maxKeyCount-MaxKeysPerHolder {
			x.holders = slices.DeleteFunc(x.holders, func(other *holder) bool { return now.Sub(other.queriedAt) > x.Retention })
		}
		if len(x.holders) == maxHolderCount {
			x.overflow, x.overflowedAt = x.overflow.Add(keys), now
			return false
		}
		known = &holder{position: position}
		x.holders = append(x.holders, known)
	}
	known.queriedAt = now
	if known.claimed.Covers(keys) {
		return false
	}
	known.claimed, known.unlisted = known.claimed.Add(keys), known.unlisted.Add(keys)
	return true
}

// CancelListing lets the next call of ClaimListing repeat a listing that has failed.
func (x *Index) CancelListing(position placement.Position, keys record.Range) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if known := x.findHolder(position); known != nil {
		known.claimed = known.claimed.Subtract(record.RangeSet{keys})
	}
}

// FinishListing stores missing, the keys in keys that the member at position has and the node lacks, as far as the limits allow.
func (x *Index) FinishListing(position placement.Position, keys record.Range, missing []record.Key) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	known := x.findHolder(position)
	if known == nil {
		return
	}
	count := min(len(missing), MaxKeysPerHolder-len(known.digests), maxKeyCount-x.countKeys())
	for _, key := range missing[:count] {
		known.digests = append(known.digests, computeDigest(key))
	}
	slices.Sort(known.digests)
	known.digests = slices.Compact(known.digests)
	if count == len(missing) {
		known.unlisted = known.unlisted.Subtract(record.RangeSet{keys})
	}
}

// FindHolders returns up to MaxNamedCount present members that may have the record with key. isListed reports that the node must not
// vote it absent at now: a member that is not gone has listed key, or the result omits a present one.
func (x *Index) FindHolders(key record.Key, now sched.Instant, findPresence func(placement.Position) voting.Presence) (positions []placement.Position, isListed bool) {
	var listing, possible []placement.Position
	digest := computeDigest(key)
	x.mutex.Lock()
	for _, known := range x.holders {
		if _, found := slices.BinarySearch(known.digests, digest); found {
			listing = append(listing, known.position)
		} else if known.unlisted.Contains(key) {
			possible = append(possible, known.position)
		}
	}
	isListed = x.overflow.Contains(key) && now.Sub(x.overflowedAt) <= x.Retention
	x.mutex.Unlock()
	for index, position := range slices.Concat(listing, possible) {
		presence := findPresence(position)
		if isListed = isListed || index < len(listing) && presence != voting.PresenceGone; presence == voting.PresenceMember {
			positions = append(positions, position)
		}
	}
	return positions[:min(len(positions), MaxNamedCount)], isListed || len(positions) > MaxNamedCount
}
