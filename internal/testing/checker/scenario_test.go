package checker

import (
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestReadScenario(t *testing.T) {
	for text, expected := range map[string]string{
		"\uFEFFnode_count = 9\r\nfaults = [{ at = '1m', kind = 'kill' }]\r\n": "",
		"nodes = 9":                       "nodes",
		"node_count = 6":                  "node_count is 6",
		"hour = 'long'":                   "invalid duration",
		"faults = [{ kind = 'explode' }]": `"explode"`,
		"faults = [{ kind = 'kill', select = 'odd' }]": `"odd"`,
		"faults = [{ kind = 'kill', near = 1.0 }]":     "near is 1",
	} {
		_, err := ReadScenario(writeTestFile(t, filepath.Join(t.TempDir(), "scenario.toml"), []byte(text)))
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("ReadScenario(%q) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestDrawFaultsFollowsTheSeed(t *testing.T) {
	scenario := NewScenario()
	scenario.Random.Duration.Duration = time.Hour
	first, kinds := scenario.drawFaults(true), map[string]bool{}
	for _, spec := range first {
		kinds[spec.Kind] = true
	}
	if len(kinds) != len(faultKinds)-4 || kinds[kindUpgrade] || !reflect.DeepEqual(first, scenario.drawFaults(true)) {
		t.Errorf("drew %d of %d kinds, expected all but the upgrade and the operator's 3 steps, or other faults from the same seed", len(kinds), len(faultKinds))
	}
	if scenario.Seed++; reflect.DeepEqual(first, scenario.drawFaults(true)) {
		t.Error("drew the same faults from another seed")
	}
}

func TestSpreadLeavesEveryGroupAQuorum(t *testing.T) {
	checkSpread(t, 1, 1)
	checkSpread(t, 2, 0)
}

func checkSpread(t *testing.T, ringCount, minReservedCount int) {
	founders := make([]process, 40)
	for index := range founders {
		founders[index].Position = Hash{byte(6 * index)}
		founders[index].RingPositions = []*Hash{{byte(6 * index)}, {byte(6 * (7 * index % 40))}}[:ringCount]
	}
	nodes, random := newPool(founders), rand.New(rand.NewPCG(1, 1))
	for range founders {
		nodes.reserveNodes(FaultSpec{}, Hash{}, random)
	}
	for point := range 256 {
		reserved := 0
		for _, position := range buildLayout(founders).findNearest(Hash{byte(point)}, groupSize, nil) {
			if nodes.reserved[position] {
				reserved++
			}
		}
		if reserved < minReservedCount || reserved > maxDownCount {
			t.Fatalf("the group of point %d has %d reserved nodes, expected %d to 2", point, reserved, minReservedCount)
		}
	}
}
