package cluster_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func TestHealthFollowsFailedRequests(t *testing.T) {
	t.Parallel()
	cluster, b := startCluster(t, 7, "1h"), startBrowser(t)
	nodes := cluster.listNodes()
	small, entry := nodes[:3], nodes[3]
	for _, node := range small {
		setConfigValue(t, node, "capacity", "4 MiB")
		cluster.runDevnet("restart", node.Name)
		waitForStatus(t, node, "active, voting")
	}
	gateway, err := client.New(entry.Gateway, client.WithRetries(0))
	requireNoError(t, err)
	defer gateway.Close()
	for _, item := range generateLargeRecords(80) {
		_, err = gateway.Put(t.Context(), item.Data)
	}
	if !errors.Is(err, client.ErrGroupFull) {
		t.Fatalf("the last upload returned %v, expected %v", err, client.ErrGroupFull)
	}
	responsible := fmt.Sprintf("%.12s (disk is full)", small[0].Position)
	waitForStatus(t, entry, "CRITICAL", "uploads failed in the last minute", "Uploads fail for 100%", responsible)
	waitForNetworkStatus(t, nodes[4], "CRITICAL", "uploads failed in the last minute", "Uploads fail for 100%", responsible)
	b.waitForDashboard("uploads-failing", entry, "critical", responsible)

	cluster.runDevnet(append([]string{"kill"}, listNames(small)...)...)
	if _, err := gateway.Get(t.Context(), client.Key{1}); err == nil || errors.Is(err, client.ErrNotFound) {
		t.Fatalf("a read with 3 of 7 members down returned %v, expected a failure", err)
	}
	responsible = fmt.Sprintf("%.12s (not responding)", small[0].Position)
	waitForStatus(t, entry, "1 of 1 reads failed", responsible)
	waitForNetworkStatus(t, nodes[4], "1 of 1 reads failed", responsible)
}
