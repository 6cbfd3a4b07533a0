package load

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestFailuresDoNotHideSlowestSuccess(t *testing.T) {
	var measurement Measurement
	measurement.addSample(4*time.Second, 0, time.Millisecond, 0, errors.New("refused"))
	measurement.addSample(3*time.Second, 0, 700*time.Millisecond, 0, nil)
	measurement.addSample(2*time.Second, 0, time.Minute, 0, errors.New("timeout"))
	measurement.addSample(5*time.Second, 0, 10*time.Millisecond, 0, nil)
	successes, failures := measurement.SplitByOutcome()
	actual := []float64{successes.ComputeLatency(1), successes.FindSlowestTime(), failures.ComputeScheduledTime(0), failures.ComputeScheduledTime(1)}
	if expected := []float64{700, 3000, 2000, 4000}; !slices.Equal(actual, expected) {
		t.Errorf("slowest latency, its time, and times of the first and last failure are %v ms, expected %v", actual, expected)
	}
}
