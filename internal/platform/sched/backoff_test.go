package sched

import (
	"testing"
	"time"
)

func TestBackoffDoublesUpToMaxAndResets(t *testing.T) {
	backoff := Backoff{First: 3, Max: 20}
	for range 2 {
		for index, expected := range []time.Duration{3, 6, 12, 20, 20} {
			if actual := backoff.NextDelay(); actual != expected {
				t.Errorf("delay %d is %v, expected %v", index, actual, expected)
			}
		}
		backoff.Reset()
	}
}
