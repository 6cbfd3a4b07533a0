package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestStalledStreamFails(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	c, err := New(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	c.stallTimeout = time.Millisecond
	if err := c.DownloadPruneLogFile(t.Context(), "name", io.Discard); err == nil || !strings.Contains(err.Error(), "has sent nothing") {
		t.Errorf("DownloadPruneLogFile() = %v, expected a timeout", err)
	}
}
