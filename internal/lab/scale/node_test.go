package scale

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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

func TestAnUnplannedExitIsAViolation(t *testing.T) {
	recorder := newRecorder(time.Now())
	node := newTrackedNode(0, devnet.Node{Name: "node-0", PID: 1 << 30}, recorder)
	if pid := node.addToInterval(); pid != 0 || recorder.countViolations() != 1 || !node.getState().HasAny(results.StateDown) {
		t.Errorf("got the process %d, %d violations and the state %b", pid, recorder.countViolations(), node.getState())
	}
}
