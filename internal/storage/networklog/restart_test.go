package networklog

import (
	"testing"
	"time"
)

func TestSelectStart(t *testing.T) {
	const previousEnd, tolerance = 1000, 10 * time.Nanosecond
	for _, testCase := range []struct {
		name         string
		wallTime     int64
		wasRecording bool
		expected     int64
	}{
		{"correct clock", 1005, false, 1006},
		{"clock that has drifted", 990, false, 1001},
		{"rotation after the clock was set back", 5, true, 1001},
		{"restart after the clock was set back", 5, false, 1031},
	} {
		if actual := SelectStart(testCase.wallTime, previousEnd, testCase.wasRecording, tolerance); actual != testCase.expected {
			t.Errorf("%s: the start is %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}
