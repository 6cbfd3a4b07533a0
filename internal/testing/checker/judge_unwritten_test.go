package checker

import "testing"

func TestUnavailableUnwrittenKeyNeedsFaultyHolders(t *testing.T) {
	const never = 1e6
	for name, testCase := range map[string]struct {
		addFaults  func(r *testRun)
		isViolated bool
	}{
		"no fault":                {func(*testRun) {}, true},
		"2 stopped holders":       {func(r *testRun) { r.addFault(EffectStopped, 59, 62, r.nodes[1:3]...) }, true},
		"3 stopped holders":       {func(r *testRun) { r.addFault(EffectStopped, 59, 62, r.nodes[1:4]...) }, false},
		"3 recent restarts":       {func(r *testRun) { r.addFault(EffectStopped, 35, 36, r.nodes[1:4]...) }, false},
		"5 old restarts":          {func(r *testRun) { r.addFault(EffectStopped, 10, 11, r.nodes[1:6]...) }, true},
		"3 faults of non-holders": {func(r *testRun) { r.addFault(EffectFull, 59, 62, r.nodes[7:]...) }, true},
		"a loss and 3 old restarts": {func(r *testRun) {
			r.addFault(EffectDeparted, 10, never, r.nodes[1])
			r.addFault(EffectStopped, 10, 11, r.nodes[2:5]...)
		}, true},
		"a loss and 4 old restarts": {func(r *testRun) {
			r.addFault(EffectDeparted, 10, never, r.nodes[1])
			r.addFault(EffectStopped, 10, 11, r.nodes[2:6]...)
		}, false},
	} {
		r := newTestRun()
		testCase.addFaults(r)
		r.Operations = []Operation{{Interval: getTestInterval(65, 66), Method: "GET", Gateway: r.nodes[6], Key: r.key, Index: unwrittenIndex, Status: 503}}
		if verdict := Judge(r.History, nil, 0).Verdicts[promiseReadable]; (verdict.ViolationCount > 0) != testCase.isViolated {
			t.Errorf("%s: the verdict is %+v, expected a violation: %t", name, verdict, testCase.isViolated)
		}
	}
}
