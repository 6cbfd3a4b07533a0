package scale

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/lab/bench"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

func TestOnlyAReturnWithoutARestartCountsAsAnEvictionOfARunningNode(t *testing.T) {
	path, recorder := filepath.Join(t.TempDir(), "node.log"), newRecorder(time.Now())
	writeReturns := func(count int) {
		if err := os.WriteFile(path, []byte(strings.Repeat(bench.ReturnLogMessage+"\n", count)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeReturns(1) // It precedes the run.
	node := newTrackedNode(0, devnet.Node{LogFile: path}, recorder)
	node.expectReturn()
	writeReturns(4)
	node.addToInterval()
	if counts := recorder.takeInterval(time.Now()).Counts; counts[results.ReturnCount] != 1 || counts[results.RunningEvictionCount] != 2 {
		t.Errorf("the counts are %v, expected 1 return and 2 evictions of a running node", counts)
	}
}

func TestARestartExplainsNoReturnAfterALease(t *testing.T) {
	path, recorder := filepath.Join(t.TempDir(), "node.log"), newRecorder(time.Now())
	node := newTrackedNode(0, devnet.Node{LogFile: path}, recorder)
	node.isReturnExpected = true
	node.noteStatus(&api.Status{State: identity.StateActive, LacksLease: true})
	if !node.isReturnExpected {
		t.Error("a node without a lease may yet find that it was evicted")
	}
	node.noteStatus(&api.Status{State: identity.StateActive})
	if err := os.WriteFile(path, []byte(bench.ReturnLogMessage+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if node.addToInterval(); recorder.takeInterval(time.Now()).Counts[results.RunningEvictionCount] != 1 {
		t.Error("the eviction of the running node was not counted")
	}
}

func TestExitsAndEvictionsBetweenRunsAreViolations(t *testing.T) {
	path, line := filepath.Join(t.TempDir(), "node.log"), bench.ReturnLogMessage+"\n"
	if err := os.WriteFile(path, []byte(line), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name          string
		pid, otherPID int
		logOffset     int
		expected      string
	}{
		{"undisturbed", 7, 8, len(line), ""},
		{"exited", 0, 8, len(line), "node-0 has exited by itself"},
		{"evicted", 7, 8, 0, "node-0 was evicted"},
		{"restarted by the user", 9, 8, 0, ""},
		{"whole host stopped", 0, 0, len(line), ""},
		{"evicted before the host stopped", 0, 0, 0, "node-0 was evicted"},
	} {
		nodes := []devnet.Node{{Name: "node-0", PID: test.pid, LogFile: path}, {Name: "node-1", PID: test.otherPID}, {Name: "node-2"}}
		err := checkProcesses(map[string]processRecord{"node-0": {PID: 7, LogOffset: int64(test.logOffset)}}, nodes)
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: got the error %v, expected %q", test.name, err, test.expected)
		}
	}
}

func TestAnUnplannedExitIsAViolation(t *testing.T) {
	recorder := newRecorder(time.Now())
	node := newTrackedNode(0, devnet.Node{Name: "node-0", PID: 1 << 30}, recorder)
	if pid := node.addToInterval(); pid != 0 || recorder.countViolations() != 1 || !node.getState().HasAny(results.StateDown) {
		t.Errorf("got the process %d, %d violations and the state %b", pid, recorder.countViolations(), node.getState())
	}
}
