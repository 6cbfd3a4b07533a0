package store

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// A segment is appended to or installed, is sealed, loses blocks to holes, and is unlinked.
// The functions of this file record each of those steps after its I/O.

// addOpenSegment charges and adds created, a result of DrawSegment whose file exists. seal makes its writer seal it.
func (c *Catalog) addOpenSegment(created *segment, seal func()) {
	created.state, created.seal = stateAppending, seal
	c.account.Release(-created.chargedBytes)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addSegment(created)
}

// extend records durable entries up to dataEnd, for which the writer has reserved storedBytes. The caller holds the mutex.
func (g *segment) extend(dataEnd uint32, storedBytes int64) {
	g.dataEnd, g.chargedBytes = dataEnd, g.chargedBytes+storedBytes
}

// recordSeal records that the writer of sealed has closed the file. Without hasFooter the segment keeps its charge.
func (c *Catalog) recordSeal(sealed *segment, footerSpans []extent, stamp vfs.Stamp, hasFooter bool) {
	c.mutex.Lock()
	sealed.state, sealed.seal, sealed.footerSpans, sealed.stamp = stateSealed, nil, footerSpans, stamp
	if hasFooter {
		c.setCharge(sealed, sealed.computeFileBytes()-sealed.punchedBytes)
	}
	c.mutex.Unlock()
	c.signals.notifyCompactor()
}

// refreshDeadSpace recomputes the dead space of segments, whose last block may have become free with their seal.
func (c *Catalog) refreshDeadSpace(segments []*segment) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	for _, current := range segments {
		c.addDeadExtents(current, nil)
	}
}

// recordHoles records new holes of holeBytes, after which target has the holes punched and the file info.
// wasSealed is the state of target before those holes. The caller holds the mutex.
func (c *Catalog) recordHoles(target *segment, punched extentSet, holeBytes int64, wasSealed bool, info vfs.FileInfo) {
	if wasSealed {
		c.setCharge(target, info.AllocatedBytes)
	} else {
		c.setCharge(target, target.chargedBytes-holeBytes)
	}
	target.stamp, target.punched, target.punchedBytes = info.ComputeStamp(), punched, target.punchedBytes+holeBytes
}

// recordTruncation records that the dead tail of target has been cut off at size.
func (c *Catalog) recordTruncation(target *segment, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setCharge(target, min(target.chargedBytes, size))
}

// recordFooterDrop records that the file of target, which now has info, ends with its last block of data.
func (c *Catalog) recordFooterDrop(target *segment, info vfs.FileInfo) {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	dead := computeDeadSpace(target.dead.extents, target.dataEnd, nil, false)
	punched := target.punched.intersect(extentSet{{0, uint32(vfs.RoundUp(int64(target.dataEnd)))}})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.footerSpans, target.dead, target.stamp = nil, dead, info.ComputeStamp()
	target.punched, target.punchedBytes = punched, punched.getLength()
	c.setCharge(target, info.AllocatedBytes)
}

// removeSegment drops an unlinked segment, and releases its charge. The caller holds the mutex.
func (c *Catalog) removeSegment(unlinked *segment) {
	c.segments = slices.DeleteFunc(c.segments, func(current *segment) bool { return current == unlinked })
	c.setCharge(unlinked, 0)
}
