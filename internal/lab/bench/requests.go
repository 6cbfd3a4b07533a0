package bench

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// Requests measures the load on home hardware without churn, and the peer traffic that large records cause.
type Requests struct{ FullSize }

func (r Requests) run(ctx context.Context, s *session) error {
	return s.runOnTestbed(ctx, r.FullSize, nil, 0, func(t *testbed, _ []*node) error {
		if err := t.measureBaseline(ctx, ""); err != nil {
			return err
		}
		return t.measureAmplification(ctx)
	})
}

// measureAmplification sends large records through one entry node that does not hold them, and compares its peer traffic with their size.
func (t *testbed) measureAmplification(ctx context.Context) error {
	const readCount, uploadCount, uploadSize, clientCount, drainTime = 48, 8, 2 << 20, 2, 2 * time.Second
	entry := t.running[0]
	measure := func(name string, requestCount int, getBytes func(api.Counters) int64, send func(index int) (int, error)) error {
		before, err := entry.getStatus(ctx)
		if err != nil {
			return err
		}
		var nextIndex, recordBytes atomic.Int64
		if _, err := load.RunUntilError(ctx, clientCount, requestCount, func() error {
			size, err := send(int(nextIndex.Add(1) - 1))
			recordBytes.Add(int64(size))
			return err
		}); err != nil {
			return err
		}
		drainError := sleep(ctx, drainTime)
		after, err := entry.getStatus(ctx)
		t.report.AddHeadline(name, float64(getBytes(after.Counters)-getBytes(before.Counters))/float64(recordBytes.Load()))
		return errors.Join(drainError, err)
	}
	for _, other := range t.running[1:] {
		t.workload.Entries.Remove(other.gateway)
	}
	defer t.addEntries(t.running[1:]...)
	// The middle of the ledger is neither popular nor crawled, so the entry node has not cached it.
	remote := slices.DeleteFunc(slices.Clone(t.placed.entries[len(t.placed.entries)/2:]), func(stored record.Entry) bool {
		return stored.Size <= smallReadSize || t.placed.ring.FindGroup(stored.Key).Contains(entry.position)
	})
	return errors.Join(
		measure("peer_bytes_per_byte_read", min(readCount, len(remote)), func(counters api.Counters) int64 { return counters.ReceivedBytes }, func(index int) (int, error) {
			return int(remote[index].Size), t.workload.ReadRecord(t.driver, remote[index].Key)
		}),
		measure("entry_bytes_per_byte_uploaded", uploadCount, func(counters api.Counters) int64 { return counters.SentBytes }, func(int) (int, error) {
			return uploadSize, t.workload.NewUpload(t.driver, load.NewFixedSize(uploadSize))()
		}))
}
