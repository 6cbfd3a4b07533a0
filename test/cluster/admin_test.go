package cluster_test

import (
	"errors"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func TestOnlyTheOwnerMakesANodeLeave(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 8, "1h")
	node := cluster.listNodes()[0]
	oldToken, err := datadir.ReadAdminToken(node.DataDirectory)
	requireNoError(t, err)
	// The first release wrote no token.
	tokenPath := filepath.Join(node.DataDirectory, datadir.AdminTokenFile)
	requireNoError(t, os.Remove(tokenPath))
	requireFailure(t, "FENWICK_ADMIN_TOKEN", "leave", "--gateway", node.Gateway)
	cluster.runDevnet("restart", node.Name)
	connection := connectClient(t, node)
	waitUntil(t, func() error { return connection.CheckReady(t.Context()) })
	if info, err := os.Stat(tokenPath); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("Stat(%s) = %v, %v, expected mode 0600", tokenPath, info, err)
	}
	if err := connection.Leave(t.Context()); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("Leave() without a token = %v, expected ErrUnauthorized", err)
	}
	requireFailure(t, "wrong administration token", "leave", "--gateway", node.Gateway, "--admin-token", oldToken)
	runCommand(t, "leave", "--data-dir", node.DataDirectory)
}

func TestStatusFindsLocalGateway(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:7480")
	if err != nil {
		t.Skip("needs the default port of a gateway:", err)
	}
	defer listener.Close()
	t.Setenv("FENWICK_GATEWAY", "")
	node := startCluster(t, 7, "1h").listNodes()[0]
	target, err := url.Parse(node.Gateway)
	requireNoError(t, err)
	go func() { _ = http.Serve(listener, httputil.NewSingleHostReverseProxy(target)) }()
	requireNoError(t, checkContains(runCommand(t, "status"), node.Position.String()))
}
