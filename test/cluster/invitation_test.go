package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/invitation"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// invitee is a node that the devnet does not manage.
type invitee struct {
	devnet.Node
	t     *testing.T
	flags []string
}

// newInvitee uses the cluster's loopback address, with a port that the cluster does not assign.
func (c *testCluster) newInvitee(index int) *invitee {
	host, _, _ := strings.Cut(strings.TrimPrefix(c.listNodes()[0].Gateway, "http://"), ":")
	address, directory := fmt.Sprintf("%s:%d", host, 16383-index), c.t.TempDir()
	return &invitee{
		Node: devnet.Node{Name: fmt.Sprint("invitee-", index), Gateway: "http://" + address, DataDirectory: directory}, t: c.t,
		flags: []string{
			"--data-dir", directory, "--capacity", "1GiB", "--listen", "/ip4/" + host + "/tcp/0", "--gateway-listen", address, "--nat-traversal=false",
		},
	}
}

func (i *invitee) buildJoinArguments(code string, extraFlags ...string) []string {
	return append(append([]string{"join", code}, i.flags...), extraFlags...)
}

// startNode runs the admitted node until the test ends.
func (i *invitee) startNode() {
	var certificate identity.Certificate
	requireNoError(i.t, textfile.ReadJSON(filepath.Join(i.DataDirectory, datadir.CertificateFile), &certificate))
	i.PublicKey, i.Position, i.RingPositions = certificate.PublicKey, certificate.Position, certificate.GetRingPositions()
	process := exec.CommandContext(i.t.Context(), binaryPath, "node", "--data-dir", i.DataDirectory)
	requireNoError(i.t, process.Start())
	i.t.Cleanup(func() { _ = process.Wait() }) // The context has killed it.
}

func TestInvitedNodesJoinUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "5m")
	founders, load := cluster.listNodes(), &clientLoad{}
	first, second := cluster.newInvitee(0), cluster.newInvitee(1)
	load.runDuring(t, founders[4], func() {
		code := cluster.runDevnet("invite")
		cluster.runDevnet("kill", founders[0].Name)
		requireFailure(t, "repeat this command later", first.buildJoinArguments(code, "--timeout", "300ms")...)
		cluster.runDevnet("restart", founders[0].Name)
		requireFailure(t, "--capacity is", first.buildJoinArguments(code, "--capacity", "2GiB")...)
		position := runCommand(t, first.buildJoinArguments(code)...)

		// The volunteer crashes before it has saved the reply, and so does the registrar.
		requireNoError(t, os.Remove(filepath.Join(first.DataDirectory, datadir.CertificateFile)))
		cluster.runDevnet("kill", founders[0].Name)
		cluster.runDevnet("restart", founders[0].Name)
		requireFailure(t, "already used", second.buildJoinArguments(code)...)
		for range 2 {
			if repeated := runCommand(t, first.buildJoinArguments(code)...); repeated != position {
				t.Errorf("a repeated join printed the position %s, expected %s", repeated, position)
			}
		}

		requireFailure(t, "not a registrar", "invite", "--gateway", founders[1].Gateway)
		runCommand(t, "network", "delegate", "--role", "registrar", "--max-admissions", "1", founders[1].PublicKey.String(),
			"--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", founders[2].Gateway)
		waitUntil(t, func() (err error) {
			code, _, err = executeCommand(t, "invite", "--data-dir", founders[1].DataDirectory)
			return err
		})
		substituted, err := invitation.Parse(code)
		requireNoError(t, err)
		substituted.Authority = identity.GenerateKey().Public()
		requireFailure(t, "another network", second.buildJoinArguments(substituted.Format())...)
		runCommand(t, second.buildJoinArguments(code)...)
		requireFailure(t, "limited to 1 admissions", "invite", "--data-dir", founders[1].DataDirectory)
		first.startNode()
		second.startNode()
	})
	waitForPlacement(t, listKeys(load.saved), append(founders, first.Node, second.Node))
	logs := t.TempDir()
	runCommand(t, "prune-log", "fetch", "--all", "--gateway", first.Gateway, logs)
	runCommand(t, "prune-log", "verify", "--network", cluster.GetNetworkPath(), logs) // That file lacks the second registrar.

	code, late := cluster.runDevnet("invite"), cluster.newInvitee(2)
	runCommand(t, late.buildJoinArguments(code)...) // No table has it, as with a certificate that a stolen key has backdated.
	exceptions := filepath.Join(t.TempDir(), "exceptions")
	requireNoError(t, os.WriteFile(exceptions, []byte(strings.ToUpper(first.PublicKey.String())+"\r\n"), 0o644))
	revoke := []string{"revoke", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", founders[2].Gateway, "--accept-loss", "--admitted-by"}
	if actual := runCommand(t, append(revoke, founders[0].PublicKey.String(), "--except", exceptions)...); actual != "" {
		t.Errorf("revoke printed %q, expected no position", actual)
	}
	if actual := runCommand(t, append(revoke, founders[1].PublicKey.String())...); actual != second.Position.String() {
		t.Errorf("revoke printed %q, expected %s", actual, second.Position)
	}
	for _, node := range append(founders, first.Node) {
		connection := connectClient(t, node)
		waitUntil(t, func() error {
			statements, err := connection.ListStatements(t.Context())
			if err == nil && len(identity.NewStatementSet(statements).ListDelegations(identity.RoleRegistrar)) > 0 {
				return fmt.Errorf("%s still has a registrar", node.Name)
			}
			return err
		})
	}
	requireFailure(t, "has revoked this registrar", "devnet", "invite", "--dir", cluster.directory)
	late.startNode()
	waitForNodeStatus(t, func(status client.Status) bool {
		return status.LacksLease && strings.Contains(status.NotVotingReason, "revoked the certificates of the registrar")
	}, late.Node)
	waitForPlacement(t, listKeys(load.saved), append(founders, first.Node))
}
