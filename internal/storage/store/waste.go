package store

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// A segment may keep dead bytes that no hole can return, up to 1/wasteDivisor of its live bytes plus
// segment.EdgeBytes for the segment and for each pinned record. They count as overhead. Beyond that it is compacted.
const wasteDivisor = 32

// getMovableBytes returns the bytes that a compaction of g would copy. The caller holds the mutex, as for every function below.
func (c *Compactor) getMovableBytes(g *segment) int64 {
	if c.isPunchUnsupported {
		return g.getLiveBytes()
	}
	return g.smallBytes
}

// getExcessWaste returns the dead bytes of g that only a compaction can return, or 0 if they count as overhead.
func (c *Compactor) getExcessWaste(g *segment) int64 {
	if c.isPunchUnsupported && g.dead.holeBytes > 0 {
		return max(vfs.BlockSize, g.chargedBytes-(int64(g.dataEnd)-g.dead.bytes))
	}
	wasteBytes := g.dead.remainderBytes
	if wasteBytes <= (int64(g.dataEnd)-g.dead.bytes)/wasteDivisor+edgeBytes*(1+g.pinnedCount) && !g.hasUrgentWaste(c.getState(g).urgentWasteDivisor) {
		return 0
	}
	return wasteBytes
}

// canRewrite reports whether moving the intact records of g would free their space.
// Without holes, one entry that cannot be moved keeps the whole file.
func (c *Compactor) canRewrite(g *segment) bool {
	return !c.isPunchUnsupported || g.damagedCount == 0 && len(g.unreadable) == 0 && !g.hasUnsalvagedData()
}

func (c *Compactor) needsCompaction(g *segment) bool {
	return c.getState(g).drain == nil && c.canRewrite(g) && c.getExcessWaste(g) > 0 && c.getMovableBytes(g) > 0
}

func (c *Compactor) needsHoles(g *segment) bool {
	if c.getState(g).drain != nil {
		return len(c.getState(g).drain.holes) > 0
	}
	return g.state != stateInstalling && g.dead.holeBytes > g.punchedBytes && !c.isPunchUnsupported
}

func (c *Compactor) getUnreclaimedBytes(g *segment) int64 {
	switch {
	case c.getState(g).drain != nil:
		return extentSet(c.getState(g).drain.holes).getLength()
	case g.isDead():
		return g.chargedBytes
	case c.needsSalvage(g) && c.getState(g).salvageRetryAt == 0:
		return max(vfs.BlockSize, g.chargedBytes-g.getLiveBytes())
	case c.isPunchUnsupported && (g.hasUnsalvagedData() || len(g.unreadable) > 0 && c.recovery.areReadErrorsPermanent()): // That part keeps the whole file.
		return g.pendingDeadBytes
	case c.isPunchUnsupported:
		return g.pendingDeadBytes + c.getExcessWaste(g)
	case g.dead.isTailPending:
		return g.pendingDeadBytes + c.getExcessWaste(g) + g.dead.holeBytes - g.punchedBytes + vfs.BlockSize
	default:
		return g.pendingDeadBytes + c.getExcessWaste(g) + g.dead.holeBytes - g.punchedBytes
	}
}
