package cluster_test

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

func TestPartitionLastsAcrossRestartUntilHeal(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "5m")
	nodes, records := cluster.listNodes(), generateRecords(7, 100)
	writeRecords(t, nodes[0], records[:50])
	cluster.runDevnet("partition", nodes[0].Name)
	writeRecords(t, nodes[1], records[50:])
	cluster.runDevnet("restart", nodes[0].Name)
	if _, err := connectClient(t, nodes[0]).Get(t.Context(), records[99].Key); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("read on the isolated node returned %v, expected %v", err, client.ErrUnavailable)
	}
	cluster.runDevnet("heal")
	waitForPlacement(t, listKeys(records), nodes)
	readRecords(t, nodes[0], records)
}

func TestRestartedNodesCatchUp(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "5m")
	nodes, records := cluster.listNodes(), generateRecords(8, 150)
	writeRecords(t, nodes[0], records[:50])
	cluster.runDevnet("kill", nodes[1].Name)
	cluster.runDevnet("pause", nodes[2].Name)
	var status struct{ Nodes []devnet.Node }
	requireNoError(t, json.Unmarshal([]byte(cluster.runDevnet("status", "--json")), &status))
	if actual := []devnet.ProcessState{status.Nodes[0].Process, status.Nodes[1].Process, status.Nodes[2].Process}; !slices.Equal(actual, []devnet.ProcessState{"running", "stopped", "paused"}) {
		t.Errorf("process states are %v, expected running, stopped and paused", actual)
	}
	writeRecords(t, nodes[0], records[50:100])

	cluster.runDevnet("resume", nodes[2].Name)
	cluster.runDevnet("restart", "--empty", "--new-address", nodes[1].Name)
	if moved := cluster.listNodes()[1]; moved.PeerAddress == nodes[1].PeerAddress {
		t.Errorf("%s still has address %s", moved.Name, moved.PeerAddress)
	}
	waitForPlacement(t, listKeys(records[:100]), nodes)

	cluster.runDevnet("down")
	cluster.runDevnet("start", "--wait")
	writeRecords(t, nodes[1], records[100:])
	readRecords(t, nodes[2], records)
	waitForPlacement(t, listKeys(records), nodes)
}

func TestOversizedClusterIsRefused(t *testing.T) {
	t.Parallel()
	requireFailure(t, "available memory in MiB", "devnet", "up", "--dir", t.TempDir(), "--nodes", "10000000")
	requireFailure(t, "at least 7", "devnet", "up", "--dir", t.TempDir(), "--nodes", "6")
}

func TestDemoPassesAndLeavesNothing(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	if output := runCommand(t, "demo"); !strings.Contains(output, "The demo passed") {
		t.Errorf("demo printed %q, expected it to pass", output)
	}
	if remaining, _ := filepath.Glob(filepath.Join(directory, "*")); len(remaining) != 0 {
		t.Errorf("demo left %v, expected nothing", remaining)
	}
}
