package cluster_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

func (c *testCluster) buildRevokeArguments(gatewayURL string, targets ...devnet.Node) []string {
	arguments := []string{"revoke", "--authority-dir", c.GetAuthorityDirectory(), "--gateway", gatewayURL}
	for _, target := range targets {
		arguments = append(arguments, target.Position.String())
	}
	return arguments
}

func waitUntilRevoked(t *testing.T, observer, target devnet.Node) {
	t.Helper()
	connection := connectClient(t, observer)
	waitUntil(t, func() error {
		members, err := connection.ListMembers(t.Context())
		if err == nil && !slices.ContainsFunc(members, func(member client.Member) bool {
			return member.Position == target.Position && member.State == client.StateRevoked
		}) {
			return fmt.Errorf("%s does not list %s as revoked", observer.Name, target.Name)
		}
		return err
	})
}

func TestRevokedMemberConfirmsNoRevocation(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize+3, "1h")
	nodes := cluster.listNodes()
	isolated, others := nodes[:2], nodes[2:]
	cluster.runDevnet(append([]string{"kill"}, listNames(isolated)...)...)
	runCommand(t, cluster.buildRevokeArguments(others[0].Gateway, isolated...)...)
	cluster.runDevnet(append([]string{"kill"}, listNames(others)...)...)
	cluster.runDevnet(append([]string{"restart"}, listNames(isolated)...)...)
	arguments := cluster.buildRevokeArguments(isolated[0].Gateway, others[1])
	requireFailure(t, "7 active members do not answer the gateway", arguments...)
	requireFailure(t, "no other member has confirmed", append(arguments, "--force")...)
}

func TestRevokeFailsAfterAFailedImport(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize+1, "1h")
	nodes := cluster.listNodes()
	gatewayURL, err := url.Parse(nodes[0].Gateway)
	requireNoError(t, err)
	proxy := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(gatewayURL) }}
	readNetworkFile := func() string {
		content, err := os.ReadFile(filepath.Join(cluster.GetAuthorityDirectory(), datadir.NetworkFile))
		requireNoError(t, err)
		return string(content)
	}
	readRevokedKey := func() string {
		network, err := datadir.ReadNetwork(filepath.Join(cluster.GetAuthorityDirectory(), datadir.NetworkFile))
		requireNoError(t, err)
		return network.Revocations[0].Certificate.PublicKey.String()
	}
	originalContent := readNetworkFile()
	var serverURLs []string
	for _, refusedPath := range []string{"/v1/members", "/v1/members/sync"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.URL.Path {
			case refusedPath:
				http.Error(writer, "the test refuses the member table", http.StatusForbidden)
			case "/v1/revocations":
				t.Errorf("revoke sent the revocations although %s had failed", refusedPath)
			default:
				proxy.ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		serverURLs = append(serverURLs, server.URL)
		requireFailure(t, "nothing was revoked", cluster.buildRevokeArguments(server.URL, nodes[1])...)
		if readNetworkFile() != originalContent {
			t.Fatalf("revoke changed the network file although %s had failed", refusedPath)
		}
	}
	for _, serverURL := range serverURLs {
		requireFailure(t, "were not delivered", append(cluster.buildRevokeArguments(serverURL, nodes[1]), "--force")...)
		if readNetworkFile() == originalContent {
			t.Fatal("revoke --force did not change the network file")
		}
		for _, target := range []string{nodes[1].Position.String(), strings.ToUpper(readRevokedKey())} {
			_, stderr, err := executeCommand(t, append(cluster.buildRevokeArguments(serverURL), target)...)
			if err == nil || !strings.Contains(stderr, "already has 1 revocations") || strings.Contains(stderr, "nothing was revoked") {
				t.Fatalf("a repetition without --force returned %v and printed %q, expected a failure that names the written revocation", err, stderr)
			}
		}
	}
	requireFailure(t, "already has 1 revocations", cluster.buildRevokeArguments(nodes[0].Gateway, nodes[2])...)
	runCommand(t, cluster.buildRevokeArguments(nodes[0].Gateway, nodes[1])...)
	waitUntilRevoked(t, nodes[2], nodes[1])
}
