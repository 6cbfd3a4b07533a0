package daemon

import (
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Nothing acknowledged depends on the state that a stop saves, but the next start is clean only with it.
const (
	stopCheckInterval = 5 * time.Second
	// maxStopHang is longer than diskhealth.HangTimeout, which one group commit can exceed on a slow disk that works.
	maxStopHang = time.Minute
	// maxStopDuration covers a hang in a file that the monitor does not observe. The units in deploy/ allow more.
	maxStopDuration = 5 * time.Minute
)

// runStop returns the result of stop, or an error once disk has failed or hangs.
func runStop(runtime sched.Runtime, disk *diskhealth.Monitor, stop func() error) error {
	results, startedAt := sched.NewQueue[error](runtime), runtime.Now()
	runtime.Go(func() { results.Push(stop()) })
	for {
		if err, isFinished := results.Pop(stopCheckInterval); isFinished {
			return err
		}
		switch hang := disk.MeasureHang(); {
		case disk.GetFailure() != nil:
			return fmt.Errorf("save node state: the disk has failed: %w", disk.GetFailure())
		case hang > maxStopHang:
			return fmt.Errorf("save node state: a disk operation has been running for %v, limit %v", hang.Round(time.Second), maxStopHang)
		case runtime.Now().Sub(startedAt) >= maxStopDuration:
			return fmt.Errorf("save node state: the disk did not finish within %v", maxStopDuration)
		}
		disk.StartProbe(disk.TakeTicket()) // It shows a hang even if stop waits in a file that the monitor does not observe.
	}
}
