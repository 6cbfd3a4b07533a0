package archive

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
)

func TestPutAtAQuotaReportsEverySavedFile(t *testing.T) {
	const acceptedCount = 5
	f := newFixture(t)
	for index := range 30 {
		writeFile(fmt.Sprint("input/", index), fmt.Sprint(index, generateContent(maxCombinedRecordSize)))
	}
	var requestCount atomic.Int64
	handler, refused := gateway.New(gateway.Config{Node: f.node, TrustsLocalUsers: true}), make(chan struct{})
	reportRefusal := sync.OnceFunc(func() { close(refused) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && requestCount.Add(1) > acceptedCount {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusTooManyRequests)
			fmt.Fprint(w, `{"code":"quota_exceeded","error":"no quota"}`)
			reportRefusal()
			return
		} else if r.Method == http.MethodPut {
			<-refused
		}
		handler.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	err := Put(t.Context(), must(client.New(proxy.URL, client.WithRetries(0))), f.resetConsole(), []string{"input"}, putOptions)
	if lineCount := strings.Count(f.stdout.String(), "\n"); !errors.Is(err, client.ErrQuotaExceeded) || lineCount != acceptedCount {
		t.Errorf("Put() = %v and printed %d lines, expected ErrQuotaExceeded and %d", err, lineCount, acceptedCount)
	}
	if maxCount := int64(acceptedCount + uploadOptions.Parallelism); requestCount.Load() > maxCount {
		t.Errorf("Put sent %d records, expected at most %d", requestCount.Load(), maxCount)
	}
	expectContains(t, f.stderr.String(), "5 records uploaded")
}

func TestPutContinuesAfterAnyFailureOfOneFile(t *testing.T) {
	for _, status := range []int{408, 413, 429, 500, 502} {
		f := newFixture(t)
		expected, handler := writeNumberedFiles(20), gateway.New(gateway.Config{Node: f.node, TrustsLocalUsers: true})
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, record.ComputeKey([]byte("input/0000")).String()) || !strings.HasPrefix(r.URL.Path, "/v1/records/") {
				w.WriteHeader(status)
			} else {
				handler.ServeHTTP(w, r)
			}
		}))
		err := Put(t.Context(), must(client.New(proxy.URL, client.WithRetries(0))), f.resetConsole(), []string{"input"}, putOptions)
		proxy.Close()
		if _, expected, _ = strings.Cut(expected, "\n"); err == nil || f.stdout.String() != expected {
			t.Errorf("after status %d, Put() = %v and printed %q, expected an error and the other 19 files", status, err, &f.stdout)
		}
	}
}
