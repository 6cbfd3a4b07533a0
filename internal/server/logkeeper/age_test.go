package logkeeper

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// restartKeeper returns a service on the disk of s, with a new scheduler. The caller no longer runs that of s.
func restartKeeper(t *testing.T, s *Service) (*Service, *simsched.Scheduler) {
	scheduler, config := simsched.New(2), s.Config
	t.Cleanup(scheduler.Close)
	config.Runtime = scheduler.NewProcess("keeper")
	scheduler.RunFor(1000 * time.Hour) // The origin of a monotonic clock is arbitrary.
	return Start(config), scheduler
}

func TestKeptLogExpiresAfterItsRunningTime(t *testing.T) {
	for name, testCase := range map[string]struct {
		departureContent  string
		isDiskFull        bool
		remainingDuration time.Duration
	}{
		"saved age":        {"", false, 4 * time.Hour},
		"full disk":        {"", true, 4 * time.Hour},
		"earlier version":  {"version 1, uptime -36000000000000 ns\n", false, 10 * time.Hour},
		"damaged age file": {"version 2, age 36000000000000\x00", false, 10 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			s, scheduler := startKeeper(t, 1<<30, 10*time.Hour)
			log := storeCopy(s, placement.Position{}, 1, "abc", "abc")
			scheduler.RunFor(6*time.Hour + time.Minute)
			if testCase.departureContent != "" {
				if err := vfs.ReplaceFile(s.FS, getDeparturePath(&log), []byte(testCase.departureContent)); err != nil {
					t.Fatal(err)
				}
			}
			if testCase.isDiskFull {
				s.FS.(*memfs.FS).SetLimit(1)
			}
			s, scheduler = restartKeeper(t, s)
			scheduler.RunFor(testCase.remainingDuration - time.Minute)
			for _, expectedCount := range []int{1, 0} {
				if logs, err := s.listKeptLogs(); len(logs) != expectedCount {
					t.Errorf("the node keeps %d logs (error %v), expected %d", len(logs), err, expectedCount)
				}
				scheduler.RunFor(2 * time.Minute)
			}
		})
	}
}

func TestCopiesOfOneLeaveKeepTheirOrderAfterARestart(t *testing.T) {
	s, _ := startKeeper(t, 1<<30, time.Hour)
	earlier, later := storeCopy(s, placement.Position{}, 1, "a", "a"), storeCopy(s, placement.Position{}, 1, "ab", "ab")
	s, _ = restartKeeper(t, s)
	logs := []api.KeptLog{later, earlier}
	if s.sortByLeave(logs); logs[1] != later {
		t.Errorf("the last copy is %v, expected the longer one, %v", logs[1], later)
	}
}
