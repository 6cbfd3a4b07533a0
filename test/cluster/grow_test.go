package cluster_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

func TestGrowthMovesEveryFileToItsNearestNodes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 12, "1h")
	founders := cluster.listNodes()
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	requireNoError(t, err)
	inputDirectory, largest := t.TempDir(), make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(largest) // ChaCha8.Read never returns an error.
	requireNoError(t, os.WriteFile(filepath.Join(inputDirectory, "empty"), nil, 0o644))
	requireNoError(t, os.WriteFile(filepath.Join(inputDirectory, "largest"), largest, 0o644))

	var records []record.Record
	manifest := runCommand(t, "put", "--gateway", founders[0].Gateway, inputDirectory, filepath.Join(strings.TrimSpace(string(goRoot)), "src", "net"))
	for line := range strings.SplitSeq(manifest, "\n") {
		key, path, _ := strings.Cut(line, "  ")
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		if records = append(records, record.New(data)); record.ComputeKey(data).String() != key {
			t.Fatalf("put printed key %s for %s, expected %s", key, path, record.ComputeKey(data))
		}
	}
	keys := listKeys(records)
	if len(keys) < 200 || !slices.Contains(keys, record.ComputeKey(nil)) || !slices.Contains(keys, record.ComputeKey(largest)) {
		t.Fatalf("put printed %d keys, expected at least 200 with those of the empty and the largest file", len(keys))
	}
	waitForPlacement(t, keys, founders)

	cluster.runDevnet("add", "--count", "6")
	nodes := cluster.listNodes()
	waitForPlacement(t, keys, nodes)
	readRecords(t, nodes[17], records)
	verifyLogs(t, cluster, nodes[0], nodes)

	cluster.runDevnet("down")
	before, after := computePlacement(keys, founders), computePlacement(keys, nodes)
	vanishedCount := 0
	for _, node := range nodes {
		if stored := listStoredKeys(t, node); !slices.Equal(stored, after[node.Name]) {
			t.Errorf("the disk of %s holds %d keys, which are not the %d expected", node.Name, len(stored), len(after[node.Name]))
		}
		vanished := slices.DeleteFunc(before[node.Name], func(key record.Key) bool { return slices.Contains(after[node.Name], key) })
		requireLoggedDeletions(t, node, vanished)
		vanishedCount += len(vanished)
	}
	if vanishedCount < len(keys) {
		t.Errorf("%d copies moved, expected at least %d", vanishedCount, len(keys))
	}
}

func TestLeaveHandsOffEveryRecord(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 9, "1h")
	nodes, records := cluster.listNodes(), generateRecords(2, 300)
	keys := listKeys(records)
	writeRecords(t, nodes[0], records)
	waitForPlacement(t, keys, nodes)

	runCommand(t, "leave", "--gateway", nodes[2].Gateway)
	requireNoError(t, cluster.WaitUntilStopped(createContext(t), nodes[2].Name))
	cluster.runDevnet("leave", nodes[3].Name)
	remaining := excludeNodes(nodes, nodes[2:4]...)
	waitForPlacement(t, keys, remaining)
	for _, node := range nodes[2:4] {
		if stored := listStoredKeys(t, node); len(stored) != 0 {
			t.Errorf("%s holds %d records after its leave, expected none", node.Name, len(stored))
		}
		requireLoggedDeletions(t, node, computePlacement(keys, nodes)[node.Name])
	}
	verifyLogs(t, cluster, nodes[0], nodes)
	readRecords(t, nodes[8], records)
	requireFailure(t, "7", "leave", "--gateway", nodes[0].Gateway)
}

func verifyLogs(t *testing.T, cluster *testCluster, entryNode devnet.Node, nodes []devnet.Node) {
	t.Helper()
	arguments := []string{"prune-log", "verify", "--network", cluster.GetNetworkPath(), "--gateway", entryNode.Gateway}
	for _, node := range nodes {
		arguments = append(arguments, filepath.Join(node.DataDirectory, "prune-log"))
	}
	runCommand(t, arguments...)
}

// listStoredKeys returns the ascending keys on the disk of a stopped node.
func listStoredKeys(t *testing.T, node devnet.Node) (keys []record.Key) {
	t.Helper()
	for text := range strings.FieldsSeq(runCommand(t, "store", "list", "--data-dir", node.DataDirectory)) {
		key, err := record.ParseKey(text)
		requireNoError(t, err)
		keys = append(keys, key)
	}
	return slices.SortedFunc(slices.Values(keys), record.Key.Compare)
}

// requireLoggedDeletions requires a confirmed deletion with at least 6 provers in node's log for each of keys.
func requireLoggedDeletions(t *testing.T, node devnet.Node, keys []record.Key) {
	t.Helper()
	isLogged := map[record.Key]bool{}
	for line := range strings.Lines(runCommand(t, "prune-log", "show", filepath.Join(node.DataDirectory, "prune-log"))) {
		var deletion struct {
			Key       record.Key
			Pruner    string
			Provers   []string
			Confirmed bool
		}
		requireNoError(t, json.Unmarshal([]byte(line), &deletion))
		if deletion.Confirmed && len(deletion.Provers) >= 6 && deletion.Pruner == node.Position.String() {
			isLogged[deletion.Key] = true
		}
	}
	for _, key := range keys {
		if !isLogged[key] {
			t.Fatalf("the log of %s has no confirmed deletion of %s", node.Name, key)
		}
	}
}
