package gateway

import (
	"testing"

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
