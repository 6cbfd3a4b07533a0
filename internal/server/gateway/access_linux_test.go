package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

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

func TestProxyOfAnotherUserNeedsAToken(t *testing.T) {
	node := fakenode.New()
	g := New(Config{Node: node, AdminToken: "admin"})
	g.access.userID++
	for pattern := range g.listRoutes() {
		if method, path, _ := strings.Cut(pattern, " "); method != "GET" && path != "/v1/check" {
			if status := sendOverSocket(g, method, path, "", ""); status != 403 || node.GetWriteCount() > 0 {
				t.Errorf("%s has status %d after %d writes, expected 403 and none", pattern, status, node.GetWriteCount())
			}
		}
	}
	trusting := New(Config{Node: node, TrustsLocalUsers: true})
	trusting.access.userID++
	for name, testCase := range map[string]struct{ actual, expected int }{
		"read":              {sendOverSocket(g, "GET", "/v1/status", "", ""), 200},
		"small check":       {sendOverSocket(g, "POST", "/v1/check", string(encodeKeys(record.Key{})), ""), 200},
		"large check":       {sendOverSocket(g, "POST", "/v1/check", string(encodeKeys(make([]record.Key, schema.MaxAnonymousCheckCount+1)...)), ""), 401},
		"token":             {sendOverSocket(g, "POST", "/v1/records", "", "admin"), 201},
		"trust_local_users": {sendOverSocket(trusting, "POST", "/v1/records", "", ""), 201},
		"the node's user":   {sendOverSocket(New(Config{Node: node}), "POST", "/v1/records", "", ""), 201},
	} {
		if testCase.actual != testCase.expected {
			t.Errorf("%s: the status is %d, expected %d", name, testCase.actual, testCase.expected)
		}
	}
}

func TestKnownBugTunnelOfTheNodesUserIsALocalClient(t *testing.T) {
	node := fakenode.New()
	sendOverSocket(New(Config{Node: node}), "POST", "/v1/records", "", "")
	var symptom error
	if node.GetWriteCount() > 0 {
		symptom = errors.New("a gateway without a token stored a record that may be from anyone")
	}
	knownbug.Expect(t, "unmarked-proxy", symptom)
}
