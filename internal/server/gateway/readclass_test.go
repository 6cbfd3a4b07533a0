package gateway

import (
	"context"
	"fmt"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// newGatewayWithLargeDownloads returns a gateway in which large responses hold all that they may, and wait for more.
func newGatewayWithLargeDownloads(node *fakenode.Node) *Gateway {
	g := New(Config{Node: node})
	must(g.readBudget.addDownload(nil, priorityAdmitted, decodedLimitBytes, budgetBytes))
	g.readBudget.addWaitingBytes(largeReadLimitBytes)
	return g
}

func TestTreesAreReadBesideLargeDownloads(t *testing.T) {
	node, files := fakenode.New(), map[string][]byte{"chunk": generateBytes(256 << 10), "large": generateBytes(10 << 20)}
	for index := range 3000 {
		files[fmt.Sprintf("file%d.txt", index)] = nil
	}
	root := importFiles(t, node, files)
	for _, path := range []string{"/chunk", "/large", "/", "?format=car"} {
		expected := expectStatus(t, New(Config{Node: node}), newRequest("GET", root+path, nil), 200).Body.String()
		if actual := expectStatus(t, newGatewayWithLargeDownloads(node), newRequest("GET", root+path, nil), 200).Body.String(); actual != expected {
			t.Errorf("%s has %d bytes, which differ from the expected %d", path, len(actual), len(expected))
		}
	}

	g := newGatewayWithLargeDownloads(node)
	for stream := must(g.readBudget.addDownload(nil, priorityLookup, 0, budgetBytes)); stream.admitStream() == nil; {
		stream = must(g.readBudget.addDownload(nil, priorityLookup, 0, budgetBytes))
	}
	expectStatus(t, g, newRequest("GET", root+"/large", nil), 429)
	expectStatus(t, g, newRequest("GET", root+"/chunk", nil), 200)
}

func TestEachReadClassKeepsAPartOfTheBudget(t *testing.T) {
	for heldBytes, expectedCounts := range map[int][3]int{decodedLimitBytes: {3, 4, 64}, 100 << 20: {8, 16, 64}} {
		budget, counts := newReadBudget(), [3]int{}
		must(budget.addDownload(nil, priorityAdmitted, heldBytes, budgetBytes))
		budget.addWaitingBytes(largeReadLimitBytes)
		for index, byteCount := range []int{4 << 20, 1 << 20, 256 << 10} {
			for must(budget.addDownload(nil, priorityLookup, 0, budgetBytes)).reserve(byteCount) == nil {
				counts[index]++
			}
		}
		if counts != expectedCounts {
			t.Errorf("beside %d bytes, %d medium reads, lookups and small reads were admitted, expected %d", heldBytes, counts, expectedCounts)
		}
	}
}

func TestStartedResponseSendsItsStatusBeforeItWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, recorder := newReadBudget(), httptest.NewRecorder()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		response := &treeResponse{download: must(budget.startDownload(recorder)), request: newRequest("GET", "/", nil).WithContext(ctx)}
		response.WriteHeader(200)
		response.releaseMemory()
		fillBudget(budget)
		go func() { _ = response.waitForMemory(100 << 20) }()
		if synctest.Wait(); !recorder.Flushed {
			t.Error("the response waits with its status in the buffer")
		}
	})
}
