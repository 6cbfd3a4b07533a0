package compaction

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
)

// A footer only saves Open a scan, and its truncation needs no free space. It takes a third of what the removal of all its
// records costs, so footers pay for removals once the reserve is gone: to removals too sparse for a compaction, or to another program.

const (
	// minReserveBytes covers a step of a compaction, and a removal of minNarrowedCount records.
	minReserveBytes = MinCompactionBytes + 48<<10
	// One request drops footers until it has freed footerDropBytes, or has added maxScanBytes to the scan of the next Open.
	// It also ends at half of all footers, so that a later one can succeed.
	footerDropBytes = 2 * MinCompactionBytes
	maxScanBytes    = 256 << 20
	// The delay between requests doubles until a record is removed, because another program may be taking the freed space.
	MinFooterDropDelay = time.Minute
	maxFooterDropDelay = 24 * time.Hour
)

// footerDropLimit is the rate limit of RequestFooterDrops. The zero value allows a request.
type footerDropLimit struct {
	dueAt sched.Instant
	delay time.Duration
}

// replaceExhaustedReserve requests footer drops if the spare space is below minReserveBytes.
func (c *Compactor) replaceExhaustedReserve() {
	if c.account.MeasureSpare().TotalBytes < minReserveBytes {
		c.RequestFooterDrops()
	}
}

// RequestFooterDrops has the reclaimer drop the footers that cost the least scanning.
func (c *Compactor) RequestFooterDrops() {
	now := c.runtime.Now()
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	if c.isPunchUnsupported || now < c.footerDrops.dueAt { // Without holes a truncation may free nothing, and the ballast is larger.
		return
	}
	delay := min(max(2*c.footerDrops.delay, MinFooterDropDelay), maxFooterDropDelay)
	c.footerDrops = footerDropLimit{now.Add(delay), delay}
	shares := map[*catalog.Segment]float64{}
	candidates := slices.DeleteFunc(slices.Clone(c.catalog.GetSegments()), func(g *catalog.Segment) bool {
		shares[g] = float64(g.GetFooterBytes()) / float64(max(g.GetDataEnd(), 1))
		// Only its footer has the key of a damaged or unread entry.
		return !g.GetCataloged().IsSealed || getState(g).drain != nil || g.IsRestored() || !g.IsIntact() || shares[g] == 0
	})
	slices.SortStableFunc(candidates, func(a, b *catalog.Segment) int { return cmp.Compare(shares[b], shares[a]) })
	var totalBytes, freedBytes, scanBytes int64
	for _, current := range candidates {
		totalBytes += current.GetFooterBytes()
	}
	for _, current := range candidates {
		if freedBytes >= min(footerDropBytes, totalBytes/2) || scanBytes >= maxScanBytes {
			break
		}
		editState(current).isFooterDropDue = true
		freedBytes, scanBytes = freedBytes+current.GetFooterBytes(), scanBytes+current.GetLiveBytes()
	}
	c.signals.Reclaim.Notify()
}

// HasRequestedFooterDrops reports whether RequestFooterDrops has had an effect since the latest removal. It never blocks.
func (c *Compactor) HasRequestedFooterDrops() bool {
	c.catalog.Mutex.RLock()
	defer c.catalog.Mutex.RUnlock()
	return c.footerDrops.delay > 0
}

// dropFooters drops the requested footers. Only the reclaimer calls it.
func (c *Compactor) dropFooters() (err error) {
	c.catalog.Mutex.RLock()
	due := slices.DeleteFunc(slices.Clone(c.catalog.GetSegments()), func(g *catalog.Segment) bool { return !getState(g).isFooterDropDue })
	c.catalog.Mutex.RUnlock()
	for _, target := range due {
		err = errors.Join(err, c.DropFooter(target))
		c.catalog.Mutex.Lock()
		editState(target).isFooterDropDue = false
		c.catalog.Mutex.Unlock()
	}
	return err
}

// DropFooter leaves the sealed segment target as a crash before its footer would, so it needs no fsync.
func (c *Compactor) DropFooter(target *catalog.Segment) error {
	c.holeMutex.Lock()
	defer c.holeMutex.Unlock()
	if c.disk.IsStopping() || c.recovery.CheckLostData(target) != nil {
		return nil
	}
	size := vfs.RoundUp(int64(target.GetDataEnd()))
	var info vfs.FileInfo
	err := c.files.UseFile(&target.File, func(file vfs.File) (err error) {
		if err = c.disk.Modify(func() error { return file.Truncate(size) }); err == nil {
			info, err = file.Stat()
		}
		return err
	})
	if err != nil {
		return err
	}
	c.catalog.RecordFooterDrop(target, info)
	return nil
}
