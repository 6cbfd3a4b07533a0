package join

import (
	"testing"
	"time"
)

func TestFurtherCopyDoesNotRestartTheWaitOfAJoin(t *testing.T) {
	var wait joinWait
	for _, step := range []struct {
		seconds             time.Duration
		isWaiting, expected bool
	}{
		{0, false, false},
		{10, true, false},
		{30, false, false}, // A new view adds keys, whose copy takes 1 s.
		{31, true, false},
		{33, true, false},
		{34, true, true},
		{35, false, false},
	} {
		if actual := wait.update(step.seconds*time.Second, step.isWaiting, time.Second); actual != step.expected {
			t.Errorf("update at %d s = %t, expected %t", step.seconds, actual, step.expected)
		}
	}
}

func TestJoinWaitsBrieflyForASmallRemainder(t *testing.T) {
	var wait joinWait
	for _, step := range []struct {
		seconds        time.Duration
		remainingShare float64
		expected       bool
	}{
		{100, 0.5, false},
		{150, 0.01, false}, // The copy of that share takes 1 s.
		{166, 0.01, false},
		{167, 0.01, true},
		{168, 0.005, true},
	} {
		wait.update(step.seconds*time.Second, true, time.Second)
		if actual := wait.updateRemainder(step.remainingShare, time.Second); actual != step.expected {
			t.Errorf("updateRemainder at %d s = %t, expected %t", step.seconds, actual, step.expected)
		}
	}
}
