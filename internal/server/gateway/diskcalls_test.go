package gateway

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func expectHealth(t *testing.T, g *Gateway, expected api.Health) {
	t.Helper()
	if status := g.node.GetStatus(); status.Health != expected {
		t.Errorf("the health is %s with the problems %+v, expected %s", status.Health, status.Problems, expected)
	}
}

func TestHungAccessLogRefusesUploadsAndChargesNothing(t *testing.T) {
	f := newPublicFixture(t, fakenode.New(), "")
	f.accessLog.mutex.Lock() // The next write hangs.
	f.uploadCalls.Timeout = time.Millisecond
	f.expectPost(t, "/v1/records", generateBytes(1000), 503)
	f.uploadCalls.Timeout = 20 * time.Second
	f.expectPost(t, "/v1/records", nil, 503)
	if overdueCount := f.uploadCalls.CountOverdueCalls(); overdueCount != 1 || !f.uploadBudget.TryAcquire(budgetBytes) {
		t.Fatalf("%d calls are overdue, expected 1 and a free budget", overdueCount)
	}
	f.uploadBudget.Release(budgetBytes)
	expectStatus(t, f.Gateway, newRequest("POST", "/v1/records", nil, "Authorization", "Bearer admin"), 201)
	expectHealth(t, f.Gateway, api.HealthCritical)

	f.accessLog.mutex.Unlock()
	waitUntil(t, "the overdue call has ended", func() bool { return f.uploadCalls.CountOverdueCalls() == 0 })
	if log := string(must(os.ReadFile(f.logPath))); strings.Count(log, `"upload"`) != 1 || strings.Count(log, `"failed"`) != 1 {
		t.Errorf("the access log is %q, expected one upload and its failure", log)
	}
	f.expectPost(t, "/v1/records", generateBytes(1000), 201)
	f.expectPost(t, "/v1/records", nil, 429)
	expectHealth(t, f.Gateway, api.HealthOK)
}

func TestFailedFilesShowInTheHealth(t *testing.T) {
	f := newPublicFixture(t, fakenode.New(), "")
	listPath, denylistPath := filepath.Join(string(f.directory), "tokens.json"), filepath.Join(filepath.Dir(f.logPath), "list.deny")
	f.expectPost(t, "/v1/records", nil, 201)
	for _, path := range []string{f.logPath, listPath} {
		must(0, os.Rename(path, path+".old"))
		must(0, os.Mkdir(path, 0o700))
		f.expectPost(t, "/v1/records", nil, 500)
		expectHealth(t, f.Gateway, api.HealthCritical)
		must(0, os.Remove(path))
		must(0, os.Rename(path+".old", path))
		f.expectPost(t, "/v1/records", nil, 201)
		expectHealth(t, f.Gateway, api.HealthOK)
	}
	must(0, os.WriteFile(denylistPath, []byte("typo"), 0o600))
	_, _ = f.Gateway.node.denylist.Reload(time.Now())
	expectHealth(t, f.Gateway, api.HealthWarning)
	expectHealth(t, New(Config{Node: fakenode.New(), DataDirectory: t.TempDir()}), api.HealthWarning)
}

func TestForwardedAddressMayHaveAPort(t *testing.T) {
	for header, expected := range map[string]string{
		"192.0.2.1": "192.0.2.1", "198.51.100.1, 192.0.2.1:51234": "192.0.2.1", "2001:db8::1": "2001:db8::1", "2001:db8::1:80": "2001:db8::1:80",
		"[2001:db8::1]:51234": "2001:db8::1", "[2001:db8::1]": "2001:db8::1", "192.0.2.1, unknown": "127.0.0.1",
	} {
		if actual := getClientAddress(newRequest("GET", "/", nil, "X-Forwarded-For", header)); actual != netip.MustParseAddr(expected) {
			t.Errorf("the address for %q is %s, expected %s", header, actual, expected)
		}
	}
}

func TestDashboardAndPruneLogAnswerWhileTheDiskHangs(t *testing.T) {
	g, release := New(Config{Node: fakenode.New(), PruneLogDirectory: t.TempDir()}), make(chan struct{})
	defer close(release)
	for _, calls := range []*sched.CallLimiter{g.pruneLogCalls, g.dashboard.pruneLogCalls} {
		calls.Timeout = 0
		if err := calls.RunCall(func() error { <-release; return nil }, nil); !errors.Is(err, errDiskOverdue) {
			t.Fatalf("a hung call returned %v", err)
		}
	}
	for _, path := range []string{"/v1/prune-log", "/v1/prune-log/a.log"} {
		expectStatus(t, g, newRequest("GET", path, nil), 503)
	}
	if body := expectStatus(t, g, newRequest("GET", "/v1/dashboard", nil), 200).Body.String(); !strings.Contains(body, "does not respond") {
		t.Errorf("the dashboard is %s, expected a prune_log_error", body)
	}
	if _, err := (limitedFile{strings.NewReader("a"), g.pruneLogCalls}).Read(make([]byte, 1)); !errors.Is(err, errDiskOverdue) {
		t.Errorf("Read() returned %v, expected errDiskOverdue", err)
	}
}
