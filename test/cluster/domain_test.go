package cluster_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

func startClusterWithDomains(t *testing.T, nodeCount, domainCount string) *testCluster {
	directory := t.TempDir()
	runCommand(t, "devnet", "up", "--dir", directory, "--nodes", nodeCount, "--domains", domainCount, "--hour", "5m")
	return openCluster(t, directory)
}

func TestArchiveOutlastsTheLossOfADomain(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithDomains(t, "12", "6")
	cluster.runDevnet("add")
	nodes, records := cluster.listNodes(), generateRecords(1, 200)
	waitForNodeStatus(t, func(status client.Status) bool { return status.Voting }, nodes...)
	writeRecords(t, nodes[1], records)
	waitForPlacement(t, listKeys(records), nodes)
	isLost := func(node devnet.Node) bool { return node.Domain == "domain-0" }
	lost := []devnet.Node{nodes[0], nodes[6], nodes[12]}
	members, err := connectClient(t, nodes[1]).ListMembers(t.Context())
	requireNoError(t, err)
	for _, member := range members {
		index := slices.IndexFunc(nodes, func(node devnet.Node) bool { return node.Position == member.Position })
		if member.Domain != nodes[index].Domain || isLost(nodes[index]) != (index%6 == 0) {
			t.Errorf("%s has domain %q in the devnet and %q in the table", nodes[index].Name, nodes[index].Domain, member.Domain)
		}
	}
	for _, item := range records {
		if others := slices.DeleteFunc(findCloseGroup(item.Key, nodes), isLost); len(others) < 5 {
			t.Fatalf("the group of %s has %d members outside domain-0, expected at least 5", item.Key, len(others))
		}
	}
	domains := cluster.fetchNetworkStatus().Domains
	if largest := domains.Largest; domains.Count != 6 || domains.ViolatingKeyShare > 0 || len(domains.Warnings) > 0 ||
		largest.Name != "domain-0" || largest.MemberCount != 3 || largest.UnwritableShare > 0 || largest.RemainingCopyShares[5] == 0 {
		t.Errorf("domains are %+v with the largest %+v", domains, largest)
	}
	cluster.runDevnet(append([]string{"kill"}, listNames(lost)...)...)
	readRecords(t, nodes[1], records)
	writeRecords(t, nodes[1], generateRecords(2, 100))
}

func TestTooFewDomainsGiveWarnings(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithDomains(t, "7", "2")
	var status api.NetworkStatus
	waitUntil(t, func() error { // On a busy machine a member can miss the timeout of its report, and 3 such members are critical.
		if status = cluster.fetchNetworkStatus(); status.UnreachableCount+status.UnsurveyedCount > 0 {
			return errors.New(status.Summary)
		}
		return nil
	})
	if domains := status.Domains; status.Health != api.HealthWarning || len(domains.Warnings) != 2 ||
		domains.ViolatingKeyShare < 0.999 || domains.Largest.UnwritableShare < 0.999 {
		t.Errorf("health is %s: %s Domains are %+v with the largest %+v", status.Health, status.Summary, domains, domains.Largest)
	}
	admit := []string{"admit", "--authority-dir", cluster.GetAuthorityDirectory(), identity.GenerateKey().Public().String()}
	for expected, arguments := range map[string][]string{
		"shares a group with 2 or more": admit, "has also admitted members": {"devnet", "invite", "--dir", cluster.directory},
	} {
		_, stderr, err := executeCommand(t, append(arguments, "--domain", "domain-0")...)
		for _, text := range []string{expected, "is 2, below 4", "has 62% of the network"} {
			if err != nil || !strings.Contains(stderr, text) {
				t.Errorf("%s returned %v and printed %q, expected a warning with %q", arguments[0], err, stderr, text)
			}
		}
	}
}
