package cluster_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
)

func TestRevokeCountsNoBlockedJoiner(t *testing.T) {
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

	requireFailure(t, "does not count (small_capacity)", cluster.buildRevokeArguments(nodes[0].Gateway, nodes[1])...)
	waitForMembers(groupSize)
}

// The replacements cannot become active before the revocation, because 3 of 7 members are lost.
func TestRevokeAfterALossCountsRunningJoiners(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize, "1h")
	founders := cluster.listNodes()
	entry, lost := founders[0], founders[4:]
	cluster.runDevnet(append([]string{"kill"}, listNames(lost)...)...)
	cluster.runDevnet("add", "--count", "3")
	joiners, connection := excludeNodes(cluster.listNodes(), founders...), connectClient(t, entry)
	waitUntil(t, func() error {
		members, err := connection.ListMembers(t.Context())
		if err == nil && len(members) != len(founders)+len(joiners) {
			return fmt.Errorf("%s lists %d members, expected %d", entry.Name, len(members), len(founders)+len(joiners))
		}
		return err
	})
	arguments := cluster.buildRevokeArguments(entry.Gateway, lost...)
	cluster.runDevnet("kill", joiners[0].Name)
	requireFailure(t, "does not count (unreachable)", arguments...)
	cluster.runDevnet("restart", joiners[0].Name)
	waitUntil(t, func() error {
		_, _, err := executeCommand(t, arguments...)
		return err
	})
	requireNoError(t, cluster.WaitUntilVoting(createContext(t), joiners))
}

// The joiners report no problem of their own, and cannot become active, because 3 of 7 members are lost.
func TestRevokeOfAWorkingMemberNeedsActiveReplacements(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize, "1h")
	founders := cluster.listNodes()
	cluster.runDevnet(append([]string{"kill"}, listNames(founders[4:])...)...)
	cluster.runDevnet("add", "--count", "4")
	arguments := cluster.buildRevokeArguments(founders[0].Gateway, founders[3:]...)
	waitUntil(t, func() error {
		_, stderr, err := executeCommand(t, arguments...)
		if err == nil {
			t.Fatalf("revoke of %s succeeded, expected a refusal", founders[3].Name)
		}
		return checkContains(stderr, founders[3].Position.String()+" is not known to be lost")
	})
	waitUntil(t, func() error {
		_, _, err := executeCommand(t, append(arguments, "--force")...)
		return err
	})
}
