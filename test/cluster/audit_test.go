package cluster_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

func TestAuditorFetchesEveryLogThroughOneGateway(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 9, "1h")
	records := generateRecords(3, 300)
	writeRecords(t, cluster.listNodes()[0], records)
	cluster.runDevnet("add")
	members := cluster.listNodes()
	waitForPlacement(t, listKeys(records), members)

	// The three leavers may be the founding notaries.
	for _, node := range members[3:5] {
		runCommand(t, "network", "delegate", "--role", "notary", node.PublicKey.String(),
			"--authority-dir", cluster.GetAuthorityDirectory(), "--gateway", node.Gateway)
	}

	// The first leaver's log outlives both members that it was handed to.
	firstLeaver := members[0]
	for leavers := []devnet.Node{firstLeaver}; len(leavers) > 0; leavers = leavers[1:] {
		cluster.runDevnet("leave", leavers[0].Name)
		members = excludeNodes(members, leavers[0])
		for _, node := range members {
			if kept, _ := filepath.Glob(filepath.Join(node.DataDirectory, "kept-logs", firstLeaver.Position.String()+"-*")); len(kept) > 0 && leavers[0].Name == firstLeaver.Name {
				leavers = append(leavers, node)
			}
		}
	}
	waitForPlacement(t, listKeys(records), members)
	verifyArguments := []string{"prune-log", "verify", "--network", cluster.GetNetworkPath()}
	originals, _ := filepath.Glob(filepath.Join(cluster.directory, "*", "prune-log"))
	copies, fetchArguments := t.TempDir(), []string{"prune-log", "fetch", "--all", "--gateway", members[0].Gateway}
	runCommand(t, append(fetchArguments, copies)...)
	actual, _, _ := strings.Cut(runCommand(t, append(verifyArguments, copies)...), ", groups verified")
	expected, _, _ := strings.Cut(runCommand(t, append(verifyArguments, originals...)...), ", groups verified")
	if actual != expected || len(members) != 7 {
		t.Errorf("with %d members left, the copies give %q, expected 7 members and %q", len(members), actual, expected)
	}

	// A leaver stays out until it is told to rejoin, and then remembers what it has freed.
	if _, stderr, err := executeCommand(t, "node", "--data-dir", firstLeaver.DataDirectory); err != nil || checkContains(stderr, "--rejoin") != nil {
		t.Errorf("a node that has left exited with %v and printed %q, expected success and a mention of --rejoin", err, stderr)
	}
	cluster.runDevnet("restart", "--rejoin", firstLeaver.Name)
	waitForPlacement(t, listKeys(records), append(members, firstLeaver))
	status, err := firstLeaver.FetchStatus(t.Context())
	requireNoError(t, err)
	log, expectedBytes := runCommand(t, "prune-log", "show", filepath.Join(firstLeaver.DataDirectory, "prune-log")), 0
	for _, item := range records {
		expectedBytes += len(item.Data) * strings.Count(log, item.Key.String())
	}
	if status.FreedBytes != int64(expectedBytes) || expectedBytes == 0 {
		t.Errorf("freed_bytes = %d after a restart, expected the %d of the log", status.FreedBytes, expectedBytes)
	}
	runCommand(t, append(fetchArguments, copies)...)

	// A shortened log and a discarded one show with or without an earlier copy.
	files, _ := filepath.Glob(filepath.Join(firstLeaver.DataDirectory, "prune-log", "*.log"))
	for _, damage := range []func(string) error{func(path string) error { return os.Truncate(path, 1000) }, os.Remove} {
		cluster.runDevnet("kill", firstLeaver.Name)
		requireNoError(t, damage(slices.Max(files)))
		cluster.runDevnet("restart", firstLeaver.Name)
		waitForNetworkStatus(t, members[0], "prune log shortened (1)")
		for _, directory := range []string{copies, t.TempDir()} {
			requireFailure(t, fmt.Sprintf("node %s: the log was", firstLeaver.Position), append(fetchArguments, directory)...)
		}
	}
}

func TestFirstAuditVerifiesGroupsAndFindsAWithheldLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 9, "2m")
	records := generateRecords(4, 300)
	writeRecords(t, cluster.listNodes()[0], records)
	cluster.runDevnet("add")
	members := cluster.listNodes()
	waitForPlacement(t, listKeys(records), members)
	fetchLogs := func() []string {
		directory := t.TempDir()
		waitUntil(t, func() error {
			_, _, err := executeCommand(t, "prune-log", "fetch", "--all", "--gateway", members[len(members)-1].Gateway, directory)
			return err
		})
		return []string{"prune-log", "verify", "--network", cluster.GetNetworkPath(), directory}
	}
	var report prunelog.Report
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, append(fetchLogs(), "--strict", "--json")...)), &report))
	if report.DeletionCount == 0 || report.VerifiedGroupCount != report.DeletionCount {
		t.Fatalf("%d of %d deletions are verified", report.VerifiedGroupCount, report.DeletionCount)
	}

	checkSecondVerifier(t, fetchLogs(), true, fmt.Sprintf("%d deletions verified, 0 unverified", report.DeletionCount))

	pruner := members[slices.IndexFunc(members, func(node devnet.Node) bool {
		return runCommand(t, "prune-log", "show", filepath.Join(node.DataDirectory, "prune-log")) != ""
	})]
	ownLog := filepath.Join(pruner.DataDirectory, "prune-log")
	requireFailure(t, "deletions are unverified", "prune-log", "verify", "--strict", "--network", cluster.GetNetworkPath(), ownLog)
	cluster.runDevnet("kill", pruner.Name)
	requireNoError(t, errors.Join(os.RemoveAll(ownLog), os.RemoveAll(filepath.Join(pruner.DataDirectory, "prune-totals"))))
	cluster.runDevnet("restart", pruner.Name)
	arguments, reason := fetchLogs(), fmt.Sprintf("node %s has removed, shortened or forked its log", pruner.Position)
	requireFailure(t, reason, arguments...)
	checkSecondVerifier(t, arguments, false, reason)
}

// checkSecondVerifier gives the Python verifier the arguments of a "prune-log verify" command.
func checkSecondVerifier(t *testing.T, arguments []string, isValid bool, expected string) {
	t.Helper()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Log("skipping the second verifier:", err)
		return
	}
	arguments = append([]string{"../../tools/verify_prune_log.py"}, arguments[2:]...)
	output, err := exec.CommandContext(t.Context(), "python3", arguments...).CombinedOutput()
	if (err == nil) != isValid || !strings.Contains(string(output), expected) {
		t.Errorf("the second verifier returned %v and %q, expected validity %t and %q", err, output, isValid, expected)
	}
}
