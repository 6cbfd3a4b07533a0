package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestRestoredAuthorityUndoesNoVoiding(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7, "5m")
	nodes, backup := cluster.listNodes(), filepath.Join(t.TempDir(), "authority")
	registrar, gateway := nodes[0].PublicKey, nodes[1].Gateway
	runCommand(t, "network", "delegate", "--role", "registrar", registrar.String(), "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", gateway)
	requireNoError(t, os.CopyFS(backup, os.DirFS(cluster.GetAuthorityDirectory())))
	requireFailure(t, "requires --gateway", "revoke", "--admitted-by", registrar.String(), "--authority-dir", cluster.GetAuthorityDirectory())
	runCommand(t, "revoke", "--admitted-by", registrar.String(), "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", gateway)

	arguments := []string{"network", "delegate", "--role", "registrar", "--revoke", registrar.String(), "--authority-dir", backup}
	requireFailure(t, "requires --gateway", arguments...)
	runCommand(t, append(arguments, "--gateway", gateway)...)
	statements, err := connectClient(t, nodes[1]).ListStatements(t.Context())
	requireNoError(t, err)
	if actual := identity.NewStatementSet(statements).Find(identity.KindRegistrarRevocation, registrar); actual == nil || len(actual.Body) == 0 {
		t.Errorf("the gateway has the revocation %+v, expected the voiding", actual)
	}
}

func TestGatewayCompletesTheStatementsOfARestoredAuthority(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7, "5m")
	nodes, backups := cluster.listNodes(), []string{t.TempDir(), t.TempDir()}
	for _, backup := range backups {
		requireNoError(t, os.CopyFS(backup, os.DirFS(cluster.GetAuthorityDirectory())))
	}
	notary, registrar, gateway := nodes[0].PublicKey, nodes[3].PublicKey.String(), nodes[1].Gateway
	delegate := []string{"network", "delegate", "--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", gateway}
	runCommand(t, append(delegate, "--role", "registrar", registrar)...)
	runCommand(t, append(delegate, "--role", "notary", "--revoke", notary.String())...)

	runCommand(t, "admit", notary.String(), "--authority-dir", backups[0], "--gateway", gateway)
	network, err := datadir.ReadNetwork(filepath.Join(backups[0], datadir.NetworkFile))
	requireNoError(t, err)
	if !identity.IsNotaryRevoked(network, notary) {
		t.Error("after admit --gateway, the network file lacks the revocation of the notary")
	}
	revoke := []string{"revoke", "--admitted-by", registrar, "--authority-dir", backups[1], "--gateway", gateway}
	requireFailure(t, "--except is empty", append(revoke, "--except", "")...)
	requireFailure(t, "--registrar-dir is empty", append(revoke, "--registrar-dir", "")...)
	runCommand(t, revoke...)
}
