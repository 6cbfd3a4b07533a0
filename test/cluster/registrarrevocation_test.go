package cluster_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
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
