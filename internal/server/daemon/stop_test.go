package daemon

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestStopWaitsForASlowDiskButNotForAHungOne(t *testing.T) {
	for syncLatency, isSuccessExpected := range map[time.Duration]bool{30 * time.Second: true, time.Hour: false} {
		scheduler, filesystem := simsched.New(1), memfs.New(1)
		scheduler.Run(time.Hour, func(runtime sched.Runtime) {
			filesystem.SetInterceptor(func(memfs.Operation, string) error {
				sched.Sleep(runtime, syncLatency)
				return nil
			})
			disk, startedAt := diskhealth.Wrap(runtime, filesystem), runtime.Now()
			err := runStop(runtime, disk, func() (err error) {
				for range 4 {
					err = disk.SyncDirectory(".")
				}
				return err
			})
			if elapsed := runtime.Now().Sub(startedAt); (err == nil) != isSuccessExpected || err != nil && elapsed > maxStopHang+stopCheckInterval {
				t.Errorf("with fsyncs of %v, runStop = %v after %v, expected success: %t", syncLatency, err, elapsed, isSuccessExpected)
			}
		})
		scheduler.Close()
	}
}
