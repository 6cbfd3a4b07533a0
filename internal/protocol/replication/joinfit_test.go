package replication

import "testing"

func TestOneFalseSizeDoesNotInflateTheShare(t *testing.T) {
	plan := joinPlan{queued: []piece{{bytes: 1 << 50}, {bytes: 90}}, running: []piece{{bytes: 100}}}
	if actual := plan.estimateShareBytes(); actual != 300 {
		t.Errorf("estimateShareBytes() = %d, expected 300", actual)
	}
}
