package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// A footer only saves Open a scan, and its truncation needs no free space. It takes a third of what the removal of all its
// records costs, so footers pay for removals once the reserve is gone: to removals too sparse for a compaction, or to another program.

const (
	// minReserveBytes covers a step of a compaction, and a removal of minNarrowedCount records.
	minReserveBytes = minCompactionBytes + 48<<10
	// One request drops footers until it has freed footerDropBytes, or has added maxScanBytes to the scan of the next Open.
	// It also ends at half of all footers, so that a later one can succeed.
	footerDropBytes = 2 * minCompactionBytes
	maxScanBytes    = 256 << 20
	// The delay between requests doubles until a record is removed, because another program may be taking the freed space.
	minFooterDropDelay = time.Minute
	maxFooterDropDelay = 24 * time.Hour
)

// footerDropLimit is the rate limit of requestFooterDrops. The zero value allows a request.
type footerDropLimit struct {
	dueAt sched.Instant
	delay time.Duration
}

// replaceExhaustedReserve requests footer drops if the spare space is below minReserveBytes.
func (c *Compactor) replaceExhaustedReserve() {
	if c.account.MeasureSpare().TotalBytes < minReserveBytes {
		c.requestFooterDrops()
	}
}

// requestFooterDrops has the reclaimer drop the footers that cost the least scanning.
func (c *Compactor) requestFooterDrops() {
	now := c.runtime.Now()
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	if c.isPunchUnsupported || now < c.footerDrops.dueAt { // Without holes a truncation may free nothing, and the ballast is larger.
		return
	}
	delay := min(max(2*c.footerDrops.delay, minFooterDropDelay), maxFooterDropDelay)
	c.footerDrops = footerDropLimit{now.Add(delay), delay}
	shares := map[*segment]float64{}
	candidates := slices.DeleteFunc(slices.Clone(c.catalog.segments), func(g *segment) bool {
		shares[g] = float64(g.getFooterBytes()) / float64(max(g.dataEnd, 1))
		// Only its footer has the key of a damaged or unread entry.
		return !g.cataloged.isSealed || c.getState(g).drain != nil || g.isRestored || !g.isIntact() || shares[g] == 0
	})
	slices.SortStableFunc(candidates, func(a, b *segment) int { return cmp.Compare(shares[b], shares[a]) })
	var totalBytes, freedBytes, scanBytes int64
	for _, current := range candidates {
		totalBytes += current.getFooterBytes()
	}
	for _, current := range candidates {
		if freedBytes >= min(footerDropBytes, totalBytes/2) || scanBytes >= maxScanBytes {
			break
		}
		c.editState(current).isFooterDropDue = true
		freedBytes, scanBytes = freedBytes+current.getFooterBytes(), scanBytes+current.getLiveBytes()
	}
	c.signals.Reclaim.Notify()
}

// hasRequestedFooterDrops reports whether RequestFooterDrops has had an effect since the latest removal. It never blocks.
func (c *Compactor) hasRequestedFooterDrops() bool {
	c.catalog.mutex.RLock()
	defer c.catalog.mutex.RUnlock()
	return c.footerDrops.delay > 0
}

// dropFooters drops the requested footers. Only the reclaimer calls it.
func (c *Compactor) dropFooters() (err error) {
	c.catalog.mutex.RLock()
	due := slices.DeleteFunc(slices.Clone(c.catalog.segments), func(g *segment) bool { return !c.getState(g).isFooterDropDue })
	c.catalog.mutex.RUnlock()
	for _, target := range due {
		err = errors.Join(err, c.dropFooter(target))
		c.catalog.mutex.Lock()
		c.editState(target).isFooterDropDue = false
		c.catalog.mutex.Unlock()
	}
	return err
}

// dropFooter leaves the sealed segment target as a crash before its footer would, so it needs no fsync.
func (c *Compactor) dropFooter(target *segment) error {
	c.holeMutex.Lock()
	defer c.holeMutex.Unlock()
	if c.disk.isStopping() || c.recovery.checkLostData(target) != nil {
		return nil
	}
	size := vfs.RoundUp(int64(target.dataEnd))
	var info vfs.FileInfo
	err := c.files.useFile(&target.segmentFile, func(file vfs.File) (err error) {
		if err = c.disk.modify(func() error { return file.Truncate(size) }); err == nil {
			info, err = file.Stat()
		}
		return err
	})
	if err != nil {
		return err
	}
	c.catalog.recordFooterDrop(target, info)
	return nil
}
