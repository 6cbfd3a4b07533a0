package store

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

type segmentState uint8

const (
	stateSealed     segmentState = iota
	stateAppending               // a lane writes to it
	stateInstalling              // a rewrite is about to give it its final name
)

// segment describes one file. Only this package modifies it. Catalog.Mutex protects state and every field after it,
// so the caller of a method holds that mutex unless the field is constant.
type segment struct {
	segmentFile

	state segmentState
	// seal, which is set in stateAppending, returns once the writer has sealed the segment.
	seal func()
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
	// isSalvaged reports that a salvage file has the lost gaps, and isRestored that they have intact entries again.
	isSalvaged, isRestored bool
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

	// pendingDeadBytes is the data under queued tombstones and uncommitted removals.
	pendingDeadBytes int64
	// dead is the data under durable tombstones and in torn or salvaged gaps. Writing it also takes tombstoneLog.mutex.
	dead deadSpace
	// punched is the part of dead.holes that has been deallocated. Only the reclaimer writes it.
	punched      extentSet
	punchedBytes int64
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

// drawSegment returns a segment with a new random name, for which the caller charges chargedBytes to the quota.
func (c *Catalog) drawSegment(kind segmentKind, chargedBytes int64) *segment {
	var random [8]byte
	c.runtime.FillRandom(random[:])
	drawn := salt(byteOrder.Uint64(random[:]))
	return &segment{segmentFile: segmentFile{salt: drawn, kind: kind, name: formatSegmentName(drawn, kind)}, chargedBytes: chargedBytes}
}

// addSegment gives added its id. The caller holds the mutex, as for every function below.
func (c *Catalog) addSegment(added *segment) {
	c.lastSegmentID++
	added.id = c.lastSegmentID
	c.segments = append(c.segments, added)
}

// getSegment returns nil for an unlinked segment, which has no copy that is indexed or awaits its tombstone.
func (c *Catalog) getSegment(id segmentID) *segment {
	index, isFound := slices.BinarySearchFunc(c.segments, id, func(g *segment, id segmentID) int { return cmp.Compare(g.id, id) })
	if !isFound {
		return nil
	}
	return c.segments[index]
}

// addSegments adds, and returns, a segment for each of names that is one.
func (c *Catalog) addSegments(names []string) []*segment {
	for _, name := range names {
		if salt, kind, isSegment := parseSegmentName(name); isSegment {
			c.addSegment(&segment{segmentFile: segmentFile{salt: salt, kind: kind, name: name}})
		}
	}
	return c.segments
}

// setUnreadable replaces g.unreadable, which no rewrite moves. The caller holds the mutex.
func (g *segment) setUnreadable(gaps extentSet) {
	g.unreadable, g.pinnedCount = gaps, g.pinnedCount+int64(len(gaps)-len(g.unreadable))
}

// hasUnsalvagedData reports whether g has restored entries, or lost data that no salvage has covered. The caller holds the mutex.
func (g *segment) hasUnsalvagedData() bool {
	return g.hasLostData() && !g.isSalvaged || g.isRestored
}

// setCharge updates the quota account to the space that g now takes. The caller holds the mutex.
func (c *Catalog) setCharge(g *segment, chargedBytes int64) {
	c.account.Release(g.chargedBytes - chargedBytes)
	g.chargedBytes = chargedBytes
}

// getFooterBytes returns the space that dropping the footer of g frees. The caller holds the mutex.
func (g *segment) getFooterBytes() int64 {
	footer := extentSet{}.append(extent{uint32(vfs.RoundUp(int64(g.dataEnd))), uint32(g.computeFileBytes())})
	return footer.subtract(g.punched).getLength()
}

// hasUrgentWaste reports whether a compaction of g frees a block, and 1/divisor of what it copies. It is false for a divisor of zero.
func (g *segment) hasUrgentWaste(divisor int64) bool {
	return divisor > 0 && g.dead.remainderBytes > max((int64(g.dataEnd)-g.dead.bytes)/divisor, vfs.BlockSize)+edgeBytes*g.pinnedCount
}

// getDeadShare returns the part of g that only a compaction can free.
func (g *segment) getDeadShare() float64 { return float64(g.dead.remainderBytes) / float64(g.dataEnd) }

// hasLostData reports whether g has a lost gap, before or after its dataEnd.
func (g *segment) hasLostData() bool { return len(g.gaps.lost)+len(g.truncated.gaps.lost) > 0 }

// isIntact reports whether every entry of g is verified, or has been removed.
func (g *segment) isIntact() bool {
	return g.damagedCount+g.unverifiedCount == 0 && len(g.unreadable) == 0 && !g.hasLostData()
}

// joinBounds returns the smallest range that contains the bounds of all segments.
func joinBounds(segments []*segment) record.Range {
	var union segment
	for _, current := range segments {
		union.includeKey(current.bounds.First)
		union.includeKey(current.bounds.Last)
	}
	return union.bounds
}
