package bench

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Space that a store may occupy beyond its records' bytes once it has nothing left to rewrite or free.
const (
	allowedBytesPerRecord = 96
	allowedBytesPerStore  = 1 << 20
	// The footer cache has 40 bytes for a record, and may have as much again for removed ones.
	allowedCacheBytesPerRecord = 80
	// A deleted record of at least largeRecordSize is freed in place. Its first and last block stay if they also hold a live record.
	largeRecordSize              = 64 << 10
	allowedBytesPerLargeDeletion = 2 * vfs.BlockSize
)

// layout is where the acknowledged records belong.
type layout struct {
	ring    *placement.Ring
	entries []record.Entry
	indexes map[placement.Position][]uint32 // into entries
}

func newLayout(ring *placement.Ring, entries []record.Entry) *layout {
	result := &layout{ring: ring, entries: entries, indexes: map[placement.Position][]uint32{}}
	for index, entry := range entries {
		for _, holder := range result.ring.FindGroup(entry.Key) {
			result.indexes[holder] = append(result.indexes[holder], uint32(index))
		}
	}
	return result
}

// noteCopies tells ledger that every record has been seen on every member of its group.
func (l *layout) noteCopies(ledger *load.Ledger) {
	for holder, indexes := range l.indexes {
		ledger.AddCopies(holder, indexes...)
	}
}

// sumBytes returns the size of the records that belong on holder.
func (l *layout) sumBytes(holder placement.Position) (recordBytes int64) {
	for _, index := range l.indexes[holder] {
		recordBytes += int64(l.entries[index].Size)
	}
	return recordBytes
}

// checkPlacement requires heldKeys, which ascend, to include every acknowledged record that belongs on holder,
// and no record that does not belong there. A record whose upload failed may be present or absent.
func (l *layout) checkPlacement(holder placement.Position, heldKeys []record.Key) error {
	var missingKeys, surplusKeys []record.Key
	for _, index := range l.indexes[holder] {
		if key := l.entries[index].Key; !containsKey(heldKeys, key) {
			missingKeys = append(missingKeys, key)
		}
	}
	responsibility := l.ring.FindResponsibility(holder)
	for _, key := range heldKeys {
		if !responsibility.Contains(key) {
			surplusKeys = append(surplusKeys, key)
		}
	}
	return errors.Join(describeKeys("missing replicas", missingKeys), describeKeys("surplus replicas", surplusKeys))
}

// checkDeletionsLogged requires each of storedKeys to be still held or in the log. heldKeys and loggedKeys ascend.
func checkDeletionsLogged(storedKeys, heldKeys, loggedKeys []record.Key) error {
	return describeKeys("copies vanished without a log entry", slices.DeleteFunc(storedKeys, func(key record.Key) bool {
		return containsKey(heldKeys, key) || containsKey(loggedKeys, key)
	}))
}

// checkAllocatedBytes requires a store's blocks to be explained by the records that it holds.
func checkAllocatedBytes(usage storeUsage, recordCount, recordBytes, largeDeletionCount int64) error {
	sharedBlockBytes := min(largeDeletionCount, recordCount) * allowedBytesPerLargeDeletion // A live record has at most two shared blocks too.
	limit := recordBytes + recordCount*allowedBytesPerRecord + max(allowedBytesPerStore, sharedBlockBytes)
	limit += min(usage.footerCacheBytes, recordCount*allowedCacheBytesPerRecord)
	if usage.allocatedBytes > limit {
		return fmt.Errorf("space not reclaimed: the store occupies %d bytes for %d records of %d bytes, expected at most %d",
			usage.allocatedBytes, recordCount, recordBytes, limit)
	}
	return nil
}

func containsKey(ascendingKeys []record.Key, key record.Key) bool {
	_, isFound := slices.BinarySearchFunc(ascendingKeys, key, record.Key.Compare)
	return isFound
}

// describeKeys returns nil if there are no keys.
func describeKeys(problem string, keys []record.Key) error {
	if len(keys) == 0 {
		return nil
	}
	return fmt.Errorf("%d %s, such as %s", len(keys), problem, keys[0])
}
