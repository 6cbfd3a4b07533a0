package catalog

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// A footer outlasts its entries, so it lists intact records only together with the log of its own time. A copy of a store can
// combine files of different times. The log therefore has the stamp of each sealed segment as the store left it.
//
// Invariant: a stamp is logged only while the log explains every entry that the segment's footer lists and its file lacks.

func appendStamp(buffer []byte, owner segment.Salt, stamp vfs.Stamp) []byte {
	if stamp == 0 {
		return buffer
	}
	return appendLogRecord(buffer, logStamp, owner, uint32(stamp>>32), uint32(stamp))
}

// stampUpdate is the next logged stamp of a segment.
type stampUpdate struct {
	owner *Segment
	stamp vfs.Stamp
}

// listStampUpdates returns the stamps that may be logged, and are not yet. The caller holds the mutex.
func (c *Catalog) listStampUpdates() (updates []stampUpdate) {
	if !c.areStampsChecked || c.isLossPending {
		return nil
	}
	for _, g := range c.segments {
		isExplained := g.unverifiedCount+g.damagedCount+g.pendingDeadBytes == 0 && len(g.unreadable)+len(g.unloggedGaps) == 0
		if g.state == StateSealed && g.stamp != g.loggedStamp && isExplained {
			updates = append(updates, stampUpdate{g, g.stamp})
		}
	}
	return updates
}

// FlushStamps logs the stamps that would otherwise wait for another write of the log. A failure only costs a verification.
func (c *Catalog) FlushStamps() {
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.Mutex.RLock()
	updates := c.listStampUpdates()
	c.Mutex.RUnlock()
	if len(updates) > 0 && c.writeLogRecords(appendStampUpdates(nil, updates)) == nil {
		c.setLoggedStamps(updates)
	}
}

func appendStampUpdates(buffer []byte, updates []stampUpdate) []byte {
	for _, update := range updates {
		buffer = appendStamp(buffer, update.owner.Salt, update.stamp)
	}
	return buffer
}

// setLoggedStamps follows the fsync of updates. The caller holds the log's mutex.
func (c *Catalog) setLoggedStamps(updates []stampUpdate) {
	c.UpdateInBatches(len(updates), func(index int) { updates[index].owner.loggedStamp = updates[index].stamp })
}

// FlagChangedSegments flags as unverified the copies in each segment whose stamp is not the logged one, and reports whether there is such a segment.
// A store from before stampedVersion has no stamps, and is trusted unless it shows a loss.
func (c *Catalog) FlagChangedSegments(version int) bool {
	isChanged := func(g *Segment) bool { return g.stamp != g.loggedStamp && !g.isScanned }
	c.Mutex.Lock()
	defer c.Mutex.Unlock()
	c.areStampsChecked = true
	if version < stampedVersion && len(c.losses) == 0 || !slices.ContainsFunc(c.segments, isChanged) {
		return false
	}
	c.index.VisitRange(record.FullRange, func(entry *segment.Entry) bool {
		if owner := c.GetSegment(entry.Segment); isChanged(owner) {
			entry.SetUnverified(true)
			owner.unverifiedCount++
		}
		return true
	})
	return true
}
