package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

// startGatewayWithoutLease reports no lease in the first statusCount replies to a status request. The result is set if its members are listed until then.
func startGatewayWithoutLease(t *testing.T, statusCount int64) (url string, isListedEarly *atomic.Bool) {
	var requestCount atomic.Int64
	isListedEarly = new(atomic.Bool)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		document := map[string]string{}
		if r.URL.Path == "/v1/status" && requestCount.Add(1) <= statusCount {
			document["not_voting_reason"] = api.ReasonNoLease + ": its panel has not answered"
		} else if r.URL.Path == "/v1/members" && requestCount.Load() <= statusCount {
			isListedEarly.Store(true)
		}
		_ = json.NewEncoder(w).Encode(document) // The command reports a truncated reply.
	}))
	t.Cleanup(server.Close)
	return server.URL, isListedEarly
}

// hasLeaseFailure reports whether err counts one failure for the lease exactly if isExpected, beside that for the fake network's lack of a notary.
func hasLeaseFailure(err error, isExpected bool) bool {
	return err != nil && strings.Contains(err.Error(), map[bool]string{false: ": 1 failures", true: ": 2 failures"}[isExpected])
}

func TestFetchOfAllNodesNeedsALease(t *testing.T) {
	for name, testCase := range map[string]struct {
		statusCount int64
		shouldFail  bool
	}{
		"late lease": {3, false},
		"no lease":   {1 << 30, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			url, isListedEarly := startGatewayWithoutLease(t, testCase.statusCount)
			command := newPruneLogFetchCommand()
			command.SetOut(io.Discard)
			command.SetErr(io.Discard)
			command.SetArgs([]string{"--all", "--gateway", url, t.TempDir()})
			if err := command.ExecuteContext(t.Context()); !hasLeaseFailure(err, testCase.shouldFail) || isListedEarly.Load() != testCase.shouldFail {
				t.Errorf("fetch returned %v with isListedEarly = %t, expected a failure for the lease and an early list: %t", err, isListedEarly.Load(), testCase.shouldFail)
			}
		})
	}
}

func TestLeavingGatewayNeedsALease(t *testing.T) {
	t.Parallel()
	for _, lacksLease := range []bool{false, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{"not_voting_reason": "the node's state is leaving", "lacks_lease": lacksLease}) // The command reports a truncated reply.
		}))
		t.Cleanup(server.Close)
		command := newPruneLogFetchCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs([]string{"--all", "--gateway", server.URL, t.TempDir()})
		if err := command.ExecuteContext(t.Context()); !hasLeaseFailure(err, lacksLease) {
			t.Errorf("fetch returned %v with lacksLease = %t", err, lacksLease)
		}
	}
}
