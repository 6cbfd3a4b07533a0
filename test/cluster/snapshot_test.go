package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

// The steps are those of docs/authority.md.
func TestSnapshotsRetireAMemberThatCanStillReturn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize+2, "24s")
	nodes, records := cluster.listNodes(), generateRecords(1, 50)
	entry, departed := nodes[0], nodes[groupSize+1]
	writeRecords(t, entry, records)
	flags := []string{"--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", entry.Gateway}
	allKeys := strings.Repeat("0", 64) + "-" + strings.Repeat("F", 64)
	requireFailure(t, "no member is retired", append([]string{"network", "accept-loss", allKeys}, flags...)...)
	requireFailure(t, "expected FIRST-LAST", append([]string{"network", "accept-loss", "00-ff"}, flags...)...)
	cluster.runDevnet("kill", departed.Name)
	waitForPlacement(t, listKeys(records), nodes[:groupSize+1])

	connection := connectClient(t, entry)
	waitUntil(t, func() error {
		members, err := connection.ListMembers(t.Context())
		if err != nil || !slices.ContainsFunc(members, func(member client.Member) bool { return member.Position == departed.Position }) {
			return err
		}
		_, stderr, _ := executeCommand(t, append([]string{"network", "snapshot"}, flags...)...) // It refuses until the checkpoints exist.
		return fmt.Errorf("the gateway still lists the departed member; the last command printed %q", stderr)
	})
	if output := runCommand(t, append([]string{"network", "accept-loss", allKeys}, flags...)...); output != "Accepted the loss in 1 ranges." {
		t.Errorf("accept-loss printed %q", output)
	}
	cluster.runDevnet("restart", departed.Name)
	waitForPlacement(t, listKeys(records), nodes)
}
