package diskhealth

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

// slowFixture is a monitor whose operations on a name take latencies[name].
type slowFixture struct {
	*Monitor
	scheduler *simsched.Scheduler
	process   *simsched.Process
	latencies map[string]time.Duration
}

func newSlowFixture(t *testing.T) *slowFixture {
	scheduler, filesystem := simsched.New(1), memfs.New(1)
	t.Cleanup(scheduler.Close)
	f := &slowFixture{scheduler: scheduler, process: scheduler.NewProcess("node"), latencies: map[string]time.Duration{}}
	f.Monitor = Wrap(f.process, filesystem)
	filesystem.SetInterceptor(func(_ memfs.Operation, name string) error {
		sched.Sleep(f.process, f.latencies[name])
		return nil
	})
	return f
}

func (f *slowFixture) startRead(latency time.Duration) {
	f.latencies[latency.String()] = latency
	f.process.Go(func() { _, _ = f.Stat(latency.String()) })
	f.scheduler.RunFor(time.Millisecond)
}

func TestOneHungReadIsReportedWhileOthersFinish(t *testing.T) {
	f := newSlowFixture(t)
	f.startRead(time.Minute)
	for range HangTimeout/time.Second + 1 {
		f.startRead(time.Millisecond)
		f.scheduler.RunFor(time.Second)
	}
	if f.CheckHung() == nil {
		t.Errorf("CheckHung = nil after %v of one read, expected an error", f.MeasureHang())
	}
	if f.scheduler.RunFor(time.Minute); f.MeasureHang() != 0 {
		t.Errorf("MeasureHang = %v after the read, expected 0", f.MeasureHang())
	}
}

func TestLongQueueOfReadsIsNoHang(t *testing.T) {
	f := newSlowFixture(t)
	for position := range time.Duration(60) {
		f.startRead((position + 1) * time.Second)
	}
	if f.scheduler.RunFor(2 * HangTimeout); f.CheckHung() != nil {
		t.Errorf("CheckHung = %v while a read finishes every second, expected nil", f.CheckHung())
	}
}

func TestPausedProcessIsNoHang(t *testing.T) {
	f := newSlowFixture(t)
	f.StartPauseDetection()
	f.latencies["directory"] = time.Hour
	f.process.Go(func() { _ = f.MakeDirectory("directory") })
	f.startRead(time.Hour)
	f.process.Pause()
	f.scheduler.RunFor(10 * HangTimeout)
	errBeforeTick := f.CheckHung()
	f.process.Resume()
	if f.scheduler.RunFor(time.Second); errBeforeTick != nil || f.CheckHung() != nil {
		t.Errorf("CheckHung = %v at the end of a pause and %v after it, expected nil", errBeforeTick, f.CheckHung())
	}
	if f.scheduler.RunFor(HangTimeout); f.CheckHung() == nil {
		t.Errorf("CheckHung = nil after %v of running time, expected an error", HangTimeout)
	}
}

func TestReadThatTimesOutLeaksNoPermit(t *testing.T) {
	f := newSlowFixture(t)
	for round := range 2 {
		readCount, busyCount := 0, 0
		for range 2 * maxReadCounts[ReadWhole] {
			f.process.Go(func() {
				err := f.RunRead(ReadWhole, time.Second, func() {
					readCount++
					sched.Sleep(f.process, time.Minute)
				})
				if errors.Is(err, ErrBusy) {
					busyCount++
				}
			})
		}
		if f.scheduler.RunFor(time.Hour); readCount != maxReadCounts[ReadWhole] || busyCount != readCount {
			t.Errorf("round %d: %d reads and %d refusals, expected %d of each", round, readCount, busyCount, maxReadCounts[ReadWhole])
		}
	}
}
