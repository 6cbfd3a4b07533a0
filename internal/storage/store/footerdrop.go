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

// getFooterBytes returns the space that dropping the footer of g frees. The caller holds the mutex.
func (g *segment) getFooterBytes() int64 {
	footer := extentSet{}.append(extent{uint32(vfs.RoundUp(int64(g.dataEnd))), uint32(g.computeFileBytes())})
	return footer.subtract(g.punched).getLength()
}

// replaceExhaustedReserve requests footer drops if the spare space is below minReserveBytes.
func (s *Store) replaceExhaustedReserve() {
	if s.account.MeasureSpare().TotalBytes < minReserveBytes {
		s.requestFooterDrops()
	}
}

// requestFooterDrops has the reclaimer drop the footers that cost the least scanning.
func (s *Store) requestFooterDrops() {
	now := s.runtime.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isPunchUnsupported || now < s.footerDrops.dueAt { // Without holes a truncation may free nothing, and the ballast is larger.
		return
	}
	delay := min(max(2*s.footerDrops.delay, minFooterDropDelay), maxFooterDropDelay)
	s.footerDrops = footerDropLimit{now.Add(delay), delay}
	shares := map[*segment]float64{}
	candidates := slices.DeleteFunc(slices.Clone(s.segments), func(g *segment) bool {
		shares[g] = float64(g.getFooterBytes()) / float64(max(g.dataEnd, 1))
		// Only its footer has the key of a damaged or unread entry.
		isIntact := g.damagedCount+g.unverifiedCount == 0 && len(g.unreadable)+len(g.gaps.lost)+len(g.truncated.gaps.lost) == 0
		return !g.cataloged.isSealed || g.drain != nil || g.salvage.isRestored || !isIntact || shares[g] == 0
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
		current.isFooterDropDue = true
		freedBytes, scanBytes = freedBytes+current.getFooterBytes(), scanBytes+current.getLiveBytes()
	}
	s.reclaimSignal.Notify()
}

// dropFooters drops the requested footers. Only the reclaimer calls it.
func (s *Store) dropFooters() (err error) {
	s.mutex.RLock()
	due := slices.DeleteFunc(slices.Clone(s.segments), func(g *segment) bool { return !g.isFooterDropDue })
	s.mutex.RUnlock()
	for _, target := range due {
		err = errors.Join(err, s.dropFooter(target))
		s.mutex.Lock()
		target.isFooterDropDue = false
		s.mutex.Unlock()
	}
	return err
}

// dropFooter leaves the sealed segment target as a crash before its footer would, so it needs no fsync.
func (s *Store) dropFooter(target *segment) error {
	s.holeMutex.Lock()
	defer s.holeMutex.Unlock()
	if s.isStopping.Load() || s.checkLostData(target) != nil {
		return nil
	}
	size := vfs.RoundUp(int64(target.dataEnd))
	var info vfs.FileInfo
	err := s.files.useFile(target, func(file vfs.File) (err error) {
		if err = s.disk.modify(func() error { return file.Truncate(size) }); err == nil {
			info, err = file.Stat()
		}
		return err
	})
	if err != nil {
		return err
	}
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	dead := computeDeadSpace(target.dead.extents, target.dataEnd, nil, false)
	punched := target.punched.intersect(extentSet{{0, uint32(size)}})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.footerSpans, target.dead, target.stamp = nil, dead, info.ComputeStamp()
	target.punched, target.punchedBytes = punched, punched.getLength()
	s.setCharge(target, info.AllocatedBytes)
	return nil
}
