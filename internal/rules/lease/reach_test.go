package lease

import "testing"

func TestReachSample(t *testing.T) {
	for _, testCase := range []struct {
		panelCount, reachedCount, panelSize int
		expected                            bool
	}{{6, 10, 16, true}, {5, 16, 16, false}, {16, 9, 16, false}, {8, 7, 15, false}, {8, 17, 16, false}, {8, 200, 200, false}, {8, 0, 0, false}} {
		var sample ReachSample
		for range testCase.panelCount {
			sample.AddPanel(testCase.reachedCount, testCase.panelSize)
		}
		if actual := sample.IsMajority(); actual != testCase.expected {
			t.Errorf("%+v: IsMajority = %t", testCase, actual)
		}
	}
}
