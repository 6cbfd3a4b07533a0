package archive

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
)

func TestPutContinuesAfterAnyFailureOfOneFile(t *testing.T) {
	for _, status := range []int{408, 413, 429, 500, 502} {
		f := newFixture(t)
		expected, handler := writeNumberedFiles(20), gateway.New(gateway.Config{Node: f.node})
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, record.ComputeKey([]byte("input/0000")).String()) || !strings.HasPrefix(r.URL.Path, "/v1/records/") {
				w.WriteHeader(status)
			} else {
				handler.ServeHTTP(w, r)
			}
		}))
		err := Put(t.Context(), must(client.New(proxy.URL)), f.resetConsole(), []string{"input"}, putOptions)
		proxy.Close()
		if _, expected, _ = strings.Cut(expected, "\n"); err == nil || f.stdout.String() != expected {
			t.Errorf("after status %d, Put() = %v and printed %q, expected an error and the other 19 files", status, err, &f.stdout)
		}
	}
}
