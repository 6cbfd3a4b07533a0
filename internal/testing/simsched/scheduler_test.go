package simsched

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func newScheduler(t *testing.T) *Scheduler {
	scheduler := New(1)
	t.Cleanup(scheduler.Close)
	return scheduler
}

func TestSeedDeterminesOrder(t *testing.T) {
	recordOrder := func(seed uint64) (order []int) {
		scheduler := New(seed)
		defer scheduler.Close()
		process := scheduler.NewProcess("node")
		for index := range 20 {
			process.Go(func() {
				sched.Sleep(process, time.Second)
				order = append(order, index)
			})
		}
		scheduler.RunFor(time.Second)
		return order
	}
	first, repeated, other := recordOrder(1), recordOrder(1), recordOrder(2)
	if len(first) != 20 || !slices.Equal(first, repeated) || slices.Equal(first, other) {
		t.Errorf("orders for seeds 1, 1 and 2 = %v, %v and %v", first, repeated, other)
	}
}

func TestSignal(t *testing.T) {
	scheduler := newScheduler(t)
	scheduler.Run(time.Hour, func(process sched.Runtime) {
		signal := process.NewSignal()
		signal.Notify()
		signal.Notify()
		if !signal.Wait(0) || signal.Wait(0) {
			t.Error("two notifications did not collapse into one")
		}
		if signal.Wait(time.Second) || scheduler.Now() != time.Second {
			t.Errorf("Wait(1s) did not time out at 1s; time is %v", scheduler.Now())
		}
		scheduler.After(time.Second, signal.Notify)
		if !signal.Wait(time.Minute) || scheduler.Now() != 2*time.Second {
			t.Errorf("Wait(1m) was not notified at 2s; time is %v", scheduler.Now())
		}
	})
}

func TestPauseDefersTasksAndCallbacks(t *testing.T) {
	scheduler := newScheduler(t)
	process := scheduler.NewProcess("node")
	start := process.Now()
	var times []time.Duration
	recordTime := func() { times = append(times, process.Now().Sub(start)) }
	process.Go(func() {
		sched.Sleep(process, 2*time.Second)
		recordTime()
	})
	scheduler.RunFor(time.Second)
	process.Pause()
	process.Post(recordTime)
	scheduler.After(9*time.Second, process.Resume)
	scheduler.RunFor(time.Minute)
	if expected := []time.Duration{10 * time.Second, 10 * time.Second}; !slices.Equal(times, expected) {
		t.Errorf("times = %v, expected %v", times, expected)
	}
}

func TestCrashEndsEveryTask(t *testing.T) {
	goroutineCount := runtime.NumGoroutine()
	scheduler := New(1)
	process := scheduler.NewProcess("node")
	reportRun := func() { t.Error("code ran after the crash") }
	for _, timeout := range []time.Duration{time.Minute, sched.Forever} {
		process.Go(func() {
			defer sched.Sleep(process, time.Second)
			sched.Sleep(process, timeout)
			reportRun()
		})
	}
	scheduler.RunFor(time.Second)
	process.Pause()
	process.Go(reportRun)
	process.Post(reportRun)
	scheduler.RunFor(time.Second)
	process.Crash()
	scheduler.RunFor(time.Hour)
	scheduler.Close()
	if process.GetTaskCount() != 0 || runtime.NumGoroutine() > goroutineCount {
		t.Errorf("%d tasks and %d goroutines remain, expected 0 and %d", process.GetTaskCount(), runtime.NumGoroutine(), goroutineCount)
	}
}

func TestPanicsPropagate(t *testing.T) {
	for expected, main := range map[string]func(sched.Runtime){
		"main at 0s: defect": func(sched.Runtime) { panic("defect") },
		"did not return":     func(process sched.Runtime) { sched.Sleep(process, sched.Forever) },
		"livelock": func(process sched.Runtime) {
			for signal := process.NewSignal(); ; {
				signal.Wait(0)
			}
		},
	} {
		t.Run(expected, func(t *testing.T) {
			defer func() {
				if message := fmt.Sprint(recover()); !strings.Contains(message, expected) {
					t.Errorf("panic message = %q, expected it to contain %q", message, expected)
				}
			}()
			newScheduler(t).Run(time.Hour, main)
		})
	}
}

func BenchmarkTaskSwitch(b *testing.B) {
	scheduler := New(1)
	defer scheduler.Close()
	scheduler.Run(sched.Forever, func(process sched.Runtime) {
		for b.Loop() {
			sched.Sleep(process, time.Millisecond)
		}
	})
}
