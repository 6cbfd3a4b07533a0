package sched

import "testing"

func TestParseRunnableCount(t *testing.T) {
	for load, expected := range map[string]int{"0.20 0.18 0.12 3/80 11206\n": 3, "8200.00 1.00 1.00 1234/9000 7\n": 1234, "": 0, "0.20 0.18": 0} {
		if actual := parseRunnableCount([]byte(load)); actual != expected {
			t.Errorf("parseRunnableCount(%q) = %d, expected %d", load, actual, expected)
		}
	}
}
