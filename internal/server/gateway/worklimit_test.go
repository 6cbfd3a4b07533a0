package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestCostlyRoutesRunOneRequestAtATime(t *testing.T) {
	g := New(Config{Node: fakenode.New(), Network: keeperNetwork{}, PruneLogDirectory: t.TempDir()})
	g.work.waitTimeout = 0
	position := g.node.GetStatus().Position.String()
	for kind, path := range map[string]string{
		"GET /v1/prune-log": "/v1/prune-log", "GET /v1/members": "/v1/members", "GET /v1/local/keys": "/v1/local/keys", "GET /metrics": "/metrics",
		"GET /v1/dashboard": "/v1/dashboard", "GET /v1/members/{position}/prune-log" + position: "/v1/members/" + position + "/prune-log",
	} {
		queue := g.work.addRequests(kind, 1)
		queue.running <- struct{}{}
		expectStatus(t, g, newRequest("GET", path, nil), 429)
		expectStatus(t, g, newRequest("GET", "/v1/status", nil), 200)
		<-queue.running
		g.work.addRequests(kind, -1)
		// A request that waits for its client delays no other.
		g.ServeHTTP(interruptedResponse{httptest.NewRecorder(), func() { expectStatus(t, g, newRequest(http.MethodGet, path, nil), 200) }}, newRequest("GET", path, nil))
	}
	if len(g.work.queues) != 0 {
		t.Errorf("%d queues remain, expected none", len(g.work.queues))
	}
}
