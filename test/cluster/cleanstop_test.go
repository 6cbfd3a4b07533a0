package cluster_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

func TestMissingKeysAreNotFoundAfterACleanRestartOfAllButOne(t *testing.T) {
	t.Parallel()
	expectNotFoundAfterRestart(t, func([]devnet.Node) {})
}

func TestRestartIsCleanAfterAChown(t *testing.T) {
	t.Parallel()
	expectNotFoundAfterRestart(t, func(returned []devnet.Node) {
		for _, node := range returned {
			requireNoError(t, exec.Command("chown", "-R", fmt.Sprint(os.Getuid()), node.DataDirectory).Run())
		}
	})
}

// expectNotFoundAfterRestart stops a network, calls change, and restarts all nodes but one. With its hour nobody is evicted,
// so the missing member stays one of the group.
func expectNotFoundAfterRestart(t *testing.T, change func(returned []devnet.Node)) {
	cluster, key := startCluster(t, groupSize+1, "1h"), record.ComputeKey([]byte("unwritten"))
	nodes, records := cluster.listNodes(), generateRecords(1, 20)
	writeRecords(t, nodes[0], records)
	waitForPlacement(t, listKeys(records), nodes)
	returned := excludeNodes(nodes, findCloseGroup(key, nodes)[0])
	cluster.runDevnet("down")
	change(returned)
	cluster.runDevnet(append([]string{"restart"}, listNames(returned)...)...)
	connection := connectClient(t, returned[0], client.WithRetries(0))
	waitUntil(t, func() error {
		if _, err := connection.Get(t.Context(), key); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("expected %w, but the read returned: %w", client.ErrNotFound, err)
		}
		return nil
	})
	readRecords(t, returned[0], records)
}

func TestStartReportsALostBootMarker(t *testing.T) {
	t.Parallel()
	if vfs.OpenMemory() == nil {
		t.Skip("the machine has no /dev/shm")
	}
	cluster := startCluster(t, 7, "1m")
	nodes := cluster.listNodes()
	cluster.runDevnet("down")
	statefile.RemoveBootMarker(vfs.OpenMemory(), nodes[0].PublicKey)
	cluster.runDevnet(append([]string{"restart"}, listNames(nodes)...)...)
	for index, node := range nodes[:2] {
		if log, err := os.ReadFile(node.LogFile); err != nil || strings.Contains(string(log), "-v /dev/shm:/dev/shm") != (index == 0) {
			t.Errorf("node %d has the log %q and the error %v, expected the warning only from node 0", index, log, err)
		}
	}
}

func TestDiscardedClusterLeavesNoBootMarker(t *testing.T) {
	t.Parallel()
	memory := vfs.OpenMemory()
	if memory == nil {
		t.Skip("the machine has no /dev/shm")
	}
	cluster := startCluster(t, 7, "1m")
	name := "fenwick-" + cluster.listNodes()[0].PublicKey.String()
	requireNoError(t, cluster.Down())
	_, err := memory.Stat(name)
	requireNoError(t, errors.Join(err, cluster.Discard()))
	if _, err := memory.Stat(name); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat(%s) = %v, expected fs.ErrNotExist", name, err)
	}
}
