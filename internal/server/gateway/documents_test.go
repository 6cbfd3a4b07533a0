package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// slowClient accepts 2,000 bytes a second until its write deadline.
type slowClient struct {
	*httptest.ResponseRecorder
	deadline      time.Time
	maxWriteBytes int
}

func (c *slowClient) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *slowClient) Write(data []byte) (int, error) {
	c.maxWriteBytes = max(c.maxWriteBytes, len(data))
	time.Sleep(time.Duration(len(data)) * time.Second / 2000)
	if time.Now().After(c.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return c.ResponseRecorder.Write(data)
}

type unhealthyNetwork struct{ api.Network }

func (unhealthyNetwork) SurveyNetwork() api.NetworkStatus {
	return api.NetworkStatus{Nodes: make([]api.NodeSummary, 10_000)}
}

func newLargeNetworkGateway() *Gateway {
	node := fakenode.New()
	node.Members = make([]api.Member, 2000)
	return New(Config{Node: node, Network: unhealthyNetwork{}})
}

func TestLargeDocumentLastsWhileItProgresses(t *testing.T) {
	for target, maxWriteBytes := range map[string]int{"/v1/members": streamBufferBytes, "/v1/network": writeChunkBytes} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			client := &slowClient{ResponseRecorder: httptest.NewRecorder(), deadline: startTime.Add(responseTimeout)}
			newLargeNetworkGateway().ServeHTTP(client, newRequest(http.MethodGet, target, nil))
			if !json.Valid(client.Body.Bytes()) || time.Since(startTime) < 2*responseTimeout || client.maxWriteBytes > maxWriteBytes {
				t.Errorf("%s sent %d bytes in %v, up to %d at once, expected a whole document after over %v, up to %d at once",
					target, client.Body.Len(), time.Since(startTime), client.maxWriteBytes, 2*responseTimeout, maxWriteBytes)
			}
		})
	}
}

func TestLargeResponsesShareABudget(t *testing.T) {
	g := newLargeNetworkGateway()
	other := must(g.documentBudget.addDownload(httptest.NewRecorder(), priorityRecord, mediumReadLimitBytes, budgetBytes))
	expectStatus(t, g, newRequest(http.MethodGet, "/v1/status", nil), http.StatusOK)
	for _, expected := range []int{http.StatusTooManyRequests, http.StatusOK} {
		for _, target := range []string{"/v1/members", "/v1/network", "/v1/local/keys"} {
			expectStatus(t, g, newRequest(http.MethodGet, target, nil), expected)
		}
		other.finish()
	}
	if g.documentBudget.usedBytes != 0 {
		t.Errorf("finished responses hold %d bytes, expected 0", g.documentBudget.usedBytes)
	}
}
