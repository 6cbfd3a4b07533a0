package diskhealth

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestHangToleranceFollowsASlowSyncAndExpires(t *testing.T) {
	runWithMonitor(func(f *fixture) {
		requireNoError(writeAndSync(f.file, 0))
		if actual, expected := f.GetHangTolerance(), toleranceFactor*syncLatency; actual != expected || f.MeasureHang() != 0 {
			t.Errorf("after an fsync, the tolerance is %v and the hang %v, expected %v and 0", actual, f.MeasureHang(), expected)
		}
		if sched.Sleep(f.runtime, 2*toleranceFactor*syncLatency); f.GetHangTolerance() != 0 {
			t.Errorf("the tolerance of an idle disk is %v, expected 0", f.GetHangTolerance())
		}
		f.runtime.Go(func() { requireNoError(writeAndSync(f.file, 0)) })
		if sched.Sleep(f.runtime, syncLatency/2); f.GetHangTolerance() != toleranceFactor*syncLatency/2 {
			t.Errorf("the tolerance during an fsync is %v, expected %v", f.GetHangTolerance(), toleranceFactor*syncLatency/2)
		}
	})
}
