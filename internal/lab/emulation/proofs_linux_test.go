package emulation

import (
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store"
)

func drawRecords(count int) (records []record.Record) {
	for range count {
		data := make([]byte, 200_000)
		rand.Read(data)
		records = append(records, record.New(data))
	}
	slices.SortFunc(records, func(a, b record.Record) int { return a.Key.Compare(b.Key) })
	return records
}

// BenchmarkProofsOnHardDisk reads 400 MB in challenges of 40 MB, alone, beside the uploads of the target's load,
// beside its reads, and beside the writes of a returner that updates 33 cells a second.
func BenchmarkProofsOnHardDisk(b *testing.B) {
	requireNoError := func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	device, err := mountDisk(filepath.Join(b.TempDir(), "disk"), 4<<30)
	if err != nil {
		b.Skip(err)
	}
	filesystem, err := vfs.NewOS(device.mountPoint)
	requireNoError(err)
	filesystem.MeasureCapabilities()
	account, err := quota.Open(filesystem, 2<<30)
	requireNoError(err)
	opened, err := store.Open(sched.System{}, filesystem, account, store.Options{ArrivalOrder: true})
	requireNoError(err)
	defer func() { requireNoError(errors.Join(opened.Close(), filesystem.Close(), device.unmount())) }()
	var keys []record.Key
	records := drawRecords(2000)
	for _, stored := range records {
		keys = append(keys, stored.Key)
	}
	requireNoError(opened.Put(quota.PriorityRepair, records))
	requireNoError(EvictPageCache(device.mountPoint))
	requireNoError(device.setLimits(DiskLimits{SeeksPerSecond: 150, BytesPerSecond: 150e6}))

	readProofs := func(b *testing.B) {
		initial, err := device.getCounters()
		requireNoError(err)
		b.SetBytes(opened.GetStats().RecordBytes)
		for b.Loop() {
			for challenged := range slices.Chunk(keys, 200) {
				opened.ReadChunks(challenged, func(_ []int, contents [][]byte) bool {
					for _, data := range contents {
						record.ComputeKey(data)
					}
					return true
				})
			}
		}
		final, err := device.getCounters()
		requireNoError(err)
		work := final.Add(initial, -1)
		b.ReportMetric(float64(work.ReadBytes)/1e6/float64(work.ReadSeekCount), "MB/seek")
	}
	b.Run("idle", readProofs)
	runWithRequests := func(name string, interval time.Duration, request func() error) {
		b.Run(name, func(b *testing.B) {
			var clients sync.WaitGroup
			var isStopping atomic.Bool
			var requestCount, requestMilliseconds atomic.Int64
			clients.Go(func() {
				for ; !isStopping.Load(); time.Sleep(interval) {
					clients.Go(func() {
						startedAt := time.Now()
						if err := request(); err != nil {
							b.Error(err)
						}
						requestCount.Add(1)
						requestMilliseconds.Add(time.Since(startedAt).Milliseconds())
					})
				}
			})
			readProofs(b)
			isStopping.Store(true)
			clients.Wait()
			b.ReportMetric(float64(requestMilliseconds.Load())/float64(requestCount.Load()), "ms/request")
		})
	}
	runWithRequests("uploads", 400*time.Millisecond, func() error { return opened.Put(quota.PriorityClient, drawRecords(1)) })
	var readCount atomic.Int64
	runWithRequests("reads", 250*time.Millisecond, func() error {
		const keyStride = 617 // It is coprime to len(keys), so no record is read twice.
		_, err := opened.Get(keys[readCount.Add(keyStride)%int64(len(keys))])
		return err
	})
	runWithRequests("return", 30*time.Millisecond, func() error {
		missed := drawRecords(1)
		return errors.Join(opened.Put(quota.PriorityRepair, missed), opened.FlushCatalogFor(record.Span(missed[0].Key)))
	})
}
