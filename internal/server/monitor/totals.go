package monitor

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

const totalsVersion = 1

// savedTotals is the content of health.TotalsFile, in big-endian order and followed by its CRC-32.
type savedTotals struct {
	Version                   uint32
	DeletionCount, FreedBytes int64
}

func (t savedTotals) encode() []byte {
	content, _ := binary.Append(nil, binary.BigEndian, t) // Fails only for a type without a fixed size.
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// deletionLog is the subset of the prune log that the monitor calls. No method does I/O.
type deletionLog interface {
	GetRecoveredCount() (count int64, isRecovered bool)
	GetLostCount() int64
}

// totals counts deletions across restarts. Its file is overwritten without an fsync, so a crash may leave lower values, but never
// a higher count than the prune log's, which is durable first.
type totals struct {
	fs      vfs.FS
	account *quota.Account
	changed sched.Signal
	log     deletionLog
	// earlier is what earlier processes saved.
	earlier savedTotals

	saveLock sched.Mutex // protects the file
	mutex    sync.Mutex  // protects the fields below
	current  savedTotals
	// reclaimedBytes is the part of current.FreedBytes that the filesystem has got back. It never falls.
	reclaimedBytes int64
}

// loadTotals starts from zero if the file is missing or invalid.
func loadTotals(config Config, log deletionLog) *totals {
	t := &totals{log: log, fs: config.FS, account: config.Account, changed: config.Runtime.NewSignal(), saveLock: sched.NewMutex(config.Runtime)}
	content, _ := vfs.ReadFile(config.FS, health.TotalsFile)
	if _, err := binary.Decode(content, binary.BigEndian, &t.current); err != nil || t.current.Version != totalsVersion || !bytes.Equal(content, t.current.encode()) {
		t.current = savedTotals{Version: totalsVersion}
	}
	t.earlier = t.current
	return t
}

// countMissingAtStart returns how many deletions of earlier processes the prune log lacks. It is 0 while the log is unreadable.
func (t *totals) countMissingAtStart() int64 {
	if recoveredCount, isRecovered := t.log.GetRecoveredCount(); isRecovered {
		return max(0, t.earlier.DeletionCount-recoveredCount)
	}
	return 0
}

// update schedules a save of the counters of status, and returns the bytes freed across restarts.
func (t *totals) update(status *api.Status) (freedBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	deletionCount := max(t.current.DeletionCount, t.countMissingAtStart()+status.PrunedCount) // PrunedCount is 0 while the log is unreadable.
	if next := (savedTotals{totalsVersion, deletionCount, t.earlier.FreedBytes + status.Counters.PrunedBytes}); next != t.current {
		t.current = next
		t.changed.Notify()
	}
	t.reclaimedBytes = max(t.reclaimedBytes, t.current.FreedBytes-status.UnreclaimedBytes)
	return t.reclaimedBytes
}

func (t *totals) runSaves() {
	for t.changed.Wait(sched.Forever) {
		_ = t.save() // The next deletion tries again, and a failing disk has its own alarm.
	}
}

func (t *totals) save() error {
	t.saveLock.Lock()
	defer t.saveLock.Unlock()
	t.mutex.Lock()
	current := t.current
	t.mutex.Unlock()
	if current.DeletionCount == 0 {
		return nil
	}
	file, err := t.fs.Open(health.TotalsFile)
	if errors.Is(err, fs.ErrNotExist) {
		if err = t.account.Reserve(quota.PriorityReserve, vfs.BlockSize); err != nil {
			return err
		}
		err = t.account.RetryWithReserve(func() (err error) {
			file, err = t.fs.Create(health.TotalsFile)
			return err
		})
		if err != nil {
			t.account.Release(vfs.BlockSize)
		}
	}
	if err != nil {
		return err
	}
	err = t.account.RetryWithReserve(func() error {
		_, err := file.WriteAt(current.encode(), 0)
		return err
	})
	return errors.Join(err, file.Close())
}

// SaveTotals writes the current counts of deletions, which are otherwise saved within probeInterval.
func (s *Service) SaveTotals() error {
	s.assessNode()
	return s.totals.save()
}

// GetMissingDeletionCount returns how many deletions the node has counted that its prune log is known to lack.
func (s *Service) GetMissingDeletionCount() int64 {
	return s.totals.countMissingAtStart() + s.totals.log.GetLostCount()
}
