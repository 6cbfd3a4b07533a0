package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestFetchOfOneNodeReportsLostLog(t *testing.T) {
	for _, testCase := range []struct {
		status     int
		body       string
		shouldFail bool
	}{
		{http.StatusOK, `{}`, false},
		{http.StatusNotFound, `{}`, true},
		{http.StatusOK, `{"missing_count": 1}`, true},
		{http.StatusInternalServerError, `{}`, true},
		{http.StatusServiceUnavailable, `{}`, true},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := "{}"
			if strings.HasPrefix(r.URL.Path, "/v1/members/") {
				w.WriteHeader(testCase.status)
				body = testCase.body
			}
			_, _ = io.WriteString(w, body) // The command reports a truncated reply.
		}))
		command := newPruneLogFetchCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs([]string{"--gateway", server.URL, t.TempDir()})
		if err := command.ExecuteContext(t.Context()); (err != nil) != testCase.shouldFail {
			t.Errorf("fetch returned %v for %+v", err, testCase)
		}
		server.Close()
	}
}
