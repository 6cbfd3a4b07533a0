package flow

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestBacklog(t *testing.T) {
	const size, writeCount, senderCount = 1 << 20, 200, 2
	for name, test := range map[string]struct {
		// The disk stores one record at a time in duration, and one arrives in each interval.
		duration, interval         time.Duration
		minAdmitted, maxAdmitted   int
		minCreditSum, maxCreditSum int
	}{
		"fast disk":      {10 * time.Millisecond, 20 * time.Millisecond, writeCount, writeCount, 0, 0},
		"burst":          {5 * time.Millisecond, 0, writeCount, writeCount, 0, 0},
		"twice the load": {500 * time.Millisecond, 250 * time.Millisecond, 120, 140, 8 * size, 14 * size},
		"hung disk":      {10 * time.Minute, 100 * time.Millisecond, initialCreditBytes / size, initialCreditBytes / size, 0, 0},
	} {
		runWithLink(t, func(runtime sched.Runtime, _ *Link) {
			backlog, disk, admittedCount, creditBytes := NewBacklog(runtime), sched.NewMutex(runtime), 0, 0
			for index := range writeCount {
				runtime.Go(func() {
					granted, isAdmitted := backlog.RunWrite(positions[index%senderCount], size, func() {
						admittedCount++
						disk.Lock()
						sched.Sleep(runtime, test.duration)
						disk.Unlock()
					})
					if isAdmitted {
						creditBytes = granted
					}
				})
				sched.Sleep(runtime, test.interval)
			}
			sched.Sleep(runtime, time.Second)
			creditSum := senderCount * creditBytes
			if admittedCount < test.minAdmitted || admittedCount > test.maxAdmitted || creditSum < test.minCreditSum || creditSum > test.maxCreditSum {
				t.Errorf("%s: %d writes were admitted and the credits are %d bytes, expected %+v", name, admittedCount, creditSum, test)
			}
		})
	}
}
