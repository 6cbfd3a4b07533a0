package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestDeficitReportsOnlyLastingGrowth(t *testing.T) {
	var deficit Deficit
	for index, poll := range []struct {
		minCount, maxCount int64
		expected           bool
	}{
		{98, 103, false},
		{100, 100, false},
		{101, 101, false}, // A hint repairs this write.
		{100, 104, false},
		{101, 101, false},
		{101, 101, false},
		{101, 102, true},
	} {
		if actual := deficit.AddPoll(sched.Instant(1+index), poll.minCount, poll.maxCount, 1); actual != poll.expected {
			t.Errorf("poll %d: AddPoll(%d, %d) = %t, expected %t", index, poll.minCount, poll.maxCount, actual, poll.expected)
		}
	}
}
