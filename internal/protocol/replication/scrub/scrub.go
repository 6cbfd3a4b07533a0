// Package scrub reads every stored record in turn to find damage, and replaces damaged copies from the network.
//
// Invariants: it deletes nothing, so damaged bytes stay until a verified copy replaces them. A leaver may depart without a copy only after
// wrong bytes at every read for a departure timeout, or once a quorum of complete members has shown that the record was never saved.
package scrub

import (
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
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

// RunScrub reads every record in turn, so that the store notices damage. A random start makes restarts harmless.
func (s *Replacer) RunScrub() {
	var start record.Key
	if responsibility := s.Membership.GetLocalState().Responsibility; len(responsibility) > 0 {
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
func (s *Replacer) spaceScrubBatches() {
	recordCount, storedBytes := s.Store.CountRange(record.FullRange)
	batchCount := max(storedBytes/scrubBatchBytes, recordCount/scrubBatchCount, 1)
	if delay := s.Network.Scale(min(minScrubPassTime/time.Duration(batchCount), maxScrubDelay)); delay > scrubInterval {
		sched.Sleep(s.Runtime, sched.AddJitter(s.Runtime, delay-scrubInterval))
	}
}
