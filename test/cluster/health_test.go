package cluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// waitForOutput runs fenwick until its standard output contains every part of expected.
func waitForOutput(t *testing.T, arguments []string, expected ...string) {
	t.Helper()
	waitUntil(t, func() error {
		output := runCommand(t, arguments...)
		err := checkContains(output, expected...)
		if err == nil {
			t.Logf("fenwick %s:\n%s", arguments, output)
		} else {
			time.Sleep(500 * time.Millisecond)
		}
		return err
	})
}

func waitForStatus(t *testing.T, node devnet.Node, expected ...string) {
	t.Helper()
	waitForOutput(t, []string{"status", "--data-dir", node.DataDirectory}, expected...)
}

func waitForNetworkStatus(t *testing.T, node devnet.Node, expected ...string) {
	t.Helper()
	waitForOutput(t, []string{"network", "status", "--gateway", node.Gateway}, expected...)
}

func waitForLog(t *testing.T, node devnet.Node, expected ...string) {
	t.Helper()
	waitUntil(t, func() error {
		content, _ := os.ReadFile(node.LogFile)
		return checkContains(string(content), expected...)
	})
}

func requireMetrics(t *testing.T, node devnet.Node, expected ...string) {
	t.Helper()
	response, err := http.Get(node.Gateway + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	requireNoError(t, checkContains(string(content), expected...))
}

// waitForDashboard opens the dashboard of node unless it is open, and waits for the badge's class and the page's text. It does nothing without a browser.
func (b *browser) waitForDashboard(name string, node devnet.Node, expectedClass string, expected ...string) {
	if b == nil {
		return
	}
	b.t.Helper()
	if location, _ := chromedp.Run(b.ctx, chromedp.Location()); location != node.Gateway+"/" {
		b.runSteps(chromedp.Navigate(node.Gateway))
	}
	b.waitForValue(`document.getElementById("health").className + " " + document.body.innerText`, append(expected, "badge "+expectedClass)...)
	b.waitForPage(name)
}

// generateLargeRecords returns count records of 64 KiB.
func generateLargeRecords(count int) (records []record.Record) {
	source := rand.NewChaCha8([32]byte{})
	for range count {
		data := make([]byte, 64<<10)
		_, _ = source.Read(data) // ChaCha8.Read never returns an error.
		records = append(records, record.New(data))
	}
	return records
}

func setConfigValue(t *testing.T, node devnet.Node, key, value string) {
	path := filepath.Join(node.DataDirectory, "config.toml")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, regexp.MustCompile(`(?m)^`+key+` = .*`).ReplaceAll(content, fmt.Appendf(nil, "%s = %q", key, value)), 0o600))
}

func requireWithinMinute(t *testing.T, startTime time.Time) {
	t.Helper()
	elapsed := time.Since(startTime)
	if t.Logf("the verdict was right after %v", elapsed); elapsed > time.Minute {
		t.Error("expected at most a minute")
	}
}

func TestHealthAfterLossOfNineOfTwenty(t *testing.T) {
	t.Parallel()
	cluster, b := startCluster(t, 20, "1h"), startBrowser(t)
	nodes := cluster.listNodes()
	stopped, survivor := nodes[:9], nodes[9]
	writeRecords(t, survivor, generateRecords(1, 100))
	waitForNetworkStatus(t, survivor, "ok: Every key has at least 7 live copies.")
	b.waitForDashboard("healthy", survivor, "ok", "Healthy", "7 live copies")

	cluster.runDevnet(append([]string{"kill"}, listNames(stopped)...)...)
	startTime := time.Now()
	waitForStatus(t, survivor, "CRITICAL", "Uploads fail for", "Keep this node running")
	waitForLog(t, survivor, "level=ERROR", "health=critical code=no_quorum")
	requireWithinMinute(t, startTime)
	requireMetrics(t, survivor, "fenwick_health 2", `fenwick_problem{code="no_quorum"} 2`)
	b.waitForDashboard("no-quorum", survivor, "critical", "Uploads fail for", "unreachable")
	waitForNetworkStatus(t, nodes[15], "CRITICAL", "20, of which 9 are unreachable", fmt.Sprintf("%.12s  active", stopped[8].Position))
	var network api.NetworkStatus
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, "network", "status", "--gateway", survivor.Gateway, "--json")), &network))
	if network.Health != api.HealthCritical || network.LiveCopyShares.SumBelow(5) < 0.4 || len(network.Nodes) != len(stopped) {
		t.Errorf("network status = %+v, expected it to be critical, with 9 nodes and over 40%% of the keys below 5 copies", network)
	}

	cluster.runDevnet(append([]string{"restart"}, listNames(stopped)...)...)
	startTime = time.Now()
	waitForStatus(t, survivor, " ok\n", "7 for 100%")
	waitForLog(t, survivor, `a problem has cleared" health=ok`)
	requireWithinMinute(t, startTime)
}

func TestHealthOfIsolatedAndDeadNode(t *testing.T) {
	t.Parallel()
	cluster, b := startCluster(t, 8, "1h"), startBrowser(t)
	nodes := cluster.listNodes()
	cluster.runDevnet("partition", nodes[0].Name)
	startTime := time.Now()
	waitForStatus(t, nodes[0], "CRITICAL", "reaches no other node")
	waitForStatus(t, nodes[1], " ok\n", "cannot reach 1 of the 7", "Nothing to do")
	requireWithinMinute(t, startTime)
	b.waitForDashboard("isolated", nodes[0], "critical", "Check its internet connection")

	// Its failed upload blames nobody, and is forgotten with the isolation.
	if _, err := connectClient(t, nodes[0]).Put(createContext(t), []byte("record")); err == nil {
		t.Fatal("an isolated node has saved a record")
	}
	if output := runCommand(t, "status", "--gateway", nodes[0].Gateway); !strings.Contains(output, "uploads failed") || strings.Contains(output, "responsible") {
		t.Errorf("expected a failed upload without responsible members in:\n%s", output)
	}
	cluster.runDevnet("heal")
	var status api.Status
	waitUntil(t, func() (err error) {
		status, err = nodes[0].FetchStatus(t.Context())
		if err == nil && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == health.CodeIsolated }) {
			return errors.New("the node is still isolated")
		}
		return err
	})
	if status.Health != api.HealthOK {
		t.Errorf("after the isolation the problems are %+v, expected none that needs attention", status.Problems)
	}
	b.waitForDashboard("reconnected", nodes[0], "ok")
	if b != nil {
		b.waitForValue(`document.getElementById("disk-bar").getBoundingClientRect().bottom < 400`, "true") // It is in a phone's first view.
	}
	cluster.runDevnet("kill", nodes[0].Name)
	requireFailure(t, "no node is running at "+nodes[0].Gateway, "status", "--data-dir", nodes[0].DataDirectory)
	b.waitForDashboard("one-down", nodes[1], "ok", "Enough copies remain")
	cluster.runDevnet("kill", nodes[1].Name)
	b.waitForDashboard("dead", nodes[1], "critical", "Not responding", "out of date")
}

func TestHealthOfFullNode(t *testing.T) {
	t.Parallel()
	cluster, b := startCluster(t, 7, "1h"), startBrowser(t)
	nodes := cluster.listNodes()
	setConfigValue(t, nodes[0], "capacity", "4 MiB")
	cluster.runDevnet("restart", nodes[0].Name)
	waitForStatus(t, nodes[0], "active, voting")
	if output := runCommand(t, "status", "--gateway", nodes[0].Gateway); strings.Contains(output, "refuses new records") {
		t.Fatalf("an empty node is reported as full:\n%s", output)
	}
	writeRecords(t, nodes[1], generateLargeRecords(80))
	waitForStatus(t, nodes[0], "WARNING", "refuses new records", "raise capacity")
	waitForNetworkStatus(t, nodes[1], "WARNING", "full (1)", fmt.Sprintf("%.12s  active", nodes[0].Position))
	b.waitForDashboard("full", nodes[0], "warning", "refuses new records")
}

// waitForProgress waits until node is in the middle of activity, and requires a total that is within a third of expectedBytes.
func TestRefusedPruneLogMakesNoMemberFull(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, "devnet", "up", "--dir", directory, "--nodes", "8", "--hour", "1h", "--capacity", "4MB")
	cluster := openCluster(t, directory)
	nodes := cluster.listNodes()
	writeRecords(t, nodes[0], generateRecords(5, 300))
	cluster.runDevnet("leave", nodes[7].Name)
	waitForLog(t, nodes[7], "the members have no space for it")
	for _, node := range nodes[:7] {
		status, err := node.FetchStatus(t.Context())
		requireNoError(t, err)
		if slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == health.CodeFull }) {
			t.Errorf("%s reports that it is full with %d of %d bytes used", node.Name, status.UsedBytes, status.CapacityBytes)
		}
	}
}

func waitForProgress(t *testing.T, node devnet.Node, activity api.Activity, expectedBytes int64) {
	t.Helper()
	waitUntil(t, func() error {
		status, err := node.FetchStatus(t.Context())
		if !slices.ContainsFunc(status.Progress, func(p api.Progress) bool {
			return p.Activity == activity && 0 < p.DoneBytes && p.DoneBytes < p.TotalBytes && p.BytesPerSecond > 0 && p.SecondsLeft > 0 &&
				3*p.TotalBytes > 2*expectedBytes && 3*p.TotalBytes < 4*expectedBytes
		}) {
			return fmt.Errorf("%s has progress %+v and problems %+v, expected a %s of about %d bytes: %w", node.Name, status.Progress, status.Problems, activity, expectedBytes, err)
		}
		return nil
	})
}

const (
	progressRecordCount = 512
	progressBytes       = progressRecordCount * 64 << 10
)

// limitUplinks restarts every node with an uplink on which an activity lasts for tens of seconds.
func (c *testCluster) limitUplinks() {
	for _, node := range c.listNodes() {
		setConfigValue(c.t, node, "upload_limit", "100 kB")
	}
	c.runDevnet(append([]string{"restart"}, listNames(c.listNodes())...)...)
}

func TestProgressOfReturn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 7, "1h")
	nodes, records := cluster.listNodes(), generateLargeRecords(progressRecordCount)
	writeRecords(t, nodes[0], records[:progressRecordCount/4])
	cluster.runDevnet("kill", nodes[0].Name)
	writeRecords(t, nodes[1], records[progressRecordCount/4:])
	cluster.limitUplinks()
	waitForProgress(t, nodes[0], api.ActivityReturn, progressBytes)
}

// startSlowCluster returns a cluster with progressBytes of records and limited uplinks.
func startSlowCluster(t *testing.T, nodeCount int) *testCluster {
	cluster, records := startCluster(t, nodeCount, "1h"), generateLargeRecords(progressRecordCount)
	nodes := cluster.listNodes()
	writeRecords(t, nodes[0], records)
	waitForPlacement(t, listKeys(records), nodes)
	cluster.limitUplinks()
	waitForPlacement(t, listKeys(records), nodes)
	return cluster
}

func TestProgressOfJoin(t *testing.T) {
	t.Parallel()
	cluster, b := startSlowCluster(t, 7), startBrowser(t)
	cluster.runDevnet("add")
	nodes := cluster.listNodes()
	waitForProgress(t, nodes[7], api.ActivityJoin, progressBytes*7/8)
	waitForStatus(t, nodes[7], " ok\n", "Joining ", " left\n", "Leave it running")
	waitForNetworkStatus(t, nodes[0], "ok: ", "joining (1)")
	b.waitForDashboard("joining", nodes[7], "ok", "Joining", " left")
}

func TestProgressOfLeaveAndRepair(t *testing.T) {
	t.Parallel()
	cluster := startSlowCluster(t, 8)
	nodes := cluster.listNodes()
	status, err := nodes[0].FetchStatus(t.Context())
	requireNoError(t, err)
	// With one member down, the leaver needs the proof of the member that replaces it.
	cluster.runDevnet("kill", nodes[2].Name)
	runCommand(t, "leave", "--data-dir", nodes[1].DataDirectory, "--no-wait")
	waitForProgress(t, nodes[0], api.ActivityRepair, progressBytes-status.RecordBytes)
	waitForProgress(t, nodes[1], api.ActivityLeave, progressBytes*7/8)
}

func TestBlockedLeaveIsExplained(t *testing.T) {
	t.Parallel()
	cluster, b := startCluster(t, 8, "1h"), startBrowser(t)
	nodes := cluster.listNodes()
	writeRecords(t, nodes[0], generateRecords(1, 100))
	cluster.runDevnet("kill", nodes[1].Name, nodes[2].Name)
	runCommand(t, "leave", "--data-dir", nodes[0].DataDirectory, "--no-wait")
	waitForStatus(t, nodes[0], "Leaving ", "waiting", "not pruned because")
	waitForNetworkStatus(t, nodes[3], "pruning blocked (1)", "proofs from", "the oldest for")
	b.waitForDashboard("blocked", nodes[0], "ok", "Leaving", "Pruning is blocked", "not responding")
}
