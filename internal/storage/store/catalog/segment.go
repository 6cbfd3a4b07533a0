package catalog

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// State tells whether a segment is still being written.
type State uint8

const (
	StateSealed     State = iota
	StateAppending        // a lane writes to it
	StateInstalling       // a rewrite is about to give it its final name
)

// Segment describes one file. Only this package modifies its unexported fields. Catalog.Mutex protects state and every field after it,
// so the caller of a method holds that mutex unless the field is constant.
type Segment struct {
	segment.File
	// CompactorState belongs to package compaction, whose type for it is private. A map there would slow every pass over the segments.
	CompactorState any

	state State
	// seal, which is set in StateAppending, returns once the writer has sealed the segment.
	seal func()
	// dataEnd is the end of the durable entries.
	dataEnd uint32
	// footerSpans holds, for each footer block, the data that the block lists.
	footerSpans []segment.Extent
	// chargedBytes is the segment's share of the quota account.
	chargedBytes int64

	// cataloged is the durable catalog entry. unloggedGaps is the gaps beyond it, which need log records before the entry advances.
	cataloged    Entry
	unloggedGaps segment.ExtentSet
	gaps         GapSet
	// isSalvaged reports that a salvage file has the lost gaps, and isRestored that they have intact entries again.
	isSalvaged, isRestored bool
	// truncated is what the log states about the data after dataEnd. Writing it also takes tombstoneLog.mutex.
	truncated TruncatedTail
	// hasKnownLoss reports that the file or its catalog entry is damaged, so that no gap can be taken for a torn write.
	hasKnownLoss bool
	// unreadable is the data that is neither indexed nor dead, because no read of it has succeeded yet.
	unreadable segment.ExtentSet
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
	dead segment.DeadSpace
	// punched is the part of dead.Holes that has been deallocated. Only the reclaimer writes it.
	punched      segment.ExtentSet
	punchedBytes int64
}

func (g *Segment) includeKey(key record.Key) {
	if !g.hasBounds || key.Compare(g.bounds.First) < 0 {
		g.bounds.First = key
	}
	if !g.hasBounds || key.Compare(g.bounds.Last) > 0 {
		g.bounds.Last = key
	}
	g.hasBounds = true
}

func (g *Segment) GetLiveBytes() int64 { return g.smallBytes + g.largeBytes }

// ComputeFileBytes returns the size of the sealed file.
func (g *Segment) ComputeFileBytes() int64 {
	return vfs.RoundUp(int64(g.dataEnd)) + int64(len(g.footerSpans))*vfs.BlockSize
}

// IsDead reports whether the segment holds nothing live and is not waiting for its first entry.
func (g *Segment) IsDead() bool {
	return g.dead.Bytes == int64(g.dataEnd) && !g.HasUnsalvagedData() && (g.state == StateSealed || g.state == StateAppending && g.dataEnd > 0)
}

// DrawSegment returns a segment with a new random name, for which the caller charges chargedBytes to the quota.
func (c *Catalog) DrawSegment(kind segment.Kind, chargedBytes int64) *Segment {
	var random [8]byte
	c.runtime.FillRandom(random[:])
	drawn := segment.Salt(byteOrder.Uint64(random[:]))
	return &Segment{File: segment.File{Salt: drawn, Kind: kind, Name: segment.FormatName(drawn, kind)}, chargedBytes: chargedBytes}
}

// addSegment gives added its id. The caller holds the mutex, as for every function below.
func (c *Catalog) addSegment(added *Segment) {
	c.lastSegmentID++
	added.ID = c.lastSegmentID
	c.segments = append(c.segments, added)
}

// GetSegments returns the segments in ascending order of ID. The caller must not modify the slice.
func (c *Catalog) GetSegments() []*Segment { return c.segments }

// GetSegment returns nil for an unlinked segment, which has no copy that is indexed or awaits its tombstone.
func (c *Catalog) GetSegment(id segment.ID) *Segment {
	index, isFound := slices.BinarySearchFunc(c.segments, id, func(g *Segment, id segment.ID) int { return cmp.Compare(g.ID, id) })
	if !isFound {
		return nil
	}
	return c.segments[index]
}

// AddSegments adds, and returns, a segment for each of names that is one.
func (c *Catalog) AddSegments(names []string) []*Segment {
	for _, name := range names {
		if salt, kind, isSegment := segment.ParseName(name); isSegment {
			c.addSegment(&Segment{File: segment.File{Salt: salt, Kind: kind, Name: name}})
		}
	}
	return c.segments
}

// setUnreadable replaces g.unreadable, which no rewrite moves. The caller holds the mutex.
func (g *Segment) setUnreadable(gaps segment.ExtentSet) {
	g.unreadable, g.pinnedCount = gaps, g.pinnedCount+int64(len(gaps)-len(g.unreadable))
}

// HasUnsalvagedData reports whether g has restored entries, or lost data that no salvage has covered. The caller holds the mutex.
func (g *Segment) HasUnsalvagedData() bool {
	return g.hasLostData() && !g.isSalvaged || g.isRestored
}

// setCharge updates the quota account to the space that g now takes. The caller holds the mutex.
func (c *Catalog) setCharge(g *Segment, chargedBytes int64) {
	c.account.Release(g.chargedBytes - chargedBytes)
	g.chargedBytes = chargedBytes
}

// GetFooterBytes returns the space that dropping the footer of g frees. The caller holds the mutex.
func (g *Segment) GetFooterBytes() int64 {
	footer := segment.ExtentSet{}.Append(segment.Extent{Start: uint32(vfs.RoundUp(int64(g.dataEnd))), End: uint32(g.ComputeFileBytes())})
	return footer.Subtract(g.punched).GetLength()
}

// HasUrgentWaste reports whether a compaction of g frees a block, and 1/divisor of what it copies. It is false for a divisor of zero.
func (g *Segment) HasUrgentWaste(divisor int64) bool {
	return divisor > 0 && g.dead.RemainderBytes > max((int64(g.dataEnd)-g.dead.Bytes)/divisor, vfs.BlockSize)+segment.EdgeBytes*g.pinnedCount
}

// GetDeadShare returns the part of g that only a compaction can free.
func (g *Segment) GetDeadShare() float64 { return float64(g.dead.RemainderBytes) / float64(g.dataEnd) }

// hasLostData reports whether g has a lost gap, before or after its dataEnd.
func (g *Segment) hasLostData() bool { return len(g.gaps.Lost)+len(g.truncated.Gaps.Lost) > 0 }

// IsIntact reports whether every entry of g is verified, or has been removed.
func (g *Segment) IsIntact() bool {
	return g.damagedCount+g.unverifiedCount == 0 && len(g.unreadable) == 0 && !g.hasLostData()
}

// JoinBounds returns the smallest range that contains the bounds of all segments.
func JoinBounds(segments []*Segment) record.Range {
	var union Segment
	for _, current := range segments {
		union.includeKey(current.bounds.First)
		union.includeKey(current.bounds.Last)
	}
	return union.bounds
}
