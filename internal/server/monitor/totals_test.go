package monitor

import (
	"encoding/hex"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// fakeLog is a prune log that is unreadable while count is nil.
type fakeLog struct{ count *int64 }

func (*fakeLog) GetLostCount() int64 { return 0 }

func (l *fakeLog) GetRecoveredCount() (int64, bool) {
	if l.count == nil {
		return 0, false
	}
	return *l.count, true
}

func TestUnreadableLogIsComparedOnlyOnceItHasBeenRead(t *testing.T) {
	const savedCount = 10
	for _, loggedCount := range []int64{savedCount, 7} {
		config, log := Config{Runtime: sched.System{}, FS: memfs.New(1)}, &fakeLog{}
		if err := vfs.ReplaceFile(config.FS, health.TotalsFile, encodeTotals(savedTotals{DeletionCount: savedCount})); err != nil {
			t.Fatal(err)
		}
		s := New(config, log, false)
		if s.totals.update(&api.Status{}); s.GetMissingDeletionCount() != 0 || s.totals.current.DeletionCount != savedCount {
			t.Errorf("with an unreadable log, %d deletions are missing of %d, expected 0 of %d", s.GetMissingDeletionCount(), s.totals.current.DeletionCount, savedCount)
		}
		log.count = &loggedCount
		if s.totals.update(&api.Status{PrunedCount: loggedCount + 1}); s.GetMissingDeletionCount() != savedCount-loggedCount || s.totals.current.DeletionCount != savedCount+1 {
			t.Errorf("with %d logged deletions, %d are missing of %d, expected %d of %d", loggedCount, s.GetMissingDeletionCount(), s.totals.current.DeletionCount, savedCount-loggedCount, savedCount+1)
		}
	}
}

func TestUnreclaimedBytesAreNotFreed(t *testing.T) {
	s := New(Config{Runtime: sched.System{}, FS: memfs.New(1)}, &fakeLog{}, false)
	for _, step := range []struct{ unreclaimedBytes, expected int64 }{{1100, 0}, {400, 600}, {0, 1000}, {300, 1000}} {
		status := api.Status{UnreclaimedBytes: step.unreclaimedBytes, Counters: api.Counters{PrunedBytes: 1000}}
		if actual := s.totals.update(&status); actual != step.expected {
			t.Errorf("%d of 1000 pruned bytes are freed with %d unreclaimed, expected %d", actual, step.unreclaimedBytes, step.expected)
		}
	}
}

func TestTotalsOfEarlierReleasesAreRead(t *testing.T) {
	content, _ := hex.DecodeString("00000001000000000000000300000000000003e834025582") // As 216cdb68 saves 3 deletions of 1,000 bytes.
	for length := range len(content) + 1 {
		fs, expected := memfs.New(1), savedTotals{}
		if length == len(content) {
			expected = savedTotals{DeletionCount: 3, FreedBytes: 1000}
		}
		err := vfs.ReplaceFile(fs, health.TotalsFile, content[:length])
		if actual := readTotals[savedTotals](fs, health.TotalsFile); err != nil || actual != expected {
			t.Errorf("the first %d bytes give %+v and the error %v, expected %+v", length, actual, err, expected)
		}
	}
}
