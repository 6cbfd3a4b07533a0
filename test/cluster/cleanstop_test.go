package cluster_test

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// With this hour nobody is evicted, so the missing member stays one of the group.
func TestMissingKeysAreNotFoundAfterACleanRestartOfAllButOne(t *testing.T) {
	t.Parallel()
	cluster, key := startCluster(t, groupSize+1, "1h"), record.ComputeKey([]byte("unwritten"))
	nodes, records := cluster.listNodes(), generateRecords(1, 20)
	writeRecords(t, nodes[0], records)
	waitForPlacement(t, listKeys(records), nodes)
	returned := excludeNodes(nodes, findCloseGroup(key, nodes)[0])
	cluster.runDevnet("down")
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
