package bench

import (
	"fmt"
	"os"
	"path/filepath"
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
