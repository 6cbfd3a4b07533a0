package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// stalledResponse is the response to a client that reads nothing. Its Write blocks until a deadline has expired.
type stalledResponse struct {
	*httptest.ResponseRecorder
	writing *sync.WaitGroup
	expired chan struct{}
	expire  func()
}

func (r stalledResponse) Write([]byte) (int, error) {
	r.writing.Done()
	<-r.expired
	return 0, os.ErrDeadlineExceeded
}

func (r stalledResponse) SetWriteDeadline(deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		r.expire()
	}
	return nil
}

func TestStalledDownloadsBlockNoSmallReadAndAreClosed(t *testing.T) {
	node := fakenode.New()
	smallPath, largePath := recordPathPrefix+node.Store(nil, 7).String(), recordPathPrefix+node.Store(generateBytes(record.MaxSize), 7).String()
	g := New(Config{Node: node})
	g.readBudget.stallTimeout = time.Hour
	var writing, running sync.WaitGroup
	for range largeReadLimitBytes / record.MaxSize {
		writing.Add(1)
		expired := make(chan struct{})
		response := stalledResponse{httptest.NewRecorder(), &writing, expired, sync.OnceFunc(func() { close(expired) })}
		running.Go(func() { g.ServeHTTP(response, newRequest("GET", largePath, nil)) })
	}
	writing.Wait()
	expectHeader(t, expectStatus(t, g, newRequest("GET", largePath, nil), 429).Header(), "Retry-After", "1")
	expectStatus(t, g, newRequest("GET", smallPath, nil), 200)

	g.readBudget.stallTimeout = -1
	expectStatus(t, g, newRequest("GET", largePath, nil), 429)
	running.Wait()
	expectStatus(t, g, newRequest("GET", largePath, nil), 200)
	if g.readBudget.usedBytes != 0 || len(g.readBudget.downloads) != 0 {
		t.Errorf("%d bytes and %d downloads remain, expected none", g.readBudget.usedBytes, len(g.readBudget.downloads))
	}
}

func TestBusyLinkIsReportedAs429(t *testing.T) {
	node := fakenode.New()
	node.BeforeWrite = func(record.Key) error { return fmt.Errorf("write: %w", api.ErrBusy) }
	response := expectStatus(t, New(Config{Node: node}), newRequest("POST", "/v1/records", []byte("record")), http.StatusTooManyRequests)
	expectHeader(t, response.Header(), "Retry-After", "1")
}
