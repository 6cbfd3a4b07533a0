package cluster_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestKnownBugRevokeCountsBlockedJoiners(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, "devnet", "up", "--dir", directory, "--nodes", fmt.Sprint(groupSize), "--rings", "1", "--hour", "1h")
	cluster := openCluster(t, directory)
	cluster.runDevnet("add", "--capacity", "300MB")
	nodes := cluster.listNodes()
	entry, joiner := connectClient(t, nodes[0]), connectClient(t, nodes[groupSize])
	waitUntil(t, func() error {
		if err := joiner.CheckReady(t.Context()); err == nil || !strings.Contains(err.Error(), "capacity is too small") {
			return fmt.Errorf("CheckReady returned %q, expected an error about the capacity", fmt.Sprint(err))
		}
		return nil
	})
	waitForMembers := func(activeCount int) {
		waitUntil(t, func() error {
			members, err := entry.ListMembers(t.Context())
			stateCounts := map[client.State]int{}
			for _, member := range members {
				stateCounts[member.State]++
			}
			if err == nil && (stateCounts[client.StateActive] != activeCount || stateCounts[client.StateJoining] != 1) {
				return fmt.Errorf("member states are %v, expected %d active and 1 joining", stateCounts, activeCount)
			}
			return err
		})
	}
	waitForMembers(groupSize)

	var symptom error
	_, stderr, err := executeCommand(t, "revoke", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", nodes[0].Gateway, nodes[1].Position.String())
	if err == nil {
		waitForMembers(groupSize - 1)
		symptom = fmt.Errorf("revoke of a running member left %d active members, and the only joiner cannot become active", groupSize-1)
	} else if !strings.Contains(stderr, "revocation would leave") {
		t.Fatalf("revoke: %v\n%s", err, stderr)
	}
	knownbug.Expect(t, "revoke-counts-blocked-joiners", symptom)
}
