package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

var (
	seedCount = flag.Int("seeds", 40, "number of seeds for TestModel")
	firstSeed = flag.Uint64("first-seed", 0, "first seed for TestModel")
)

// faultyOperations lists the operations into which each error is injected.
var faultyOperations = map[syscall.Errno][]memfs.Operation{
	syscall.EMFILE: {memfs.OperationOpen, memfs.OperationCreate, memfs.OperationSyncDirectory},
	syscall.ENOSPC: {
		memfs.OperationCreate, memfs.OperationWrite, memfs.OperationSync, memfs.OperationSyncDirectory, memfs.OperationStat,
		memfs.OperationRename, memfs.OperationRemove, memfs.OperationTruncate, memfs.OperationPunchHole, memfs.OperationAllocate,
	},
	syscall.EIO: {
		memfs.OperationCreate, memfs.OperationWrite, memfs.OperationSync, memfs.OperationSyncDirectory,
		memfs.OperationRename, memfs.OperationRemove, memfs.OperationTruncate, memfs.OperationPunchHole,
	},
}

// readOperations lists the operations into which transient errors are injected, during recovery too.
var readOperations = []memfs.Operation{memfs.OperationRead, memfs.OperationOpen, memfs.OperationStat, memfs.OperationList}

// modelRecord tracks what the store's contract requires of one key while operations on it overlap.
type modelRecord struct {
	record.Record
	// isRequired: a Put was acknowledged, and no Remove has run since it began.
	// isAllowed: a Put has begun that no committed removal is known to follow.
	// isHidden: it is required again at the next recovery that can read every segment.
	isRequired, isAllowed, isHidden   bool
	putCount, removeCount             int
	runningPutCount, uncommittedCount int
}

// model runs concurrent random operations and faults against a store, across restarts.
type model struct {
	t         *testing.T
	scheduler *simsched.Scheduler
	random    *rand.Rand
	fs        *memfs.FS
	options   Options
	records   []*modelRecord // ascending by key

	capacityBytes      int64
	isPunchUnsupported bool
	// faultRate is the probability that an operation fails with faultErr.
	faultRate float64
	faultErr  syscall.Errno
	// readErrorRates has the probability of an EIO for some of readOperations. readErrorCount counts every error in those.
	readErrorRates map[memfs.Operation]float64
	readErrorCount int
	// logErrorCount counts the read errors in the tombstone log in this process. A block is lost at its third.
	logErrorCount int
	// After hasLostTombstones, a record that recovery finds may be a removed one, and damaged.
	hasLostTombstones bool
	// mayRestoreRemoved is set from a recovery that could not read everything through the next one that could.
	mayRestoreRemoved bool

	process      *simsched.Process
	account      *quota.Account
	store        *Store
	workerCount  int
	isOpenFailed bool
	isStopping   bool
	dropsFooters bool
}

func TestModel(t *testing.T) {
	t.Parallel()
	for offset := range uint64(*seedCount) {
		runModel(t, *firstSeed+offset, false)
	}
}

func TestModelWithDroppedFooters(t *testing.T) {
	t.Parallel()
	for offset := range uint64(*seedCount+3) / 4 {
		runModel(t, *firstSeed+offset, true)
	}
}

func runModel(t *testing.T, seed uint64, dropsFooters bool) {
	t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
		t.Parallel()
		m := newModel(t, seed)
		m.dropsFooters = dropsFooters
		defer m.scheduler.Close()
		for round := 0; round < 12 && !t.Failed(); round++ {
			m.runProcess()
		}
	})
}

func newModel(t *testing.T, seed uint64) *model {
	random := rand.New(rand.NewPCG(seed, 1))
	m := &model{
		t: t, scheduler: simsched.New(seed), random: random, fs: memfs.New(seed),
		options:       Options{ArrivalOrder: random.IntN(8) == 0, SegmentBytes: minSegmentBytes << random.IntN(5), MaxOpenFiles: 1 + random.IntN(8)},
		capacityBytes: []int64{4 << 20, 1 << 30}[random.IntN(2)],
	}
	m.isPunchUnsupported = random.IntN(5) == 0
	sizes := []int{0}
	for range 20 + random.IntN(1200) {
		if random.IntN(50) == 0 {
			sizes = append(sizes, segment.LargeRecordSize-1+random.IntN(3)*random.IntN(50_000))
		} else {
			sizes = append(sizes, 8+random.IntN(5000))
		}
	}
	for _, created := range sortRecords(makeRecords(seed, sizes...)) {
		m.records = append(m.records, &modelRecord{Record: created})
	}
	m.fs.SetInterceptor(m.intercept)
	return m
}

func (m *model) intercept(operation memfs.Operation, name string) error {
	latency := 200 * time.Microsecond
	if operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory {
		latency = 20 * time.Millisecond
	}
	sched.Sleep(m.process, 1+time.Duration(m.random.Int64N(int64(latency))))
	switch {
	case operation == memfs.OperationPunchHole && m.isPunchUnsupported:
		return syscall.EOPNOTSUPP
	case m.random.Float64() < m.faultRate && slices.Contains(faultyOperations[m.faultErr], operation):
		if slices.Contains(readOperations, operation) {
			m.readErrorCount++
		}
		return m.faultErr
	case m.random.Float64() < m.readErrorRates[operation]:
		if m.readErrorCount++; operation == memfs.OperationRead && name == catalog.TombstoneLogName {
			if m.logErrorCount++; m.logErrorCount >= 3 {
				m.hasLostTombstones, m.mayRestoreRemoved = true, true
			}
		}
		return syscall.EIO
	}
	return nil
}

// runProcess opens the store, runs workers on it, and ends the process in a random way at a random time.
func (m *model) runProcess() {
	m.process, m.store, m.workerCount, m.isStopping, m.faultRate = m.scheduler.NewProcess("store"), nil, 0, false, 0
	if m.readErrorRates, m.logErrorCount = nil, 0; m.random.IntN(4) == 0 {
		m.readErrorRates = map[memfs.Operation]float64{memfs.OperationRead: []float64{0.02, 0.3, 0.6}[m.random.IntN(3)]}
		m.readErrorRates[readOperations[m.random.IntN(len(readOperations))]] += 0.02
	}
	m.isOpenFailed = false
	m.process.Go(m.openAndStartWorkers)
	if m.random.IntN(6) == 0 {
		m.scheduler.RunFor(time.Duration(m.random.Int64N(int64(150 * time.Millisecond)))) // often within recovery
	} else {
		m.scheduler.RunUntil(time.Minute, func() bool { return m.store != nil || m.isOpenFailed || m.t.Failed() })
		m.injectFault()
		m.scheduler.RunFor(time.Duration(m.random.Int64N(int64(8 * time.Second))))
		if m.store != nil && m.random.IntN(3) == 0 {
			m.stopAndCheckSpace()
		}
	}
	m.process.Crash()
	m.scheduler.RunFor(0)
	if m.random.IntN(2) == 0 {
		m.fs.Crash()
	} else {
		m.fs.Kill()
	}
}

func (m *model) injectFault() {
	switch m.random.IntN(8) {
	case 0:
		m.faultRate, m.faultErr = 0.003, syscall.EIO
	case 1:
		m.faultRate, m.faultErr = 0.2, syscall.EMFILE
	case 2:
		m.faultRate, m.faultErr = 0.02, syscall.ENOSPC
	case 3:
		m.fs.SetLimit(m.fs.GetAllocatedBytes() + m.random.Int64N(200<<10))
	}
}

// checkRecovery compares the index of opened with the model, and returns false if they differ.
func (m *model) checkRecovery(opened *Store, hadReadErrors bool) bool {
	losses := opened.ListLosses()
	if len(losses) > 0 && !hadReadErrors && !m.hasLostTombstones {
		m.t.Errorf("ListLosses = %q, expected none", losses)
		return false
	}
	// What a complete recovery finds, or does not find, must survive every later crash.
	isPartial := len(losses) > 0 && hadReadErrors
	for _, current := range m.records {
		isPresent, wasRequired := opened.Has(current.Key), current.isRequired || current.isHidden
		if isPresent && !current.isAllowed && !m.mayRestoreRemoved || !isPresent && wasRequired && !isPartial {
			m.t.Errorf("after recovery Has(%s) = %t, but isRequired = %t and isAllowed = %t", current.Key, isPresent, wasRequired, current.isAllowed)
			return false
		}
		*current = modelRecord{
			Record: current.Record, isRequired: isPresent && (wasRequired || !m.hasLostTombstones), isAllowed: isPresent, isHidden: wasRequired && isPartial,
		}
		if isPartial && m.hasLostTombstones {
			current.isRequired = false // The indexed copy may be a removed one, while the intact copy is unreadable.
		}
	}
	m.mayRestoreRemoved = isPartial || slices.ContainsFunc(opened.catalog.GetSegments(), func(current *catalog.Segment) bool { return len(current.GetUnreadable()) > 0 })
	opened.AcknowledgeLosses()
	return true
}

func (m *model) openAndStartWorkers() {
	var opened *Store
	var err error
	oldErrorCount := m.readErrorCount
	if m.account, err = quota.Open(m.fs, m.capacityBytes); err == nil {
		opened, err = Open(m.process, m.fs, m.account, m.options)
	}
	if m.isOpenFailed = err != nil; m.isOpenFailed && !errors.Is(err, syscall.EIO) {
		m.t.Errorf("Open: %v", err)
	}
	if m.isOpenFailed || !m.checkRecovery(opened, m.readErrorCount > oldErrorCount) {
		return
	}
	m.store, m.workerCount = opened, 1+m.random.IntN(6)
	m.process.Go(func() { m.readBatch(m.records) })
	for range m.workerCount {
		m.process.Go(m.runWorker)
	}
}

func (m *model) runWorker() {
	pause := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 5 * time.Second}[m.random.IntN(3)]
	for !m.isStopping {
		switch draw, selected := m.random.IntN(10), m.selectRecords(); {
		case draw < 5:
			m.put(selected)
		case draw < 7:
			m.remove(selected)
		case draw < 9:
			m.readBatch(selected)
		default:
			if m.dropsFooters {
				m.store.compactor.RequestFooterDrops()
			}
			m.get(selected[0])
			m.store.SetRanges(record.RangeSet{{Last: selected[0].Key}})
		}
		sched.Sleep(m.process, time.Duration(m.random.Int64N(int64(pause))))
	}
	m.workerCount--
}

// selectRecords returns a key range, or scattered records that may repeat.
func (m *model) selectRecords() (selected []*modelRecord) {
	count := 1 + m.random.IntN(1<<m.random.IntN(8))
	if start := m.random.IntN(len(m.records)); m.random.IntN(2) == 0 {
		return m.records[start:min(len(m.records), start+count)]
	}
	for range count {
		selected = append(selected, m.records[m.random.IntN(len(m.records))])
	}
	return selected
}

func takeSnapshots(selected []*modelRecord) (snapshots []modelRecord, records []record.Record) {
	for _, current := range selected {
		snapshots, records = append(snapshots, *current), append(records, current.Record)
	}
	return snapshots, records
}

func (m *model) checkWriteError(err error) {
	isInjected := m.faultRate > 0 && errors.Is(err, m.faultErr) || m.readErrorRates != nil && errors.Is(err, syscall.EIO)
	isLogIrreplaceable := m.logErrorCount >= 3 && errors.Is(err, quota.ErrFull)
	if err != nil && !isInjected && !isLogIrreplaceable && (!errors.Is(err, quota.ErrFull) || errors.Is(err, ErrFailed)) {
		m.t.Errorf("unexpected error: %v", err)
	}
}

func (m *model) put(selected []*modelRecord) {
	snapshots, records := takeSnapshots(selected)
	for _, current := range selected {
		current.isAllowed, current.putCount, current.runningPutCount = true, current.putCount+1, current.runningPutCount+1
	}
	err := m.store.Put(quota.Priority(m.random.IntN(2)), records)
	m.checkWriteError(err)
	for index, current := range selected {
		current.runningPutCount--
		current.isRequired = current.isRequired || err == nil && current.removeCount == snapshots[index].removeCount
	}
}

func (m *model) remove(selected []*modelRecord) {
	snapshots, records := takeSnapshots(selected)
	for _, current := range selected {
		current.isHidden = false
		current.isRequired, current.removeCount, current.uncommittedCount = false, current.removeCount+1, current.uncommittedCount+1
	}
	removal := m.store.Remove(getKeys(records))
	if index := slices.IndexFunc(getKeys(records), m.store.Has); index >= 0 {
		m.t.Errorf("Has(%s) = true directly after Remove", records[index].Key)
	}
	sched.Sleep(m.process, time.Duration(m.random.IntN(2)*m.random.IntN(int(400*time.Millisecond))))
	err := removal.Commit()
	if m.checkWriteError(err); err != nil {
		return
	}
	for index, current := range selected {
		current.uncommittedCount--
		if before := snapshots[index]; before.runningPutCount == 0 && before.uncommittedCount == 0 && before.putCount == current.putCount {
			current.isAllowed = false
		}
	}
}

// checkRead compares the result of a read with the state of current before it and after it.
func (m *model) checkRead(before modelRecord, current *modelRecord, data []byte, isFound bool) {
	switch {
	case isFound && !bytes.Equal(data, current.Data):
		m.t.Errorf("read of %s returned wrong bytes", current.Key)
	case isFound && !before.isAllowed && !m.mayRestoreRemoved && before.putCount == current.putCount:
		m.t.Errorf("read of %s found a removed record", current.Key)
	case !isFound && before.isRequired && before.removeCount == current.removeCount:
		m.t.Errorf("read of %s missed an acknowledged record", current.Key)
	}
}

func (m *model) get(current *modelRecord) {
	before, oldErrorCount := *current, m.readErrorCount
	if data, err := m.store.Get(current.Key); err == nil || errors.Is(err, ErrNotFound) || m.readErrorCount == oldErrorCount {
		m.checkRead(before, current, data, err == nil)
		if err != nil && !errors.Is(err, ErrNotFound) && !m.hasLostTombstones {
			m.t.Errorf("Get: %v", err)
		}
	}
}

func (m *model) readBatch(selected []*modelRecord) {
	m.workerCount++
	snapshots, records := takeSnapshots(selected)
	isVisited, oldErrorCount := make([]bool, len(selected)), m.readErrorCount
	m.store.ReadBatch(getKeys(records), func(index int, data []byte) {
		isVisited[index] = true
		m.checkRead(snapshots[index], selected[index], data, true)
	})
	for index := range selected {
		if !isVisited[index] && m.readErrorCount == oldErrorCount {
			m.checkRead(snapshots[index], selected[index], nil, false)
		}
	}
	m.workerCount--
}

// scrubStore reads every record, which clears the flags of transient errors, and removes those that lost tombstones brought back damaged.
func (m *model) scrubStore() {
	m.readBatch(m.records)
	if damaged := m.store.ListDamaged(len(m.records)); m.hasLostTombstones && m.store.GetFailure() == nil {
		m.remove(slices.DeleteFunc(slices.Clone(m.records), func(current *modelRecord) bool { return !slices.Contains(damaged, current.Key) }))
	}
}

// stopAndCheckSpace stops the workers and then the faults, and requires the background work to finish.
func (m *model) stopAndCheckSpace() {
	m.isStopping = true
	if !m.scheduler.RunUntil(time.Hour, func() bool { return m.workerCount == 0 }) {
		m.t.Errorf("%d workers are blocked", m.workerCount)
	}
	m.faultRate, m.readErrorRates = 0, nil
	m.fs.SetLimit(math.MaxInt64)
	m.scheduler.RunFor(100 * time.Millisecond) // A read that has just failed must flag its copy before the scrub starts.
	m.process.Go(m.scrubStore)
	m.scheduler.RunFor(2 * time.Minute)
	writtenBytes := m.store.GetStats().WrittenBytes
	m.scheduler.RunFor(time.Minute)
	if stats := m.store.GetStats(); stats.Failure == nil {
		if stats.WrittenBytes != writtenBytes {
			m.t.Errorf("store wrote %d bytes at rest", stats.WrittenBytes-writtenBytes)
		}
		if stats.DamagedCount != 0 || stats.PendingRewriteBytes != 0 {
			m.t.Errorf("stats at rest = %+v, expected no damaged record and no pending rewrite", stats)
		}
		checkSpace(m.t, m.store, m.fs, m.capacityBytes)
	}
	if m.random.IntN(2) == 0 {
		m.scheduler.Run(time.Minute, func(sched.Runtime) {
			if err := m.store.Close(); err != nil {
				m.t.Errorf("Close: %v", err)
			}
		})
	}
}
