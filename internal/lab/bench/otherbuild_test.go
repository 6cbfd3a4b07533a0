package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestOtherBuildCreatesAndAddsItsNodes(t *testing.T) {
	directory := t.TempDir()
	wrapper, logPath := filepath.Join(directory, "wrapper"), filepath.Join(directory, "commands")
	script := fmt.Sprintf("#!/bin/sh\necho \"$1 $2\" >>%q\nexec %q \"$@\"\n", logPath, fenwickExecutable)
	if err := os.WriteFile(wrapper, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), t.Name(), Prune{NodeCount: 7, NewcomerCount: 1, RecordCount: 100, RecordSize: 1 << 10}, Options{
		Executable: wrapper, IsOtherBuild: true, Directory: t.TempDir(), Seed: 1, Timeout: 2 * time.Minute, ProbeBytes: 1 << 20, Progress: t.Output(),
	})
	if err != nil || len(report.Violations) > 0 {
		t.Fatalf("Run returned error %v and report %+v", err, report)
	}
	commands, err := os.ReadFile(logPath)
	for _, expected := range []string{"devnet up", "devnet add"} {
		if !strings.Contains(string(commands), expected) {
			t.Errorf("the other build ran %q (error %v), expected %q", commands, err, expected)
		}
	}
}

// The other build gives each newcomer one ring point that differs from the plan, which changes the surplus that the paused nodes block.
func TestReclaimEndsWithTheRingsOfAnotherBuild(t *testing.T) {
	sizes := WaveSizes{NodeCount: 14, NewcomerCount: 7, RecordCount: 3000, Rates: Rates{Reads: 20}, Hour: time.Hour, BaselineDuration: time.Millisecond}
	report, err := Run(t.Context(), t.Name(), Reclaim{sizes, 2}, Options{
		Executable: fenwickExecutable, IsOtherBuild: true, Directory: t.TempDir(), Seed: 1, Timeout: time.Minute, RingCount: 4, ProbeBytes: 1 << 20, Progress: t.Output(),
	})
	isInvalid := func(violation error) bool { return !errors.Is(violation, ErrLatencyBound) }
	if err != nil || slices.ContainsFunc(report.Violations, isInvalid) || !(report.GetFigure("unprovable_copy_count") > 0) {
		t.Fatalf("Run returned error %v and report %+v, expected a valid run with blocked surplus", err, report)
	}
}
