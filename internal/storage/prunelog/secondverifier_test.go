package prunelog

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestSecondVerifierRetriesTransientFailures(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the second verifier needs python3")
	}
	log, directory := openOSLog(t)
	requireNoError(t, logBatch(log, newIntent(0, 1)))
	networkPath := filepath.Join(t.TempDir(), "network.json")
	writeFile(t, networkPath, must(json.Marshal(testNetwork)))
	for name, testCase := range map[string]struct {
		firstStatus, expectedExitCode int
		flags                         []string
		firstBody                     string
	}{
		"unavailable":    {firstStatus: http.StatusServiceUnavailable},
		"busy":           {firstStatus: http.StatusTooManyRequests},
		"truncated body": {firstStatus: http.StatusOK},
		"absent":         {http.StatusNotFound, 1, nil, `{"code":"not_found","error":"read record ` + newRecords(0, 1)[0].Key.String() + `: record not found"}`},
		"unknown route":  {http.StatusNotFound, 2, nil, "404 page not found"},
		"other resource": {http.StatusNotFound, 2, nil, `{"code":"not_found","error":"the tree has no entry v1"}`},
		"other page":     {http.StatusOK, 2, nil, "<!doctype html>"},
		"retry timeout":  {http.StatusServiceUnavailable, 2, []string{"--retry-timeout", "0"}, ""},
		"empty URL":      {http.StatusOK, 2, []string{"--gateway", ""}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			var hasFailed atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if hasFailed.Swap(true) {
					must(w.Write(newRecords(0, 1)[0].Data))
					return
				}
				w.Header().Set("Content-Length", strconv.Itoa(max(len(testCase.firstBody), 1)))
				w.WriteHeader(testCase.firstStatus)
				must(w.Write([]byte(testCase.firstBody)))
			}))
			defer server.Close()
			arguments := append([]string{"../../../tools/verify_prune_log.py", "--network", networkPath, "--gateway", server.URL, directory}, testCase.flags...)
			command := exec.CommandContext(t.Context(), "python3", arguments...)
			if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != testCase.expectedExitCode {
				t.Errorf("the second verifier returned %v and %q, expected exit code %d", err, output, testCase.expectedExitCode)
			}
		})
	}
}

// checkSecondVerifier requires the verdict isValid of tools/verify_prune_log.py for directory, and returns its output.
func checkSecondVerifier(t *testing.T, network *identity.Network, directory string, isValid bool, flags ...string) []byte {
	t.Helper()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("the second verifier needs python3")
	}
	networkPath := filepath.Join(t.TempDir(), "network.json")
	writeFile(t, networkPath, must(json.Marshal(network)))
	arguments := append([]string{"../../../tools/verify_prune_log.py", "--network", networkPath, directory}, flags...)
	output, err := exec.CommandContext(t.Context(), "python3", arguments...).CombinedOutput()
	if (err == nil) != isValid || bytes.Contains(output, []byte("invalid:")) == isValid {
		t.Errorf("the second verifier returned %v and %q, expected validity %t", err, output, isValid)
	}
	return output
}
