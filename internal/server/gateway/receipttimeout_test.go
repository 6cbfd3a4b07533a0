package gateway

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/receipt"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// delayedReceiptNode takes delay for a write, and again for its receipt.
type delayedReceiptNode struct {
	*fakenode.Node
	delay time.Duration
}

func (n delayedReceiptNode) WriteRecord(item record.Record) (api.WriteResult, error) {
	time.Sleep(n.delay)
	return n.Node.WriteRecord(item)
}

func (n delayedReceiptNode) CollectReceipts(keys []record.Key) receipt.Document {
	time.Sleep(n.delay)
	return n.Node.CollectReceipts(keys)
}

func TestUploadAndReceiptShareOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path, delay = "/v1/records?receipt=true", 20 * time.Second
		expectStatus(t, New(Config{Node: delayedReceiptNode{fakenode.New(), delay / 2}}), newRequest("POST", path, []byte("a")), 201)
		startedAt := time.Now()
		body := expectStatus(t, New(Config{Node: delayedReceiptNode{fakenode.New(), delay}}), newRequest("POST", path, []byte("a")), 503).Body.String()
		if elapsed := time.Since(startedAt); elapsed != api.RequestTimeout || !strings.Contains(body, "is saved") {
			t.Errorf("the response is %s after %v, expected a saved record without a receipt after %v", body, elapsed, api.RequestTimeout)
		}
		time.Sleep(delay) // The late collection must end within the bubble.
	})
}
