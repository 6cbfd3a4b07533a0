package statestore

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A record outside the base takes twice the memory, and twice the disk with the reserve for its rewrite. A compaction writes the whole table.
const (
	// An overlay is compacted once the base has fewer than quietBaseRatio times its records, unless the table is changing fast or shares its base.
	// That is about every 3 hours under 5% churn.
	quietBaseRatio = 16
	// burstBaseRatio applies otherwise. It lets a tenth of the members return during hours of churn.
	burstBaseRatio = 4
	// The table changes fast above maxQuietChangesPerSecond, which is ten times 5% churn among 40,000, over at least minRateInterval.
	maxQuietChangesPerSecond = 25
	minRateInterval          = 10 * time.Second
	// compactionRetryDelay follows a failure to save a base.
	compactionRetryDelay = 10 * time.Minute
)

// compactionSchedule decides when a table gets a new base. It performs no I/O.
type compactionSchedule struct {
	// retryAt follows the latest failure.
	retryAt sched.Instant
	// The table had changeCount changes at measuredAt, unless changeCount is zero.
	measuredAt  sched.Instant
	changeCount int64
}

// selectBaseRatio returns the ratio for a save at now, after changeCount changes.
func (c *compactionSchedule) selectBaseRatio(now sched.Instant, changeCount int64) int {
	elapsed, isFirst := now.Sub(c.measuredAt), c.changeCount == 0
	if !isFirst && elapsed < minRateInterval {
		return burstBaseRatio
	}
	isQuiet := !isFirst && float64(changeCount-c.changeCount) <= maxQuietChangesPerSecond*elapsed.Seconds()
	if c.measuredAt, c.changeCount = now, changeCount; isQuiet {
		return quietBaseRatio
	}
	return burstBaseRatio
}

// compactIfDue reports whether it has given the table a new base, which the table file does not name yet. The caller holds mutex.
func (s *Store) compactIfDue(ratio int) bool {
	compaction := s.source.BeginCompaction(func(base *memberbase.Base, overlayCount int) bool {
		if base == s.bases.founders {
			ratio = burstBaseRatio
		}
		return s.runtime.Now() >= s.compactions.retryAt && overlayCount >= max(s.bases.minCount, base.Len()/ratio)
	})
	if compaction == nil {
		return false
	}
	content, err := compaction.EncodeBase()
	var next *memberbase.Base
	if err == nil {
		next, err = s.bases.saveBase(content)
	}
	if err != nil {
		s.logger.Warn("cannot compact the member table", "error", err)
		s.compactions.retryAt = s.runtime.Now().Add(compactionRetryDelay)
		return false
	}
	s.source.FinishCompaction(compaction, next)
	return true
}
