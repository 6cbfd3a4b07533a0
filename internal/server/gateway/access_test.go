package gateway

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestProxyIsNoLoopbackClient(t *testing.T) {
	open, protected := New(Config{Node: fakenode.New()}), New(Config{Node: fakenode.New(), Token: "token"})
	for _, name := range []string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-IP"} {
		expectStatus(t, open, newRequest("POST", "/v1/records", nil, name, "client"), 403)
		expectStatus(t, open, newRequest("GET", "/v1/local/directory", nil, name, "client"), 403)
		expectStatus(t, open, newRequest("GET", "/v1/status", nil, name, "client"), 200)
		expectStatus(t, protected, newRequest("POST", "/v1/records", nil, name, "client", "Authorization", "Bearer token"), 201)
	}
}

// sendOverSocket returns the status of the request that a TCP tunnel, or nginx from 1.29.7 on, sends for a remote client.
func sendOverSocket(g *Gateway, method, path, body, token string) int {
	server := httptest.NewServer(g)
	defer server.Close()
	request := must(http.NewRequest(method, server.URL+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	response := must(server.Client().Do(request))
	defer response.Body.Close()
	return response.StatusCode
}

func TestTunnelNeedsAToken(t *testing.T) {
	node := fakenode.New()
	g := New(Config{Node: node, AdminToken: "admin"})
	for pattern := range g.listRoutes() {
		if method, path, _ := strings.Cut(pattern, " "); method != "GET" && path != "/v1/check" {
			for _, token := range []string{"", "wrong"} {
				if status := sendOverSocket(g, method, path, "", token); status != 401 || node.GetWriteCount() > 0 {
					t.Fatalf("%s with the token %q has status %d after %d writes, expected 401 and none", pattern, token, status, node.GetWriteCount())
				}
			}
		}
	}
	for name, testCase := range map[string]struct{ actual, expected int }{
		"read":              {sendOverSocket(g, "GET", "/v1/status", "", ""), 200},
		"small check":       {sendOverSocket(g, "POST", "/v1/check", string(encodeKeys(record.Key{})), ""), 200},
		"large check":       {sendOverSocket(g, "POST", "/v1/check", string(encodeKeys(make([]record.Key, schema.MaxAnonymousCheckCount+1)...)), ""), 401},
		"token":             {sendOverSocket(g, "POST", "/v1/records", "", "admin"), 201},
		"no token at all":   {sendOverSocket(New(Config{Node: node}), "POST", "/v1/records", "", ""), 401},
		"trust_local_users": {sendOverSocket(New(Config{Node: node, TrustsLocalUsers: true}), "POST", "/v1/records", "", ""), 201},
	} {
		if testCase.actual != testCase.expected {
			t.Errorf("%s: the status is %d, expected %d", name, testCase.actual, testCase.expected)
		}
	}
}
