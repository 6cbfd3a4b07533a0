package monitor

import (
	"errors"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// damageTotalsFile is apart from health.TotalsFile, which an operator may have to delete for another reason.
const damageTotalsFile = "damage-totals"

// savedTotals is the content of health.TotalsFile.
type savedTotals struct{ DeletionCount, FreedBytes int64 }

// damageTotals is the content of damageTotalsFile. ReplacedAt is the Unix time at which ReplacedCount last grew.
type damageTotals struct{ ReplacedCount, ReplacedAt int64 }

// deletionLog is the subset of the prune log that the monitor calls. No method does I/O.
type deletionLog interface {
	GetRecoveredCount() (count int64, isRecovered bool)
	GetLostCount() int64
}

// totals counts deletions and replaced copies across restarts. A crash may leave lower values, but never a higher count of deletions
// than the prune log's, which is durable first.
type totals struct {
	fs      vfs.FS
	account *quota.Account
	changed sched.Signal
	log     deletionLog
	// earlier and earlierDamage are what earlier processes saved.
	earlier       savedTotals
	earlierDamage damageTotals

	saveLock    sched.Mutex // protects the files and savedDamage
	savedDamage damageTotals

	mutex         sync.Mutex // protects the fields below
	current       savedTotals
	currentDamage damageTotals
	// reclaimedBytes is the part of current.FreedBytes that the filesystem has got back. It never falls.
	reclaimedBytes int64
}

// loadTotals starts from zero where a file is missing or invalid.
func loadTotals(config Config, log deletionLog) *totals {
	t := &totals{log: log, fs: config.FS, account: config.Account, changed: config.Runtime.NewSignal(), saveLock: sched.NewMutex(config.Runtime)}
	t.earlier, t.earlierDamage = readTotals[savedTotals](t.fs, health.TotalsFile), readTotals[damageTotals](t.fs, damageTotalsFile)
	t.current, t.currentDamage, t.savedDamage = t.earlier, t.earlierDamage, t.earlierDamage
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
	if next := (savedTotals{deletionCount, t.earlier.FreedBytes + status.Counters.PrunedBytes}); next != t.current {
		t.current = next
		t.changed.Notify()
	}
	t.reclaimedBytes = max(t.reclaimedBytes, t.current.FreedBytes-status.UnreclaimedBytes)
	return t.reclaimedBytes
}

// updateDamage schedules a save of the process's replacedCount, and returns the totals across restarts.
func (t *totals) updateDamage(replacedCount int64, now time.Time) damageTotals {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if totalCount := t.earlierDamage.ReplacedCount + replacedCount; totalCount > t.currentDamage.ReplacedCount {
		t.currentDamage = damageTotals{totalCount, now.Unix()}
		t.changed.Notify()
	}
	return t.currentDamage
}

func (t *totals) runSaves() {
	for t.changed.Wait(sched.Forever) {
		_ = t.save() // The next change tries again, and a failing disk has its own alarm.
	}
}

func (t *totals) save() (err error) {
	t.saveLock.Lock()
	defer t.saveLock.Unlock()
	t.mutex.Lock()
	current, damage := t.current, t.currentDamage
	t.mutex.Unlock()
	if damage != t.savedDamage {
		if err = writeTotals(t.fs, t.account, damageTotalsFile, damage, true); err == nil {
			t.savedDamage = damage
		}
	}
	if current.DeletionCount == 0 {
		return err
	}
	return errors.Join(err, writeTotals(t.fs, t.account, health.TotalsFile, current, false)) // It changes with every deletion.
}

// SaveTotals writes the current counts of deletions and replaced copies, which are otherwise saved within probeInterval.
func (s *Service) SaveTotals() error {
	s.assessNode()
	return s.totals.save()
}

// GetMissingDeletionCount returns how many deletions the node has counted that its prune log is known to lack.
func (s *Service) GetMissingDeletionCount() int64 {
	return s.totals.countMissingAtStart() + s.totals.log.GetLostCount()
}
