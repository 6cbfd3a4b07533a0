package quorum

import "testing"

func TestPanelThresholdsAreMinimal(t *testing.T) {
	for panelSize := 1; panelSize <= PanelSize; panelSize++ {
		for count := 0; count <= panelSize; count++ {
			actual := [3]bool{count >= OverOneThird(panelSize), count >= Majority(panelSize), count >= TwoThirds(panelSize)}
			if expected := [3]bool{3*count > panelSize, 2*count > panelSize, 3*count >= 2*panelSize}; actual != expected {
				t.Errorf("%d of %d members reach the thresholds (1/3, 1/2, 2/3): %v, expected %v", count, panelSize, actual, expected)
			}
		}
		if OverOneThird(panelSize)+TwoThirds(panelSize) <= panelSize {
			t.Errorf("a lease quorum and an eviction quorum are disjoint in a panel of %d", panelSize)
		}
	}
}
