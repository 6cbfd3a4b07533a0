package store

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/compaction"
	"github.com/fenwick-commons/fenwick/internal/storage/store/index"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

const (
	// A node at the target's load stores 2.8 records a second, and one behind a saturated home link 60.
	trickleInterval = 357 * time.Millisecond
	burstInterval   = 17 * time.Millisecond
	// challengeBytes is the most that one challenge covers.
	challengeBytes = 256 << 20
	// slotsPerRing is the number of slots, each the size of a removed range, that a ring of the workload has.
	slotsPerRing = 64
)

var zeroData = make([]byte, record.MaxSize)

// drawFullSize is lognormal with a median of 64 KiB and a mean of 195 kB.
func drawFullSize(random *rand.Rand) int {
	return int(min(max(65536*math.Exp(1.5*random.NormFloat64()), 1024), record.MaxSize))
}

// workload puts one node's store through uploads, returns and joins on a seekFS, in virtual time.
// On each ring the node retains the slots from 1 to RemovalsPerRange.
type workload struct {
	ringCount         int
	storeBytes        int64
	capacityBytes     int64
	handOffBatchBytes int
	drawSize          func(*rand.Rand) int
	options           Options

	fs        *seekFS
	scheduler *simsched.Scheduler
	process   *simsched.Process
	random    *rand.Rand
	store     *Store
	retained  record.RangeSet
}

// phaseResult is the disk's work for recordBytes.
type phaseResult struct {
	diskCounts
	recordBytes, compactedBytes int64
}

func (r phaseResult) getBytesPerSeek() float64 { return float64(r.recordBytes) / float64(r.seekCount) }

func (r phaseResult) getCompactedRatio() float64 {
	return float64(r.compactedBytes) / float64(r.recordBytes)
}

func (r phaseResult) getWrittenRatio() float64 {
	return float64(r.writtenBytes) / float64(r.recordBytes)
}

// panicOnError ends the test if err is not nil. A simulated task cannot call FailNow.
func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func newWorkload(storeBytes int64, ringCount int, canPunchHoles bool) *workload {
	return &workload{
		ringCount: ringCount, storeBytes: storeBytes, capacityBytes: 4 * storeBytes, drawSize: drawFullSize, handOffBatchBytes: 1 << 20,
		fs: newSeekFS(canPunchHoles), scheduler: simsched.New(1), random: rand.New(rand.NewPCG(1, 1)),
	}
}

func (w *workload) run(body func()) {
	defer w.scheduler.Close()
	w.scheduler.Run(365*24*time.Hour, func(sched.Runtime) {
		w.retained = w.selectSlots(w.ringCount, 1, compaction.RemovalsPerRange+1)
		w.restart()
		body()
	})
}

func (w *workload) makeKey(ring int, slot float64) record.Key {
	return index.MakePrefixKey(uint64((float64(ring) + slot/slotsPerRing) / float64(w.ringCount) * (1 << 64)))
}

// selectSlots returns the keys from startSlot up to endSlot on the first ringCount rings.
func (w *workload) selectSlots(ringCount int, startSlot, endSlot float64) (keys record.RangeSet) {
	for ring := range min(ringCount, w.ringCount) {
		last, _ := w.makeKey(ring, endSlot).Previous()
		keys = append(keys, record.Range{First: w.makeKey(ring, startSlot), Last: last})
	}
	return keys
}

func (w *workload) retain(keys record.RangeSet) {
	w.retained = keys
	w.store.SetRanges(keys)
	w.store.SetFutureRanges(func() record.RangeSet { return keys })
}

// restart kills the process, if any, and returns the work of opening the quota and the store with a cold cache.
func (w *workload) restart() diskCounts {
	if w.process != nil {
		w.process.Crash()
		sched.Sleep(w.process, time.Millisecond)
	}
	w.fs.forgetInodes()
	before := w.fs.diskCounts
	w.process = w.scheduler.NewProcess("store")
	account, err := quota.Open(w.fs, w.capacityBytes)
	panicOnError(err)
	w.store, err = Open(w.process, w.fs, account, w.options)
	panicOnError(err)
	w.retain(w.retained)
	return w.fs.subtract(before)
}

// drawRecord returns a record whose key is uniform in keys, a part of the first slots of each ring.
func (w *workload) drawRecord(keys record.RangeSet) record.Record {
	for {
		key := w.makeKey(w.random.IntN(len(keys)), w.random.Float64()*(compaction.RemovalsPerRange+2))
		if binary.LittleEndian.PutUint64(key[8:], w.random.Uint64()); keys.Contains(key) {
			return record.Record{Key: key, Data: zeroData[:w.drawSize(w.random)]}
		}
	}
}

// upload stores about bytes, one record per interval.
func (w *workload) upload(bytes int64, interval time.Duration) {
	for bytes > 0 {
		uploaded := w.drawRecord(w.retained)
		panicOnError(w.store.Put(quota.PriorityClient, []record.Record{uploaded}))
		bytes -= int64(len(uploaded.Data))
		sched.Sleep(w.process, interval)
	}
}

// receiveHandOff stores bytes in keys, as batches of consecutive keys in random order.
func (w *workload) receiveHandOff(keys record.RangeSet, bytes int64) {
	var records []record.Record
	for ; bytes > 0; bytes -= int64(len(records[len(records)-1].Data)) {
		records = append(records, w.drawRecord(keys))
	}
	batches, batchBytes := [][]record.Record{nil}, 0
	for _, next := range sortRecords(records) {
		if last := batches[len(batches)-1]; batchBytes >= w.handOffBatchBytes || last != nil && !keys.Covers(record.Span(last[0].Key, next.Key)) {
			batches, batchBytes = append(batches, nil), 0
		}
		batches[len(batches)-1], batchBytes = append(batches[len(batches)-1], next), batchBytes+len(next.Data)
	}
	for _, index := range w.random.Perm(len(batches)) {
		panicOnError(w.store.Put(quota.PriorityRepair, batches[index]))
		sched.Sleep(w.process, 100*time.Millisecond)
	}
}

// waitUntilSettled goes on uploading at the target's load until the store has no background work.
func (w *workload) waitUntilSettled() {
	for idleCount := 0; idleCount < 10; idleCount++ {
		w.upload(1, trickleInterval)
		if stats := w.store.GetStats(); stats.PendingRewriteBytes+stats.UnreclaimedBytes > 0 {
			idleCount = 0
		}
	}
}

// visitChallenges calls visit with the keys of each challenge of keys, and returns the disk's work until their space is freed.
func (w *workload) visitChallenges(keys record.RangeSet, visit func([]record.Key)) (result phaseResult) {
	before, compactedBytes := w.fs.diskCounts, w.store.GetStats().CompactedBytes
	for _, bounds := range keys {
		for entries := w.store.AppendEntries(nil, bounds, math.MaxInt32); len(entries) > 0; {
			var challenged []record.Key
			for limit := result.recordBytes + challengeBytes; len(entries) > 0 && len(challenged) < compaction.MaxWindowRecordCount && result.recordBytes < limit; entries = entries[1:] {
				challenged, result.recordBytes = append(challenged, entries[0].Key), result.recordBytes+int64(entries[0].Size)
			}
			visit(challenged)
		}
	}
	for w.store.EndRemovals(); w.store.GetStats().UnreclaimedBytes > 0; {
		sched.Sleep(w.process, 10*time.Millisecond)
	}
	result.diskCounts, result.compactedBytes = w.fs.subtract(before), w.store.GetStats().CompactedBytes-compactedBytes
	return result
}

// prove reads up to 48 ranges of one slot, but of at most 4 challenges, that are not aligned with the slots.
func (w *workload) prove() phaseResult {
	var keys record.RangeSet
	width := min(1, 4*challengeBytes/float64(w.store.GetStats().RecordBytes)*float64(compaction.RemovalsPerRange*w.ringCount))
	for slot := 1.3; slot < compaction.RemovalsPerRange-1; slot++ {
		keys = append(keys, w.selectSlots(4, slot, slot+width)...)
	}
	slices.Reverse(keys) // No challenge starts where the previous one ended.
	return w.readKeys(keys)
}

func (w *workload) readKeys(keys record.RangeSet) phaseResult {
	return w.visitChallenges(keys, func(challenged []record.Key) {
		visitCount := 0
		if w.store.ReadBatch(challenged, func(int, []byte) { visitCount++ }); visitCount != len(challenged) {
			panic("ReadBatch skipped a stored record")
		}
	})
}

// release stops retaining keys, and removes them at one challenge a second.
func (w *workload) release(keys record.RangeSet) phaseResult {
	return w.visitChallenges(keys, func(challenged []record.Key) {
		w.retain(w.retained.Subtract(keys))
		panicOnError(w.store.Remove(challenged).Commit())
		sched.Sleep(w.process, time.Second)
	})
}

// sharedRingCount is the number of rings on which a member that leaves or joins is a neighbor of the node.
const sharedRingCount = 6

// gainSlot takes over one slot on each shared ring from an absent member, while the store grows by 2%. It returns those keys.
func (w *workload) gainSlot() record.RangeSet {
	gained := w.selectSlots(sharedRingCount, compaction.RemovalsPerRange+1, compaction.RemovalsPerRange+2)
	w.retain(w.retained.Add(gained...))
	w.upload(w.storeBytes/100, trickleInterval)
	w.receiveHandOff(gained, w.storeBytes*int64(len(gained))/int64(compaction.RemovalsPerRange*w.ringCount))
	w.upload(w.storeBytes/100, trickleInterval)
	w.waitUntilSettled()
	return gained
}

// releaseInSteps gives the first slot of each shared ring to a newcomer, which takes one of stepCount parts on each ring in turn.
func (w *workload) releaseInSteps(stepCount int, isAnnounced bool) phaseResult {
	const stepInterval = 10 * time.Second
	var steps []record.Range
	for step := range stepCount {
		steps = append(steps, w.selectSlots(sharedRingCount, 1+float64(step)/float64(stepCount), 1+float64(step+1)/float64(stepCount))...)
	}
	if future := w.retained.Subtract(w.selectSlots(sharedRingCount, 1, 2)); isAnnounced {
		w.store.SetFutureRanges(func() record.RangeSet { return future })
	}
	return w.visitChallenges(steps, func(challenged []record.Key) {
		sched.Sleep(w.process, stepInterval)
		panicOnError(w.store.Remove(challenged).Commit())
		w.store.EndRemovals()
	})
}
