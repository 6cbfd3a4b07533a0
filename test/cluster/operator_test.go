package cluster_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

func TestAuditReportsLogThatRunningNodeOrLeaverHasLost(t *testing.T) {
	t.Parallel()
	cluster, records := startCluster(t, groupSize+1, "1h"), generateRecords(61, 100)
	subject, other := cluster.listNodes()[0], cluster.listNodes()[1]
	writeRecords(t, subject, records)
	cluster.runDevnet("add", "--count", "2")
	waitForPlacement(t, listKeys(records), cluster.listNodes())
	waitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(subject.DataDirectory, health.TotalsFile))
		return err
	})
	paths, _ := filepath.Glob(filepath.Join(subject.DataDirectory, "prune-log", "*.log"))
	requireNoError(t, os.Remove(paths[0]))
	requireFailure(t, "deletions that the node has counted", "prune-log", "fetch", "--all", "--gateway", other.Gateway, t.TempDir())
	cluster.runDevnet("restart", subject.Name)
	waitForPlacement(t, listKeys(records), cluster.listNodes())
	runCommand(t, "leave", "--data-dir", subject.DataDirectory)
	waitUntil(t, func() error {
		_, stderr, _ := executeCommand(t, "prune-log", "fetch", "--all", "--gateway", other.Gateway, t.TempDir())
		return checkContains(stderr, "1 leavers", "deletions that the node has counted")
	})
}

func TestAuditReportsLogThatEvictedNodeHasLost(t *testing.T) {
	t.Parallel()
	cluster, records := startCluster(t, groupSize+1, "1m"), generateRecords(62, 100)
	subject, other := cluster.listNodes()[0], cluster.listNodes()[1]
	writeRecords(t, subject, records)
	cluster.runDevnet("add", "--count", "2")
	waitForPlacement(t, listKeys(records), cluster.listNodes())
	waitUntil(t, func() error {
		_, err := os.Stat(filepath.Join(subject.DataDirectory, health.TotalsFile))
		return err
	})
	paths, _ := filepath.Glob(filepath.Join(subject.DataDirectory, "prune-log", "*.log"))
	requireNoError(t, os.Remove(paths[0])) // This counts as a failed disk, with which the node cannot return.
	gateway := connectClient(t, other)
	waitUntil(t, func() error {
		members, err := gateway.ListMembers(t.Context())
		if err == nil && !slices.ContainsFunc(members, func(member client.Member) bool {
			return member.Position == subject.Position && member.EvictedSecondsAgo != nil
		}) {
			return errors.New("the node is not evicted")
		}
		return err
	})
	requireFailure(t, "deletions that the node has counted", "prune-log", "fetch", "--all", "--gateway", other.Gateway, t.TempDir())
	cluster.runDevnet("kill", subject.Name)
	runCommand(t, "prune-log", "fetch", "--all", "--gateway", other.Gateway, t.TempDir())
}

func TestDataDirectoryNeverSelectsAnotherNode(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, groupSize, "1h").listNodes()
	config, err := os.ReadFile(filepath.Join(nodes[1].DataDirectory, datadir.ConfigFile))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(nodes[0].DataDirectory, datadir.ConfigFile), config, 0o600))
	for _, command := range [][]string{{"status"}, {"network", "status"}, {"leave"}} {
		requireFailure(t, "belongs to another node", append(command, "--data-dir", nodes[0].DataDirectory)...)
	}
}

func TestDashboardShowsFinishedLeave(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	if b == nil {
		t.Skip("needs chromium on PATH")
	}
	// The page gets one status of a node that has left, and then no reply.
	b.waitForDashboard("before-leave", startCluster(t, groupSize, "1h").listNodes()[0], "ok")
	b.waitForValue(`(window.originalFetch ??= window.fetch, window.fetch = async (...parameters) => {
		if (window.hasLeft) throw new Error("refused");
		const data = await (await window.originalFetch(...parameters)).json();
		Object.assign(data.status, {state: "departed", record_count: 0});
		window.hasLeft = true;
		return Response.json(data);
	}, document.querySelector("main").className + " " + document.getElementById("health").className + " " + document.title)`, "stale badge ok Left")
}
