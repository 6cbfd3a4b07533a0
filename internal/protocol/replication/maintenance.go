package replication

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	maintenanceInterval = time.Second
	// maxIdleMaintenanceDelay is added to maintenanceInterval while there is no hint to send and no catch-up.
	maxIdleMaintenanceDelay    = 4 * time.Second
	concurrentReplacementCount = 12
	maxDamagedPerRound         = 1 << 16
	// One batch per scrubInterval covers 2 TB in 30 days.
	scrubBatchBytes = 4 << 20
	scrubBatchCount = scrubBatchBytes >> 10
	scrubInterval   = 5 * time.Second
	// A smaller store spreads its batches over minScrubPassTime, with at most maxScrubDelay between two. Both scale with the hour.
	minScrubPassTime = 6 * time.Hour
	maxScrubDelay    = 20 * time.Minute
	// A store that would still finish early has smaller batches, down to minScrubBatchBytes.
	minScrubBatchBytes = 1 << 20
)

// runMaintenance sends repair hints, replaces damaged records and watches the progress of a catch-up.
func (s *Service) runMaintenance() {
	var catchUp catchUpProgress
	var isReplacing atomic.Bool
	var refused record.RangeSet
	hintedAt := s.Runtime.Now()
	for {
		sleptAt, timeout := s.Runtime.Now(), maintenanceInterval
		if !s.Membership.GetStanding().Ledger.IsCatchingUp() && !isReplacing.Load() {
			timeout += min(maxIdleMaintenanceDelay, s.Network.DepartureTimeout()/5)
		}
		if s.missedWriteSignal.Wait(timeout) {
			sched.Sleep(s.Runtime, maintenanceInterval) // One hint covers the writes that are missed meanwhile.
			timeout += maintenanceInterval
		}
		if s.Runtime.Now().Sub(sleptAt) > timeout+maintenanceInterval {
			s.comparisons.pauseSignal.Notify() // The process was paused, so it has missed writes.
		}
		// During an overload most writes are missed, and the comparisons that a hint requests wait for its end too.
		if now := s.Runtime.Now(); !s.Client.IsOverloaded() || now.Sub(hintedAt) >= maxPostponement {
			s.sendRepairHints()
			hintedAt = now
		}
		refused = s.compareRefusedWrites(refused)
		s.checkCatchUp(&catchUp)
		if isReplacing.Load() {
			continue
		}
		if due := s.replacements.listDue(s.Store.ListDamaged(maxDamagedPerRound), s.Runtime.Now()); len(due) > 0 {
			isReplacing.Store(true)
			s.Runtime.Go(func() {
				s.replaceDamaged(due)
				isReplacing.Store(false)
			})
		}
	}
}

// catchUpProgress is the time for which an active node has been fetching without finishing its catch-up.
type catchUpProgress struct {
	fetchingTime time.Duration
	fetchedBytes int64
	isPolling    atomic.Bool
}

// checkCatchUp tries to step back to joining if the node lacks more than it can fetch within the departure timeout,
// so that its groups get a seventh voter in the meantime. Small differences do not count: if those take that long, the network is overloaded,
// and a step back would only add a copy of the node's range to its load.
func (s *Service) checkCatchUp(progress *catchUpProgress) {
	standing, fetchedBytes := s.Membership.GetStanding(), s.bulkFetchedBytes.Load()
	if !standing.Ledger.IsCatchingUp() || standing.Self.GetState() != identity.StateActive {
		progress.fetchingTime = 0
	} else if fetchedBytes > progress.fetchedBytes {
		progress.fetchingTime += maintenanceInterval
	}
	progress.fetchedBytes = fetchedBytes
	if progress.fetchingTime > s.Network.DepartureTimeout() && standing.Ring.HasFullGroups(standing.Self.Position()) && !progress.isPolling.Swap(true) {
		progress.fetchingTime = s.Network.DepartureTimeout() / 2 // The next attempt follows after the other half.
		s.Runtime.Go(func() {
			s.tryStepBack(standing.View)
			progress.isPolling.Store(false)
		})
	}
}

// runScrub reads every record in turn, so that the store notices damage. A random start makes restarts harmless.
func (s *Service) runScrub() {
	var start record.Key
	if responsibility := s.Membership.GetStanding().Responsibility; len(responsibility) > 0 {
		start = responsibility[sched.DrawInt(s.Runtime, len(responsibility))].Interpolate(sched.DrawInt(s.Runtime, math.MaxInt32), math.MaxInt32)
	}
	var entries []record.Entry
	for remainder := (record.Range{First: start, Last: record.FullRange.Last}); ; {
		sched.Sleep(s.Runtime, scrubInterval)
		entries = s.Store.AppendEntries(entries[:0], remainder, scrubBatchCount)
		_, storedBytes := s.Store.CountRange(record.FullRange)
		batchBytes := min(max(storedBytes/int64(minScrubPassTime/maxScrubDelay), minScrubBatchBytes), scrubBatchBytes)
		keys, byteCount := record.TakeBatch(entries, int(batchBytes))
		if len(keys) > 0 {
			s.Governor.Run(qos.Flow{Class: qos.ClassMaintenance}, byteCount, sched.Forever, func() { s.Store.VerifyBatch(keys) })
		}
		hasMore := len(keys) < len(entries) || len(entries) == scrubBatchCount
		if hasMore {
			remainder, hasMore = remainder.After(keys[len(keys)-1])
		}
		if !hasMore {
			remainder = record.FullRange
			sched.Sleep(s.Runtime, max(s.Network.Scale(maxScrubDelay)-scrubInterval, 0))
		} else {
			s.spaceScrubBatches()
		}
	}
}

// spaceScrubBatches waits for the part of the delay after a full batch that exceeds scrubInterval.
func (s *Service) spaceScrubBatches() {
	recordCount, storedBytes := s.Store.CountRange(record.FullRange)
	batchCount := max(storedBytes/scrubBatchBytes, recordCount/scrubBatchCount, 1)
	if delay := s.Network.Scale(min(minScrubPassTime/time.Duration(batchCount), maxScrubDelay)); delay > scrubInterval {
		sched.Sleep(s.Runtime, sched.AddJitter(s.Runtime, delay-scrubInterval))
	}
}
