package bench

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// requireError fails unless err contains expected, or is nil if expected is empty.
func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestCheckPlacement(t *testing.T) {
	positions := placement.SpreadPositions(16)
	// The node at positions[8], 0x88..., is responsible for the keys from 0x50... to 0xc0....
	before, first, last, after := record.Key{0x4f}, record.Key{0x51}, record.Key{0xbf}, record.Key{0xc1}
	expected := newLayout(placement.NewRingOf(positions), []record.Entry{{Key: after}, {Key: last}, {Key: first}, {Key: before}})
	for _, testCase := range []struct {
		name     string
		heldKeys []record.Key
		expected string
	}{
		{"exact", []record.Key{first, last}, ""},
		{"unacknowledged record in range", []record.Key{first, {0x80}, last}, ""},
		{"missing replica", []record.Key{first, {0x80}}, "1 missing replicas, such as bf00"},
		{"surplus replicas", []record.Key{before, first, last, after}, "2 surplus replicas, such as 4f00"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			requireError(t, expected.checkPlacement(positions[8], testCase.heldKeys), testCase.expected)
		})
	}
}

func TestCheckDeletionsLogged(t *testing.T) {
	storedKeys := []record.Key{{3}, {1}, {2}}
	requireError(t, checkDeletionsLogged(slices.Clone(storedKeys), []record.Key{{2}}, []record.Key{{1}, {3}}), "")
	requireError(t, checkDeletionsLogged(storedKeys, []record.Key{{2}}, []record.Key{{1}}), "1 copies vanished without a log entry, such as 0300")
}

func TestSpaceCheckCountsBlocksAndNotLengths(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "segment")
	for _, testCase := range []struct {
		writtenBytes       int
		largeDeletionCount int64
		expected           string
	}{{1 << 20, 0, ""}, {16 << 20, 0, "space not reclaimed"}, {3 << 20, 256, ""}, {3 << 20, 128, "space not reclaimed"}, {4 << 20, 256, "space not reclaimed"}, {4 << 20, 4096, "space not reclaimed"}} {
		writeError := errors.Join(os.WriteFile(path, bytes.Repeat([]byte{1}, testCase.writtenBytes), 0o600), os.Truncate(path, 64<<20))
		usage, err := measureStore(directory)
		requireError(t, errors.Join(writeError, err), "")
		requireError(t, checkAllocatedBytes(usage, 256, 1<<20, testCase.largeDeletionCount), testCase.expected)
	}
}

func TestSpaceCheckAllowsOnlyAnExistingBoundedFooterCache(t *testing.T) {
	const recordCount, recordBytes = 1000, 5 << 20
	const limitWithoutCache = recordBytes + 96*recordCount + 1<<20
	for usage, expected := range map[storeUsage]string{
		{limitWithoutCache + 1, 0}:           "space not reclaimed",
		{limitWithoutCache + 40_001, 40_000}: "space not reclaimed",
		{limitWithoutCache + 80_000, 80_000}: "",
		{limitWithoutCache + 80_001, 80_001}: "space not reclaimed",
	} {
		requireError(t, checkAllocatedBytes(usage, recordCount, recordBytes, 0), expected)
	}
}

func TestUnmeasuredLatencyVoidsRun(t *testing.T) {
	report := &Report{}
	report.Add("read_p99_ms", 1)
	report.Add("worst_read_p99_ms", new(load.Measurement).ComputeWorstLatency(0.99, time.Second))
	report.checkLatency("upload_p99_ms", 50)
	report.checkLatency("worst_read_p99_ms", 50)
	report.checkLatency("read_p99_ms", 2*report.GetFigure("baseline_read_p99_ms"))
	if len(report.Violations) != 3 {
		t.Errorf("Violations = %v, expected one for each of the 3 checks", report.Violations)
	}
}

func TestReportOfVoidRun(t *testing.T) {
	report := &Report{Benchmark: "reclaim", Seed: 7}
	report.AddHeadline("time_to_reclaim_seconds", 1.5)
	report.Add("upload_p99_ms", 50)
	report.Add("read_p99_ms", math.Inf(1))
	report.checkLatency("upload_p99_ms", 50)
	report.checkLatency("read_p99_ms", 50)
	var output strings.Builder
	requireError(t, errors.Join(report.WriteText(&output), report.WriteJSON(&output, map[string]string{"nodes": "32"})), "")
	const expected = `benchmark reclaim
seed 7
upload_p99_ms 50
read_p99_ms +Inf
violation latency bound exceeded: read_p99_ms is +Inf, expected at most 50
time_to_reclaim_seconds 1.500
valid false
{"benchmark":"reclaim","seed":"7","parameters":{"nodes":"32"},"figures":{"read_p99_ms":null,"time_to_reclaim_seconds":1.5,"upload_p99_ms":50},` +
		`"violations":["latency bound exceeded: read_p99_ms is +Inf, expected at most 50"],"valid":false}
`
	if output.String() != expected {
		t.Errorf("output is\n%s\nexpected\n%s", &output, expected)
	}
}

func TestBlockedRangeHasFiveProversAndSurplus(t *testing.T) {
	for _, sizes := range [][3]int{{32, 16, 1}, {12, 6, 1}, {8, 4, 1}, {32, 16, 32}, {8, 4, 32}} {
		var nodes []*node
		prefixes := placement.SpreadPrefixes(sizes[0], sizes[2])
		for index, position := range placement.SpreadPositions(sizes[0]) {
			nodes = append(nodes, &node{position: position, prefixes: prefixes[index]})
		}
		blocked, err := planBlockedRange(nodes, sizes[1])
		if err != nil {
			t.Fatal(err)
		}
		blocked.setFinalRing(buildRing(listHolders(nodes), planNewcomers(listHolders(nodes), sizes[1])))
		if !blocked.firstRange.Contains(minFirstCellEnd) || sizes[2] == 1 && blocked.firstRange.First != (record.Key{}) || !blocked.keys.Covers(blocked.firstRange) {
			t.Errorf("%v: first range %v must start at key zero and lie within the blocked keys %v", sizes, blocked.firstRange, blocked.keys)
		}
		oldRing := buildRing(listHolders(nodes))
		for _, ring := range []*placement.Ring{oldRing, blocked.finalRing} {
			for cell := range ring.SplitCells(blocked.keys) {
				if !cell.Group.Contains(blocked.paused[0].position) || !cell.Group.Contains(blocked.paused[1].position) {
					t.Errorf("%v: the group of %v lacks a paused node", sizes, cell.Range)
				}
			}
		}
		if slices.Equal(oldRing.FindGroup(minFirstCellEnd), blocked.finalRing.FindGroup(minFirstCellEnd)) {
			t.Errorf("%v: the wave displaces no holder of key zero", sizes)
		}
	}
}
