package operator

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// localNode is a data directory, and a server at its gateway's address whose handler a test can replace.
type localNode struct {
	*httptest.Server
	dataDirectory string
	gateway       http.Handler
	handler       atomic.Pointer[http.Handler]
}

func startLocalNode(t *testing.T, trustsLocalUsers bool) *localNode {
	local, config := &localNode{dataDirectory: filepath.Join(t.TempDir(), "node")}, datadir.NewConfig()
	local.gateway = gateway.New(gateway.Config{Node: fakenode.New(), AdminToken: "secret", DataDirectory: local.dataDirectory})
	local.handler.Store(&local.gateway)
	local.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*local.handler.Load()).ServeHTTP(w, r) }))
	t.Cleanup(local.Close)
	t.Cleanup(func() { datadir.RemoveBootMarkers(local.dataDirectory) })
	config.Capacity, config.Gateway.Listen, config.Gateway.TrustLocalUsers = 1<<30, local.Listener.Addr().String(), trustsLocalUsers
	err := datadir.Create(local.dataDirectory, identity.GenerateKey(), config, "")
	if err = errors.Join(err, os.WriteFile(filepath.Join(local.dataDirectory, datadir.AdminTokenFile), []byte("secret\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	return local
}

func newLocalClient(t *testing.T, gatewayURL, dataDirectory string) *client.Client {
	connection, err := client.New(gatewayURL, WithLocalToken(gatewayURL, dataDirectory), client.WithRetries(0))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Close)
	return connection
}

func TestLocalCommandFindsTheToken(t *testing.T) {
	local := startLocalNode(t, false)
	_, port, _ := net.SplitHostPort(local.Listener.Addr().String())
	for gatewayURL, dataDirectory := range map[string]string{local.URL: "", "localhost:" + port: "", local.URL + "/": local.dataDirectory} {
		if result, err := newLocalClient(t, gatewayURL, dataDirectory).Put(t.Context(), []byte("record")); err != nil || result.Size != len("record") {
			t.Errorf("Put() at %s = %+v, %v, expected the record to be saved", gatewayURL, result, err)
		}
	}
	if _, err := newLocalClient(t, startLocalNode(t, true).URL, "").Put(t.Context(), nil); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("Put() with trust_local_users = %v, expected no search for a token", err)
	}
}

// The other listener has taken the node's port, and relays everything to the node at another one.
func TestOtherListenerGetsNoToken(t *testing.T) {
	local := startLocalNode(t, false)
	earlier := newLocalClient(t, local.URL, "")
	if _, err := earlier.Put(t.Context(), nil); err != nil {
		t.Fatal(err)
	}
	moved := httptest.NewServer(local.gateway)
	defer moved.Close()
	relay := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		if r.SetURL(&url.URL{Scheme: "http", Host: moved.Listener.Addr().String()}); r.In.Header.Get("Authorization") != "" {
			t.Errorf("%s %s has a token", r.In.Method, r.In.URL)
		}
	}}
	local.handler.Store(new(http.Handler(relay)))
	earlier.Close()
	if _, err := earlier.Put(t.Context(), nil); !errors.Is(err, ErrUnprovenListener) {
		t.Errorf("Put() on a new connection = %v, expected ErrUnprovenListener", err)
	}
	for _, dataDirectory := range []string{"", local.dataDirectory} {
		if _, err := newLocalClient(t, local.URL, dataDirectory).Put(t.Context(), nil); !errors.Is(err, client.ErrUnauthorized) {
			t.Errorf("Put() = %v, expected ErrUnauthorized", err)
		}
	}
	admin, err := NewAdminClient(local.dataDirectory)
	if err == nil {
		err = admin.Leave(t.Context())
	}
	if !errors.Is(err, ErrUnprovenListener) {
		t.Errorf("Leave() = %v, expected ErrUnprovenListener", err)
	}
}

func TestBusyGatewayDoesNotEndTheSearchForTheToken(t *testing.T) {
	local := startLocalNode(t, false)
	for _, dataDirectory := range []string{"", local.dataDirectory} {
		connection, err := client.New(local.URL, WithLocalToken(local.URL, dataDirectory), client.WithRetries(0))
		if err != nil {
			t.Fatal(err)
		}
		local.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, `{"code": "busy", "error": "at the limit"}`, http.StatusTooManyRequests)
		}))))
		if _, err := connection.Put(t.Context(), nil); !errors.Is(err, client.ErrBusy) {
			t.Errorf("Put() at a busy gateway = %v, expected ErrBusy", err)
		}
		local.handler.Store(&local.gateway)
		if _, err := connection.Put(t.Context(), nil); err != nil {
			t.Errorf("Put() after the overload = %v, expected success", err)
		}
		connection.Close()
	}
}
