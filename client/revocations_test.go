package client

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestRevocationsAreSentInPages(t *testing.T) {
	const revocationCount, maxPageSize = 10_000, 8192
	var receivedCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var page []json.RawMessage
		if err := json.NewDecoder(r.Body).Decode(&page); err != nil || len(page) > maxPageSize {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		receivedCount.Add(int64(len(page)))
	}))
	defer server.Close()
	connection, err := New(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	revocations := make([]Revocation, revocationCount)
	for index := range revocations {
		revocations[index].State = identity.StateRevoked
	}
	if err := connection.ApplyRevocations(t.Context(), revocations); err != nil || receivedCount.Load() != revocationCount {
		t.Errorf("ApplyRevocations returned %v and delivered %d, expected %d", err, receivedCount.Load(), revocationCount)
	}
}
