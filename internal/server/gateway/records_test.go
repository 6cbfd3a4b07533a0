package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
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

func TestOverloadedNodeRefusesAnUploadBeforeItsBody(t *testing.T) {
	node := fakenode.New()
	node.AdmissionError = api.ErrBusy
	address := startGateway(t, New(Config{Node: node, TrustsLocalUsers: true}))
	for _, path := range []string{"/v1/records", "/v1/batch"} {
		response := exchangeRaw(t, address, "POST "+path+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100000\r\nExpect: 100-continue\r\n\r\n", false)
		if response.Body.Close(); response.StatusCode != http.StatusTooManyRequests {
			t.Errorf("POST %s: the first status is %d, expected 429", path, response.StatusCode)
		}
		expectHeader(t, response.Header, "Retry-After", "1")
	}
}

func TestAbsentKeyHintsAtImportedFiles(t *testing.T) {
	response := expectStatus(t, New(Config{Node: fakenode.New()}), newRequest("GET", "/v1/records/"+strings.Repeat("0", 64), nil), 404)
	if !strings.Contains(response.Body.String(), `"hint":"A file above 256 KiB`) {
		t.Errorf("the body is %s, expected a hint", response.Body)
	}
}
