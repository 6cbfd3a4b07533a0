package qos

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/sim/simsched"
)

type loadedRuntime struct {
	sched.Runtime
	isOverloaded bool
}

func (r *loadedRuntime) IsOverloaded() bool { return r.isOverloaded }

func TestJobsWaitOnlyOnOverloadedMachineThatServesReads(t *testing.T) {
	const jobBytes, chunkBytes = minBytesPerSecond, 64 << 10
	for _, testCase := range []struct {
		isOverloaded, isServingReads bool
		expected                     time.Duration
	}{{true, true, time.Second}, {false, true, 0}, {true, false, 0}} {
		scheduler := simsched.New(1)
		t.Cleanup(scheduler.Close)
		runtime := &loadedRuntime{scheduler.NewProcess("node"), testCase.isOverloaded}
		governor, elapsed := NewGovernor(runtime, Options{}, func() float64 { return 0 }), sched.Forever
		scheduler.RunFor(2 * foregroundTimeout)
		runtime.Go(func() {
			startedAt := runtime.Now()
			if testCase.isServingReads {
				governor.ObserveRead(SourceDisk, startedAt, time.Millisecond)
			}
			governor.Run(Flow{Class: ClassAudit}, jobBytes, sched.Forever, func(yielder *Yielder) {
				for range jobBytes / chunkBytes {
					yielder.AddBytes(chunkBytes)
				}
			})
			elapsed = runtime.Now().Sub(startedAt)
		})
		scheduler.RunFor(time.Minute)
		if (elapsed - testCase.expected).Abs() > 50*time.Millisecond {
			t.Errorf("%+v: one second of work at the guaranteed rate took %v", testCase, elapsed)
		}
	}
}
