package compaction

import (
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// A segment may keep dead bytes that no hole can return, up to 1/WasteDivisor of its live bytes plus
// segment.EdgeBytes for the segment and for each pinned record. They count as overhead. Beyond that it is compacted.
const WasteDivisor = 32

// getMovableBytes returns the bytes that a compaction of g would copy. The caller holds the mutex, as for every function below.
func (c *Compactor) getMovableBytes(g *catalog.Segment) int64 {
	if c.isPunchUnsupported {
		return g.GetLiveBytes()
	}
	return g.GetSmallBytes()
}

// getExcessWaste returns the dead bytes of g that only a compaction can return, or 0 if they count as overhead.
func (c *Compactor) getExcessWaste(g *catalog.Segment) int64 {
	if c.isPunchUnsupported && g.GetDead().HoleBytes > 0 {
		return max(vfs.BlockSize, g.GetChargedBytes()-(int64(g.GetDataEnd())-g.GetDead().Bytes))
	}
	wasteBytes := g.GetDead().RemainderBytes
	if wasteBytes <= (int64(g.GetDataEnd())-g.GetDead().Bytes)/WasteDivisor+segment.EdgeBytes*(1+g.GetPinnedCount()) && !g.HasUrgentWaste(getState(g).urgentWasteDivisor) {
		return 0
	}
	return wasteBytes
}

// canRewrite reports whether moving the intact records of g would free their space.
// Without holes, one entry that cannot be moved keeps the whole file.
func (c *Compactor) canRewrite(g *catalog.Segment) bool {
	return !c.isPunchUnsupported || g.GetDamagedCount() == 0 && len(g.GetUnreadable()) == 0 && !g.HasUnsalvagedData()
}

func (c *Compactor) needsCompaction(g *catalog.Segment) bool {
	return getState(g).drain == nil && c.canRewrite(g) && c.getExcessWaste(g) > 0 && c.getMovableBytes(g) > 0
}

func (c *Compactor) needsHoles(g *catalog.Segment) bool {
	if getState(g).drain != nil {
		return len(getState(g).drain.holes) > 0
	}
	return g.GetState() != catalog.StateInstalling && g.GetDead().HoleBytes > g.GetPunchedBytes() && !c.isPunchUnsupported
}

func (c *Compactor) getUnreclaimedBytes(g *catalog.Segment) int64 {
	switch {
	case getState(g).drain != nil:
		return segment.ExtentSet(getState(g).drain.holes).GetLength()
	case g.IsDead():
		return g.GetChargedBytes()
	case c.needsSalvage(g) && getState(g).salvageRetryAt == 0:
		return max(vfs.BlockSize, g.GetChargedBytes()-g.GetLiveBytes())
	case c.isPunchUnsupported && (g.HasUnsalvagedData() || len(g.GetUnreadable()) > 0 && c.recovery.AreReadErrorsPermanent()): // That part keeps the whole file.
		return g.GetPendingDeadBytes()
	case c.isPunchUnsupported:
		return g.GetPendingDeadBytes() + c.getExcessWaste(g)
	case g.GetDead().IsTailPending:
		return g.GetPendingDeadBytes() + c.getExcessWaste(g) + g.GetDead().HoleBytes - g.GetPunchedBytes() + vfs.BlockSize
	default:
		return g.GetPendingDeadBytes() + c.getExcessWaste(g) + g.GetDead().HoleBytes - g.GetPunchedBytes()
	}
}
