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

// segmentID identifies a segment in memory. It is never reused within a process.
type segmentID uint32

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

// deadSpace is a segment's dead extents with the values derived from them. It is immutable.
type deadSpace struct {
	extents extentSet
	bytes   int64
	// holes is the blocks, of data and of the footer, that hold nothing live.
	holes     extentSet
	holeBytes int64
	// remainderBytes is the dead data that shares a block with something else.
	remainderBytes int64
	// isTailPending reports that the last, partial block of data held nothing live, but could still be appended to.
	isTailPending bool
}

func computeDeadSpace(extents extentSet, dataEnd uint32, footerSpans []extent, isAppending bool) deadSpace {
	dead := deadSpace{extents: extents, bytes: extents.getLength()}
	for _, current := range extents {
		dead.holes = dead.holes.append(current.getWholeBlocks())
	}
	dead.remainderBytes = dead.bytes - dead.holes.getLength()
	offset := uint32(vfs.RoundUp(int64(dataEnd)))
	if tail := (extent{uint32(vfs.RoundDown(int64(dataEnd))), dataEnd}); tail.getLength() > 0 && extents.covers(tail) {
		if dead.isTailPending = isAppending; !isAppending {
			dead.holes, dead.remainderBytes = dead.holes.append(extent{tail.start, offset}), dead.remainderBytes-tail.getLength()
		}
	}
	for _, span := range footerSpans[:max(0, len(footerSpans)-1)] { // The last block locates the footer, so it stays.
		if span.getLength() == 0 || extents.covers(span) {
			dead.holes = dead.holes.append(extent{offset, offset + vfs.BlockSize})
		}
		offset += vfs.BlockSize
	}
	dead.holeBytes = dead.holes.getLength()
	return dead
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

// getMovableBytes returns the bytes that a compaction of g would copy.
func (s *Store) getMovableBytes(g *segment) int64 {
	if s.isPunchUnsupported {
		return g.getLiveBytes()
	}
	return g.smallBytes
}

// getExcessWaste returns the dead bytes of g that only a compaction can return, or 0 if they count as overhead.
func (s *Store) getExcessWaste(g *segment) int64 {
	if s.isPunchUnsupported && g.dead.holeBytes > 0 {
		return max(vfs.BlockSize, g.chargedBytes-(int64(g.dataEnd)-g.dead.bytes))
	}
	wasteBytes := g.dead.remainderBytes
	if wasteBytes <= (int64(g.dataEnd)-g.dead.bytes)/wasteDivisor+edgeBytes*(1+g.pinnedCount) && !g.hasUrgentWaste(g.urgentWasteDivisor) {
		return 0
	}
	return wasteBytes
}

// hasUrgentWaste reports whether a compaction of g frees a block, and 1/divisor of what it copies. It is false for a divisor of zero.
func (g *segment) hasUrgentWaste(divisor int64) bool {
	return divisor > 0 && g.dead.remainderBytes > max((int64(g.dataEnd)-g.dead.bytes)/divisor, vfs.BlockSize)+edgeBytes*g.pinnedCount
}

// getDeadShare returns the part of g that only a compaction can free.
func (g *segment) getDeadShare() float64 { return float64(g.dead.remainderBytes) / float64(g.dataEnd) }

// canRewrite reports whether moving the intact records of g would free their space.
// Without holes, one entry that cannot be moved keeps the whole file.
func (s *Store) canRewrite(g *segment) bool {
	return !s.isPunchUnsupported || g.damagedCount == 0 && len(g.unreadable) == 0 && !g.hasUnsalvagedData()
}

func (s *Store) needsCompaction(g *segment) bool {
	return g.drain == nil && s.canRewrite(g) && s.getExcessWaste(g) > 0 && s.getMovableBytes(g) > 0
}

func (s *Store) needsHoles(g *segment) bool {
	if g.drain != nil {
		return len(g.drain.holes) > 0
	}
	return g.state != stateInstalling && g.dead.holeBytes > g.punchedBytes && !s.isPunchUnsupported
}

func (s *Store) getUnreclaimedBytes(g *segment) int64 {
	switch {
	case g.drain != nil:
		return extentSet(g.drain.holes).getLength()
	case g.isDead():
		return g.chargedBytes
	case s.needsSalvage(g) && g.salvage.retryAt == 0:
		return max(vfs.BlockSize, g.chargedBytes-g.getLiveBytes())
	case s.isPunchUnsupported && (g.hasUnsalvagedData() || len(g.unreadable) > 0 && s.areReadErrorsPermanent.Load()): // That part keeps the whole file.
		return g.pendingDeadBytes
	case s.isPunchUnsupported:
		return g.pendingDeadBytes + s.getExcessWaste(g)
	case g.dead.isTailPending:
		return g.pendingDeadBytes + s.getExcessWaste(g) + g.dead.holeBytes - g.punchedBytes + vfs.BlockSize
	default:
		return g.pendingDeadBytes + s.getExcessWaste(g) + g.dead.holeBytes - g.punchedBytes
	}
}
