package replication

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
