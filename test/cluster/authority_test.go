package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

func TestRestoredAuthorityAdmitsAfterTheFoundersLeft(t *testing.T) {
	t.Parallel()
	cluster, backup := startCluster(t, groupSize, "1m"), t.TempDir()
	founders := cluster.listNodes()
	requireNoError(t, os.CopyFS(backup, os.DirFS(cluster.GetAuthorityDirectory())))
	cluster.runDevnet("add", "--count", "7")
	successors := excludeNodes(cluster.listNodes(), founders...)
	requireNoError(t, cluster.WaitUntilVoting(createContext(t), successors))
	for _, founder := range founders {
		waitUntil(t, func() error {
			_, _, err := executeCommand(t, "leave", "--no-wait", "--data-dir", founder.DataDirectory)
			return err
		})
	}
	requireNoError(t, cluster.WaitUntilStopped(createContext(t), listNames(founders)...))

	// The cluster's loopback address with a port that the cluster does not assign.
	host, _, _ := strings.Cut(strings.TrimPrefix(successors[0].Gateway, "http://"), ":")
	newcomer := devnet.Node{Gateway: "http://" + host + ":16383", DataDirectory: t.TempDir()}
	publicKey := runCommand(t, "init", "--data-dir", newcomer.DataDirectory, "--capacity", "1 GiB",
		"--listen", "/ip4/"+host+"/tcp/0", "--gateway-listen", host+":16383", "--nat-traversal=false")
	certificatePath := filepath.Join(t.TempDir(), "certificate.json")
	admission := runCommand(t, "admit", "--authority-dir", backup, "--gateway", successors[0].Gateway, publicKey)
	requireNoError(t, os.WriteFile(certificatePath, []byte(admission), 0o644))
	process := exec.CommandContext(t.Context(), binaryPath, "node", "--data-dir", newcomer.DataDirectory, "--network", cluster.GetNetworkPath(), "--certificate", certificatePath)
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the context kills it.
	connection := connectClient(t, newcomer)
	waitUntil(t, func() error { return connection.CheckReady(t.Context()) })

	runCommand(t, "revoke", "--authority-dir", backup, "--gateway", successors[0].Gateway, successors[1].Position.String())
}

func TestAdmitSuggestsGatewayOnlyForLaterMembers(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "authority")
	createNode := func() string { return runCommand(t, "init", "--data-dir", t.TempDir(), "--capacity", "1 GiB") }
	arguments, founderKey := []string{"network", "init", "--authority-dir", directory}, ""
	for range groupSize {
		founderKey = createNode()
		arguments = append(arguments, founderKey+"@/ip4/127.0.0.1/tcp/7420")
	}
	runCommand(t, arguments...)
	for publicKey, expected := range map[string]bool{founderKey: false, createNode(): true} {
		_, stderr, err := executeCommand(t, "admit", "--authority-dir", directory, publicKey)
		requireNoError(t, err)
		if actual := strings.Contains(stderr, "--gateway"); actual != expected {
			t.Errorf("admit suggests --gateway: %t, expected %t; stderr %q", actual, expected, stderr)
		}
	}
}

func TestRevokeSucceedsOnlyIfAnotherMemberHasIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize+2, "1h")
	nodes := cluster.listNodes()
	revokeThroughTarget := func(target devnet.Node) error {
		_, _, err := executeCommand(t, "revoke", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", target.Gateway, target.Position.String())
		return err
	}
	requireNoError(t, revokeThroughTarget(nodes[0]))
	cluster.runDevnet("kill", nodes[0].Name)
	connection := connectClient(t, nodes[2])
	waitUntil(t, func() error {
		members, err := connection.ListMembers(t.Context())
		if err == nil && members[0].State != client.StateRevoked {
			return fmt.Errorf("%s has state %s, expected %s", nodes[0].Name, members[0].State, client.StateRevoked)
		}
		return err
	})
	for _, node := range nodes[2:] {
		cluster.runDevnet("kill", node.Name)
	}
	if revokeThroughTarget(nodes[1]) == nil {
		t.Error("revoke succeeded through a node that reaches no member")
	}
}
