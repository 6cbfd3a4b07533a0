package sim

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

const (
	storeDirectory = "store"
	// probeFileName is the file that a node syncs to test its device. It holds no record.
	probeFileName     = storeDirectory + "/probe"
	tombstoneFileName = storeDirectory + "/tombstones"
	// endsFileName only reports losses to a starting node. store.ListIntactKeys does not read it.
	endsFileName = storeDirectory + "/ends"
)

// disk is a member's filesystem, its faults, and what the checks last found on it.
type disk struct {
	fs *memfs.FS
	// syncLatency is the limit of a random fsync latency. Other operations take a tenth of it.
	syncLatency time.Duration
	// logSyncLatency is added to each fsync of the prune log.
	logSyncLatency time.Duration
	hungUntil      time.Duration
	// isFailing, if set, decides whether an operation fails with EIO.
	isFailing    func(operation memfs.Operation) bool
	failureCount int
	// trigger, if set, is called just before each operation takes effect. It may stop or pause the node.
	trigger func(operation memfs.Operation, name string)

	// keys has the records that a restart would find intact, and intents the latest synced log entries that allow a deletion of each key.
	keys    map[record.Key]bool
	intents map[record.Key][]*loggedIntent
	// listedKeys is the result of the last listing, which was of the clone listedFS.
	listedFS   *memfs.FS
	listedKeys []record.Key
	// lostDuplicates has the keys of which a fault has destroyed one synced copy, but not the last, since the last convergence.
	// Each value is the highest tombstoneSyncCount at which a discard of the other copy is excused.
	lostDuplicates     map[record.Key]int
	tombstoneSyncCount int
	// isReplaced is set once the member was given an empty or an old disk.
	isReplaced bool
	// hasDamagedLog is set once a fault has changed the prune log.
	hasDamagedLog              bool
	isStoreSynced, isLogSynced bool
}

func (s *simulation) newDisk() *disk {
	return &disk{
		fs: memfs.New(s.random.Uint64()), syncLatency: drawOne[time.Duration](s, 1, 5, 5, 30) * time.Millisecond,
		keys: map[record.Key]bool{}, intents: map[record.Key][]*loggedIntent{}, lostDuplicates: map[record.Key]int{},
	}
}

// countErrors returns the number of I/O errors that faults have injected so far.
func (d *disk) countErrors() int { return d.failureCount + d.fs.GetDeviceErrorCount() }

// attachDisk makes every operation on m's filesystem a scheduling point.
func (s *simulation) attachDisk(m *member) {
	d := m.disk
	d.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
		isSync := operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory
		latency := d.syncLatency / 10
		if isSync {
			latency = d.syncLatency
		}
		if isSync && strings.HasPrefix(name, prunelog.Directory) {
			latency += d.logSyncLatency
		}
		s.sleep(s.drawDuration(latency))
		for s.scheduler.Now() < d.hungUntil {
			s.sleep(d.hungUntil - s.scheduler.Now())
		}
		if d.trigger != nil {
			d.trigger(operation, name)
			s.sleep(1) // A pause or a crash takes effect here.
		}
		if s.options.LogMessages {
			s.logEvent("    %v disk: %s %s", m, operation, name)
		}
		if isSync && name == tombstoneFileName {
			d.tombstoneSyncCount++
		}
		if isSync && name != probeFileName {
			s.markSynced(m, name == "." || strings.HasPrefix(name, storeDirectory), name == "." || strings.HasPrefix(name, prunelog.Directory))
		}
		if d.isFailing != nil && d.isFailing(operation) {
			d.failureCount++
			return syscall.EIO
		}
		return nil
	})
}

// markSynced has m's disk inspected before the next step or check.
func (s *simulation) markSynced(m *member, isStoreSynced, isLogSynced bool) {
	m.disk.isStoreSynced, m.disk.isLogSynced = m.disk.isStoreSynced || isStoreSynced, m.disk.isLogSynced || isLogSynced
	if (isStoreSynced || isLogSynced) && !slices.Contains(s.syncedMembers, m) {
		s.syncedMembers = append(s.syncedMembers, m)
	}
}
