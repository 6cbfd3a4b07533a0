package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
)

var benchmarkRecordCount = flag.Int("records", 200_000, "number of records for BenchmarkDeep")

// proofBatchCount is the number of keys in a full prune batch.
const proofBatchCount = 8192

var sharedData = makeRecords(0, record.MaxSize)[0].Data

// drawRecords returns records with random keys and shared data. The store does not hash, so that saves only setup time.
func drawRecords(random *rand.Rand, count int, drawSize func(*rand.Rand) int) []record.Record {
	records := make([]record.Record, count)
	for index := range records {
		for word := range slices.Chunk(records[index].Key[:], 8) {
			binary.LittleEndian.PutUint64(word, random.Uint64())
		}
		records[index].Data = sharedData[:drawSize(random)]
	}
	return records
}

func drawEqualRecords(count, size int) []record.Record {
	return drawRecords(rand.New(rand.NewPCG(1, 1)), count, func(*rand.Rand) int { return size })
}

func listKeys(s *Store, limit int) (keys []record.Key) {
	for _, entry := range s.AppendEntries(nil, record.FullRange, limit) {
		keys = append(keys, entry.Key)
	}
	return keys
}

func waitUntilIdle(b *testing.B, s *Store) {
	waitUntil(b, func() bool {
		stats := s.GetStats()
		return stats.UnreclaimedBytes == 0 && stats.PendingRewriteBytes == 0
	})
}

// ingestUploads stores count records in random key order, 500 at a time, and waits for the background work.
func ingestUploads(b *testing.B, s *Store, count int, drawSize func(*rand.Rand) int) {
	random := rand.New(rand.NewPCG(1, 1))
	for ; count > 0; count -= 500 {
		requireNoError(b, s.Put(quota.PriorityClient, drawRecords(random, min(count, 500), drawSize)))
	}
	time.Sleep(compaction.IdleTimeout + 100*time.Millisecond)
	waitUntilIdle(b, s)
	stats := s.GetStats()
	b.ReportMetric(float64(stats.WrittenBytes)/float64(stats.RecordBytes), "ingest-written/stored")
}

func dropPageCache(b testing.TB, s *Store) {
	visitFiles(b, s, func(file vfs.File) {
		requireNoError(b, file.Sync())
		requireNoError(b, unix.Fadvise(int(file.(interface{ Fd() uintptr }).Fd()), 0, 0, unix.FADV_DONTNEED))
	})
}

// readIOCounters returns the process's read system calls and the bytes that it has read from storage devices.
func readIOCounters(b *testing.B) (callCount, deviceBytes int64) {
	content, err := os.ReadFile("/proc/self/io")
	requireNoError(b, err)
	var unused int64
	_, err = fmt.Sscanf(string(content), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d\nread_bytes: %d", &unused, &unused, &callCount, &unused, &deviceBytes)
	requireNoError(b, err)
	return callCount, deviceBytes
}

func measureColdProofRead(b *testing.B, s *Store) {
	keys := listKeys(s, proofBatchCount)
	dropPageCache(b, s)
	oldCallCount, oldDeviceBytes := readIOCounters(b)
	start, recordBytes := time.Now(), 0
	s.ReadChunks(keys, visitEach(func(_ int, data []byte) { recordBytes += len(data) }))
	b.ReportMetric(time.Since(start).Seconds()*1000, "cold-proof-ms")
	callCount, deviceBytes := readIOCounters(b)
	b.ReportMetric(float64(callCount-oldCallCount), "cold-proof-reads")
	b.ReportMetric(float64(deviceBytes-oldDeviceBytes)/float64(recordBytes), "cold-read/proved")
}

// measurePrune removes the lowest count keys in stepCount ranges, and waits for the space of each.
func measurePrune(b *testing.B, s *Store, count, stepCount int) {
	keys, before, allocatedBytes := listKeys(s, count), s.GetStats(), measureRealStore(b, s)
	start := time.Now()
	for step := range slices.Chunk(keys, (count+stepCount-1)/stepCount) {
		for batch := range slices.Chunk(step, proofBatchCount) {
			requireNoError(b, s.Remove(batch).Commit())
		}
		waitUntil(b, func() bool { return s.GetStats().UnreclaimedBytes == 0 })
	}
	b.ReportMetric(time.Since(start).Seconds(), "prune-s")
	after := s.GetStats()
	prunedBytes := float64(before.RecordBytes - after.RecordBytes)
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/prunedBytes, "prune-written/pruned")
	b.ReportMetric(float64(allocatedBytes-measureRealStore(b, s))/prunedBytes, "freed/pruned")
}

// BenchmarkDeep uploads records of 1 KiB at full speed, opens the store again, and prunes a fifth of them.
func BenchmarkDeep(b *testing.B) {
	for b.Loop() {
		directory := b.TempDir()
		s := openRealStore(b, directory, Options{})
		ingestUploads(b, s, *benchmarkRecordCount, func(*rand.Rand) int { return 1024 })
		requireNoError(b, s.Close())
		dropPageCache(b, s)
		oldHeapBytes, start := measureHeap(), time.Now()
		s = openRealStore(b, directory, Options{})
		b.ReportMetric(time.Since(start).Seconds(), "cold-open-s")
		b.ReportMetric(float64(measureHeap()-oldHeapBytes)/float64(*benchmarkRecordCount), "heap-B/record")
		b.ReportMetric(float64(len(s.catalog.GetSegments())), "segments")
		measureColdProofRead(b, s)
		measurePrune(b, s, *benchmarkRecordCount/5, 1)
	}
}

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapInuse)
}

func BenchmarkPutClient(b *testing.B) {
	for _, size := range []int{4 << 10, 4 << 20} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			s, records := openRealStore(b, b.TempDir(), Options{}), drawEqualRecords(b.N, size)
			b.SetBytes(int64(size))
			b.ResetTimer()
			putConcurrently(b, s, records, 64)
		})
	}
}

func BenchmarkPutBulk(b *testing.B) {
	s, records := openRealStore(b, b.TempDir(), Options{}), sortRecords(drawEqualRecords(256*b.N, 4096))
	b.SetBytes(256 * 4096)
	b.ResetTimer()
	tasks := sched.NewTaskGroup(sched.System{}, 4)
	for batch := range slices.Chunk(records, 256) {
		tasks.Go(func() {
			if err := s.Put(quota.PriorityRepair, batch); err != nil {
				b.Error(err)
			}
		})
	}
	tasks.Wait()
}

func BenchmarkRead(b *testing.B) {
	s, records := openRealStore(b, b.TempDir(), Options{}), drawEqualRecords(4*proofBatchCount, 4096)
	requireNoError(b, s.Put(quota.PriorityRepair, records))
	b.Run("Get", func(b *testing.B) {
		b.SetBytes(4096)
		for index := 0; b.Loop(); index++ {
			if _, err := s.Get(records[index%len(records)].Key); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("Batch", func(b *testing.B) {
		keys := listKeys(s, proofBatchCount)
		b.SetBytes(proofBatchCount * 4096)
		for b.Loop() {
			s.ReadBatch(keys, func(int, []byte) {})
		}
	})
	b.Run("Proof", func(b *testing.B) {
		keys := listKeys(s, proofBatchCount)
		b.SetBytes(proofBatchCount * 4096)
		for b.Loop() {
			s.ReadChunks(keys, func([]int, [][]byte) bool { return true })
		}
	})
}

// BenchmarkSyncEnds needs a TMPDIR on a real disk.
func BenchmarkSyncEnds(b *testing.B) {
	for _, writerCount := range []int{1, 64} {
		for _, syncEnds := range []bool{false, true} {
			b.Run(fmt.Sprintf("writers=%d/sync_ends=%t", writerCount, syncEnds), func(b *testing.B) {
				s, records := openRealStore(b, b.TempDir(), Options{SyncEnds: &syncEnds}), drawEqualRecords(b.N, 4<<10)
				b.ResetTimer()
				putConcurrently(b, s, records, writerCount)
			})
		}
	}
}
