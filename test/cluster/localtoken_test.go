package cluster_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestDefaultGatewayNeedsATokenThatCommandsFind(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7, "1h")
	node := cluster.listNodes()[0]
	configPath := filepath.Join(node.DataDirectory, datadir.ConfigFile)
	config, err := os.ReadFile(configPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(configPath, bytes.Replace(config, []byte("trust_local_users = true"), nil, 1), 0o600))
	cluster.runDevnet("restart", node.Name)
	connection := connectClient(t, node)
	waitUntil(t, func() error { return connection.CheckReady(t.Context()) })
	if _, err := connection.Put(t.Context(), []byte("record")); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("Put() without a token = %v, expected ErrUnauthorized", err)
	}
	runCommand(t, "put", "--gateway", node.Gateway, configPath)
	runCommand(t, "token", "create", "--data-dir", node.DataDirectory, "clerk")
	runCommand(t, "import", "--gateway", node.Gateway, configPath)
	requireFailure(t, "wrong or revoked token", "put", "--gateway", node.Gateway, "--token", "wrong", configPath)
}
