package gateway

import (
	"net/http"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestWrappedBodyIsStoredOnlyUnderItsKey(t *testing.T) {
	body := []byte("--boundary")
	for name, value := range map[string]string{
		"Content-Type": "Multipart/form-data; boundary=boundary", "Content-Encoding": "gzip", "Content-Range": "bytes 0-9/20",
	} {
		node := fakenode.New()
		g := New(Config{Node: node})
		expectStatus(t, g, newRequest(http.MethodPost, "/v1/records", body, name, value), http.StatusUnsupportedMediaType)
		if node.GetWriteCount() > 0 {
			t.Errorf("the refused body with %s was stored", name)
		}
		expectStatus(t, g, newRequest(http.MethodPut, recordPathPrefix+record.ComputeKey(body).String(), body, name, value), http.StatusCreated)
	}
}
