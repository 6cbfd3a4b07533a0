package store

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// A segment may keep dead bytes that no hole can return, up to 1/wasteDivisor of its live bytes plus
// edgeBytes for the segment and for each pinned record. They count as overhead. Beyond that it is compacted.
const (
	wasteDivisor = 32
	edgeBytes    = 2 * vfs.BlockSize
)

type segmentState uint8

const (
	stateSealed     segmentState = iota
	stateAppending               // a lane writes to it
	stateInstalling              // a rewrite is about to give it its final name
)

// segment describes one file. Store.mutex protects state and every field after it.
type segment struct {
	id   segmentID
	salt salt
	kind segmentKind
	name string

	// fileCache.mutex protects handle and isUncacheable.
	handle        *fileHandle
	isUncacheable bool

	state segmentState
	lane  *lane // set in stateAppending
	// dataEnd is the end of the durable entries.
	dataEnd uint32
	// footerSpans holds, for each footer block, the data that the block lists.
	footerSpans []extent
	// chargedBytes is the segment's share of the quota account.
	chargedBytes int64

	// cataloged is the durable catalog entry. unloggedGaps is the gaps beyond it, which need log records before the entry advances.
	cataloged    catalogEntry
	unloggedGaps extentSet
	gaps         gapSet
	salvage      salvageState
	// truncated is what the log states about the data after dataEnd. Writing it also takes tombstoneLog.mutex.
	truncated truncatedTail
	// hasKnownLoss reports that the file or its catalog entry is damaged, so that no gap can be taken for a torn write.
	hasKnownLoss bool
	// unreadable is the data that is neither indexed nor dead, because no read of it has succeeded yet.
	unreadable extentSet
	// isRecovered marks a segment whose footer Open has written.
	isRecovered bool
	// mayBeTruncated reports that Open found no footer of the segment's writer, so the complete file may have entries after dataEnd. It is constant after Open.
	mayBeTruncated bool
	// stamp is that of the file after the store's latest change. Writing loggedStamp also takes tombstoneLog.mutex.
	stamp, loggedStamp vfs.Stamp
	// isScanned reports that Open has verified every entry instead of reading a footer.
	isScanned bool
	// isAbandoned marks a rewrite that never got its final name.
	isAbandoned bool

	// liveCount, smallBytes and largeBytes cover the intact indexed entries.
	liveCount, smallBytes, largeBytes int64
	// pinnedCount counts the entries that a compaction may leave in place: large or damaged.
	pinnedCount                   int64
	damagedCount, unverifiedCount int64
	// bounds contains every key that was indexed here, if hasBounds.
	bounds    record.Range
	hasBounds bool
	// urgentWasteDivisor, unless zero, replaces wasteDivisor, because removals have run out of space.
	urgentWasteDivisor int64
	// isFooterDropDue reports that removals wait for the space of the footer.
	isFooterDropDue bool
	// drain is set for a source of a sort or merge that has no other dead space to free.
	drain *drain
	// cachedFooterBytes is the space of the segment in the footer cache.
	cachedFooterBytes int64

	// pendingDeadBytes is the data under queued tombstones and uncommitted removals.
	pendingDeadBytes int64
	// dead is the data under durable tombstones and in torn or salvaged gaps. Writing it also takes tombstoneLog.mutex.
	dead deadSpace
	// punched is the part of dead.holes that has been deallocated. Only the reclaimer writes it.
	punched      extentSet
	punchedBytes int64

	lastWriteAt sched.Instant
	// Removals have followed each other without a pause from firstRemovalAt to lastRemovalAt.
	firstRemovalAt, lastRemovalAt sched.Instant
	// firstHoleAt is the removal that first left a whole block dead.
	firstHoleAt sched.Instant
}

func (g *segment) includeKey(key record.Key) {
	if !g.hasBounds || key.Compare(g.bounds.First) < 0 {
		g.bounds.First = key
	}
	if !g.hasBounds || key.Compare(g.bounds.Last) > 0 {
		g.bounds.Last = key
	}
	g.hasBounds = true
}

func (g *segment) getLiveBytes() int64 { return g.smallBytes + g.largeBytes }

// computeFileBytes returns the size of the sealed file.
func (g *segment) computeFileBytes() int64 {
	return vfs.RoundUp(int64(g.dataEnd)) + int64(len(g.footerSpans))*vfs.BlockSize
}

// isDead reports whether the segment holds nothing live and is not waiting for its first entry.
func (g *segment) isDead() bool {
	return g.dead.bytes == int64(g.dataEnd) && !g.hasUnsalvagedData() && (g.state == stateSealed || g.state == stateAppending && g.dataEnd > 0)
}

// drawSegment returns a segment with a new random name.
func (s *Store) drawSegment(kind segmentKind) *segment {
	var random [8]byte
	s.runtime.FillRandom(random[:])
	drawn := salt(byteOrder.Uint64(random[:]))
	return &segment{salt: drawn, kind: kind, name: formatSegmentName(drawn, kind)}
}

// addSegment gives added its id. The caller holds the mutex, as for every function below.
func (s *Store) addSegment(added *segment) {
	s.lastSegmentID++
	added.id = s.lastSegmentID
	s.segments = append(s.segments, added)
}

// getSegment returns nil for an unlinked segment, which has no copy that is indexed or awaits its tombstone.
func (s *Store) getSegment(id segmentID) *segment {
	index, isFound := slices.BinarySearchFunc(s.segments, id, func(g *segment, id segmentID) int { return cmp.Compare(g.id, id) })
	if !isFound {
		return nil
	}
	return s.segments[index]
}

// addSegments adds, and returns, a segment for each of names that is one.
func (s *Store) addSegments(names []string) []*segment {
	for _, name := range names {
		if salt, kind, isSegment := parseSegmentName(name); isSegment {
			s.addSegment(&segment{salt: salt, kind: kind, name: name})
		}
	}
	return s.segments
}

// setUnreadable replaces g.unreadable, which no rewrite moves. The caller holds the mutex.
func (g *segment) setUnreadable(gaps extentSet) {
	g.unreadable, g.pinnedCount = gaps, g.pinnedCount+int64(len(gaps)-len(g.unreadable))
}

// hasUnsalvagedData reports whether g has restored entries, or lost data that no salvage has covered. The caller holds the mutex.
func (g *segment) hasUnsalvagedData() bool {
	return len(g.gaps.lost)+len(g.truncated.gaps.lost) > 0 && !g.salvage.isComplete || g.salvage.isRestored
}

// setCharge updates the quota account to the space that g now takes. The caller holds the mutex.
func (s *Store) setCharge(g *segment, chargedBytes int64) {
	s.account.Release(g.chargedBytes - chargedBytes)
	g.chargedBytes = chargedBytes
}
