package catalog

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// A segment is appended to or installed, is sealed, loses blocks to holes, and is unlinked.
// The functions of this file record each of those steps after its I/O.

// AddOpenSegment charges and adds created, a result of DrawSegment whose file exists. seal makes its writer seal it.
func (c *Catalog) AddOpenSegment(created *Segment, seal func()) {
	created.state, created.seal = StateAppending, seal
	c.account.Release(-created.chargedBytes)
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	c.addSegment(created)
}

// Extend records durable entries up to dataEnd, for which the writer has reserved storedBytes. The caller holds the mutex.
func (g *Segment) Extend(dataEnd uint32, storedBytes int64) {
	g.dataEnd, g.chargedBytes = dataEnd, g.chargedBytes+storedBytes
}

// RecordSeal records that the writer of sealed has closed the file. Without hasFooter the segment keeps its charge.
func (c *Catalog) RecordSeal(sealed *Segment, footerSpans []segment.Extent, stamp vfs.Stamp, hasFooter bool) {
	c.Mutex.Lock()
	sealed.state, sealed.seal, sealed.footerSpans, sealed.stamp = StateSealed, nil, footerSpans, stamp
	if hasFooter {
		c.setCharge(sealed, sealed.ComputeFileBytes()-sealed.punchedBytes)
	}
	c.Mutex.Unlock()
	c.signals.NotifyCompactor()
}

// RefreshDeadSpace recomputes the dead space of segments, whose last block may have become free with their seal.
func (c *Catalog) RefreshDeadSpace(segments []*Segment) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	for _, current := range segments {
		c.addDeadExtents(current, nil)
	}
}

// RecordHoles records new holes of holeBytes, after which target has the holes punched and the file info.
// wasSealed is the state of target before those holes. The caller holds the mutex.
func (c *Catalog) RecordHoles(target *Segment, punched segment.ExtentSet, holeBytes int64, wasSealed bool, info vfs.FileInfo) {
	if wasSealed {
		c.setCharge(target, info.AllocatedBytes)
	} else {
		c.setCharge(target, target.chargedBytes-holeBytes)
	}
	target.stamp, target.punched, target.punchedBytes = info.ComputeStamp(), punched, target.punchedBytes+holeBytes
}

// RecordTruncation records that the dead tail of target has been cut off at size.
func (c *Catalog) RecordTruncation(target *Segment, size int64) {
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	c.setCharge(target, min(target.chargedBytes, size))
}

// RecordFooterDrop records that the file of target, which now has info, ends with its last block of data.
func (c *Catalog) RecordFooterDrop(target *Segment, info vfs.FileInfo) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	dead := segment.ComputeDeadSpace(target.dead.Extents, target.dataEnd, nil, false)
	punched := target.punched.Intersect(segment.ExtentSet{{Start: 0, End: uint32(vfs.RoundUp(int64(target.dataEnd)))}})
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	target.footerSpans, target.dead, target.stamp = nil, dead, info.ComputeStamp()
	target.punched, target.punchedBytes = punched, punched.GetLength()
	c.setCharge(target, info.AllocatedBytes)
}

// RemoveSegment drops an unlinked segment, and releases its charge. The caller holds the mutex.
func (c *Catalog) RemoveSegment(unlinked *Segment) {
	c.segments = slices.DeleteFunc(c.segments, func(current *Segment) bool { return current == unlinked })
	c.setCharge(unlinked, 0)
}
