package cluster_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func TestUnequalDisksTakeAShareThatFits(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, "devnet", "up", "--dir", directory, "--nodes", "8", "--rings", "8", "--capacity", "800MB")
	cluster, records := openCluster(t, directory), generateRecords(21, 400)
	writeRecords(t, cluster.listNodes()[0], records)
	cluster.runDevnet("add", "--capacity", "70MB")
	cluster.runDevnet("add", "--count", "2", "--capacity", "200MB")

	nodes := cluster.listNodes()
	tooSmall, members := nodes[8], excludeNodes(nodes, nodes[8])
	waitForPlacement(t, listKeys(records), members)
	for _, node := range nodes[9:] {
		status, err := node.FetchStatus(t.Context())
		if count := status.RingPositions.GetPrefixes().CountAssigned(); err != nil || count != 2 || status.RingPositions != node.RingPositions || status.RecordCount == 0 {
			t.Errorf("%s is on %d rings with %d records (error %v), expected the 2 rings of its certificate and some records", node.Name, count, status.RecordCount, err)
		}
	}
	status, err := tooSmall.FetchStatus(t.Context())
	hasAlarm := slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "capacity of 70 MB is too small") })
	if err != nil || !hasAlarm || status.State != client.StateJoining || len(status.Responsibility) > 0 {
		t.Errorf("%s has status %+v (error %v), expected it to stay joining, with an alarm and no keys", tooSmall.Name, status, err)
	}

	arguments := []string{"prune-log", "verify", "--network", cluster.GetNetworkPath(), "--gateway", nodes[0].Gateway}
	for _, node := range members {
		arguments = append(arguments, filepath.Join(node.DataDirectory, "prune-log"))
	}
	runCommand(t, arguments...)
}
