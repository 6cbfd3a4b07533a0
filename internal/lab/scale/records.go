package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// maxBulkEntryCount nodes share the requests of Preload and Verify. More would only make more handshakes.
	maxBulkEntryCount = 10
	// missingKeyCount unwritten keys are read by Verify, of which at least half must get 404.
	missingKeyCount = 100
	// Verify gives up after maxUnreadCount records that it could not read. It retries each for at most readRetryTimeout,
	// because in a collapsed network an attempt can take 30 s.
	maxUnreadCount, readRetryTimeout = 100, 50 * time.Second
)

// newBulkWorkload returns a workload that enters through the host's first running nodes.
func (h *Host) newBulkWorkload(clientCount int) (*load.Workload, error) {
	nodes, err := h.listNodes(devnet.ProcessRunning)
	if err != nil || len(nodes) == 0 || clientCount < 1 {
		return nil, errors.Join(err, fmt.Errorf("host %q has %d running nodes and %d clients, expected at least one of each", h.name, len(nodes), clientCount))
	}
	workload := load.NewWorkload(h.getRecordSeed())
	for _, node := range nodes[:min(len(nodes), maxBulkEntryCount)] {
		workload.Entries.Add(node.Gateway)
	}
	return workload, nil
}

// Preload uploads this host's part of the records, from clientCount clients. It may be repeated.
func (h *Host) Preload(ctx context.Context, preload results.Preload, clientCount int) error {
	if preload.RecordCount < 1 {
		return fmt.Errorf("--records is %d, expected at least 1", preload.RecordCount)
	}
	workload, err := h.newBulkWorkload(clientCount)
	if err != nil {
		return err
	}
	h.preload = preload
	return h.runCommand(results.CommandPreload, func(outcome *results.Outcome) error {
		driver := load.NewHTTPDriver(h.token)
		defer driver.CloseIdle()
		first, count := h.selectShare(preload.RecordCount)
		workload.Generator.SkipRecords(first)
		_, err := workload.Preload(ctx, driver, clientCount, count, h.getSizes(), record.RangeSet{record.FullRange})
		saved := listKeys(workload.Ledger.ListEntries())
		outcome.Counts[results.RecordCount] = int64(len(saved))
		if err = errors.Join(err, addKeyFile(h.getPath(savedDirectory), saved)); err != nil {
			return err
		}
		// The writes of both files are durable before any power loss that a plan may have.
		return errors.Join(textfile.WriteJSON(h.getPath(preloadFile), preload, 0o644), vfs.SyncFilesystem(h.getPath()))
	})
}

// Verify reads every record that this host has had acknowledged, from clientCount clients, and some keys that were never written.
func (h *Host) Verify(ctx context.Context, clientCount int) error {
	workload, workloadErr := h.newBulkWorkload(clientCount)
	keys, err := readKeyFiles(h.getPath(savedDirectory))
	if err := errors.Join(workloadErr, err); err != nil {
		return err
	}
	return h.runCommand(results.CommandVerify, func(outcome *results.Outcome) error {
		driver := load.NewHTTPDriver(h.token)
		defer driver.CloseIdle()
		var nextIndex, attemptCount, unreadCount atomic.Int64
		reading, cancel := context.WithCancel(ctx)
		defer cancel()
		var reporter sync.WaitGroup
		reporter.Go(func() {
			for sleepUntil(reading, time.Now().Add(10*time.Second)) {
				h.printProgress("requested %d of %d records, and gave up on %d", nextIndex.Load(), len(keys), unreadCount.Load())
			}
		})
		reads := load.RunClosedLoop(reading, clientCount, len(keys), func() error {
			key := keys[nextIndex.Add(1)-1]
			retrying, stopRetries := context.WithTimeout(reading, readRetryTimeout)
			defer stopRetries()
			err := load.RetryOperation(retrying, func() error {
				attemptCount.Add(1)
				return workload.ReadRecord(driver, key)
			})
			if err != nil && unreadCount.Add(1) == maxUnreadCount {
				cancel()
			}
			return err
		})
		cancel()
		reporter.Wait()
		readCount := reads.GetRequestCount() - reads.ErrorCount
		outcome.Counts[results.RecordCount], outcome.Counts[results.RetryCount] = int64(readCount), attemptCount.Load()-int64(reads.GetRequestCount())
		if readCount < len(keys) {
			return fmt.Errorf("read back only %d of %d saved records: %w", readCount, len(keys), cmp.Or(workload.CheckAnswers(), reads.FirstError, context.Cause(ctx)))
		}
		misses := load.RunClosedLoop(ctx, clientCount, missingKeyCount, func() error { return workload.ReadMissingKey(driver) })
		if misses.ErrorCount > missingKeyCount/2 {
			return fmt.Errorf("%d of %d unwritten keys got no 404: %w", misses.ErrorCount, missingKeyCount, misses.FirstError)
		}
		return workload.CheckAnswers()
	})
}
