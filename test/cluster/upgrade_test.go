package cluster_test

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// archiveLockPort is below the ports of a devnet.
const archiveLockPort = "16000"

// openReleaseArchive extracts a devnet that testdata/write-release-archive has written. Its addresses are fixed, so concurrent runs take turns.
func openReleaseArchive(t *testing.T, release string) *testCluster {
	directory := t.TempDir()
	if output, err := exec.Command("tar", "-xzf", filepath.Join("testdata", release+".tar.gz"), "--no-same-owner", "-C", directory).CombinedOutput(); err != nil {
		t.Fatalf("extract %s: %v\n%s", release, err, output)
	}
	opened, err := devnet.Open(directory)
	requireNoError(t, err)
	nodes, err := opened.ListNodes()
	requireNoError(t, err)
	gateway, err := url.Parse(nodes[0].Gateway)
	requireNoError(t, err)
	waitUntil(t, func() error {
		listener, err := net.Listen("tcp", net.JoinHostPort(gateway.Hostname(), archiveLockPort))
		if err == nil {
			t.Cleanup(func() { requireNoError(t, listener.Close()) })
		}
		return err
	})
	return openCluster(t, directory)
}

// readKeyColumn returns the key that starts each line of a file of the cluster.
func (c *testCluster) readKeyColumn(name string) (keys []record.Key) {
	content, err := os.ReadFile(filepath.Join(c.directory, name))
	requireNoError(c.t, err)
	for line := range strings.Lines(string(content)) {
		var key record.Key
		requireNoError(c.t, key.UnmarshalText([]byte(strings.Fields(line)[0])))
		keys = append(keys, key)
	}
	if len(keys) == 0 {
		c.t.Fatalf("%s has no key", name)
	}
	return keys
}

func TestUpgradeFromRelease(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"edc7aa7", "42cce5c", "a6acd1e", "aa26e3ce", "216cdb68"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			cluster := openReleaseArchive(t, release)
			nodes := cluster.listNodes()
			leaver, evicted, members := nodes[0], nodes[1], nodes[3:]
			for _, node := range append([]devnet.Node{evicted}, members...) {
				checkStoreOpensWhole(t, cluster, node)
			}
			checkLogsOpenWhole(t, cluster)

			keys := cluster.readKeyColumn("records.sha256")
			cluster.runDevnet(append([]string{"restart"}, listNames(members)...)...)
			waitForPlacement(t, keys, members)
			gateway := connectClient(t, members[0])
			listed, err := gateway.ListMembers(t.Context())
			requireNoError(t, err)
			if activeCount := len(slices.DeleteFunc(listed, func(member client.Member) bool { return member.State != client.StateActive })); activeCount != len(members) {
				t.Errorf("%d members are active, expected %d", activeCount, len(members))
			}
			runCommand(t, "node", "--data-dir", leaver.DataDirectory) // It stays out, and so exits.

			cluster.runDevnet("restart", evicted.Name)
			waitForPlacement(t, keys, append(members, evicted))
			runCommand(t, "restore", "--gateway", evicted.Gateway, "--output", t.TempDir(), filepath.Join(cluster.directory, "records.sha256"))
			for _, unwritten := range generateRecords(63, 50) {
				waitUntil(t, func() error {
					if _, err := gateway.Get(t.Context(), unwritten.Key); !errors.Is(err, client.ErrNotFound) {
						return fmt.Errorf("Get(%s) returned %v, expected ErrNotFound", unwritten.Key, err) //nolint:errorlint // err may be nil.
					}
					return nil
				})
			}
			runCommand(t, "network", "delegate", "--role", "registrar", evicted.PublicKey.String(),
				"--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", evicted.Gateway)
			invited := cluster.newInvitee(0)
			runCommand(t, invited.buildJoinArguments(runCommand(t, "invite", "--data-dir", evicted.DataDirectory))...)
			invited.startNode()
			waitForPlacement(t, keys, append(members, evicted, invited.Node))

			logs := t.TempDir()
			fetchArguments := []string{"prune-log", "fetch", "--all", "--gateway", evicted.Gateway, logs}
			if release == "42cce5c" { // Its leaver handed over no manifest.
				requireFailure(t, "without a manifest", fetchArguments...)
				requireFailure(t, "incomplete: 1 failures", fetchArguments...)
			} else {
				runCommand(t, fetchArguments...)
			}
			runCommand(t, "prune-log", "verify", "--network", cluster.GetNetworkPath(), logs)
		})
	}
}

// checkStoreOpensWhole runs node alone, so that no repair hides a loss, and compares its keys with those that the release listed.
func checkStoreOpensWhole(t *testing.T, cluster *testCluster, node devnet.Node) {
	cluster.runDevnet("restart", node.Name)
	connection := connectClient(t, node)
	actual, err := connection.ListLocalKeys(t.Context())
	requireNoError(t, err)
	status, err := connection.GetStatus(t.Context())
	requireNoError(t, err)
	if expected := cluster.readKeyColumn(node.Name + ".keys"); !slices.Equal(actual, expected) || status.DamagedCount != 0 || len(status.Alarms) != 0 {
		t.Errorf("%s has %d keys, %d damaged records and the alarms %q; expected the %d keys of the release and no damage", node.Name, len(actual), status.DamagedCount, status.Alarms, len(expected))
	}
	cluster.runDevnet("kill", node.Name)
}

// checkLogsOpenWhole verifies the logs of all nodes, and compares the number of deletions with the one that the release counted.
func checkLogsOpenWhole(t *testing.T, cluster *testCluster) {
	paths, _ := filepath.Glob(filepath.Join(cluster.directory, "node-*", "prune-log"))
	runCommand(t, append([]string{"prune-log", "verify", "--network", cluster.GetNetworkPath()}, paths...)...)
	content, err := os.ReadFile(filepath.Join(cluster.directory, "deletion-count"))
	requireNoError(t, err)
	actual := strings.Count(runCommand(t, append([]string{"prune-log", "show"}, paths...)...), "\n") + 1
	if expected := strings.TrimSpace(string(content)); strconv.Itoa(actual) != expected {
		t.Errorf("the logs have %d deletions, expected %s", actual, expected)
	}
}
