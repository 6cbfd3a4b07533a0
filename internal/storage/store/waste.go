package store

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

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
