package cluster_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// churnAuditor audits one network repeatedly into the directory mirror.
type churnAuditor struct {
	*testCluster
	// gateway stays a member, and has deletions.
	gateway devnet.Node
	mirror  string
}

func (a *churnAuditor) listVerifyArguments(directory string) []string {
	return []string{"prune-log", "verify", "--network", a.GetNetworkPath(), directory}
}

// fetchLogs repeats the fetch until it succeeds, as an auditor does while members come and go. No attempt may report a discarded log.
func (a *churnAuditor) fetchLogs(directory string) {
	a.t.Helper()
	waitUntil(a.t, func() error {
		_, stderr, err := executeCommand(a.t, "prune-log", "fetch", "--all", "--gateway", a.gateway.Gateway, directory)
		if strings.Contains(stderr, "the log was") {
			a.t.Fatalf("the fetch accuses an honest member: %s", stderr)
		} else if err != nil {
			return fmt.Errorf("%w: %s", err, stderr)
		}
		return nil
	})
}

// requireValidAudit updates directory, and requires the same counts of both verifiers.
func (a *churnAuditor) requireValidAudit(directory string) (report prunelog.Report) {
	a.t.Helper()
	a.fetchLogs(directory)
	requireNoError(a.t, json.Unmarshal([]byte(runCommand(a.t, append(a.listVerifyArguments(directory), "--json")...)), &report))
	lost := "0"
	if report.LostDeletionCount > 0 {
		lost = fmt.Sprint("at least ", report.LostDeletionCount)
	}
	checkSecondVerifier(a.t, a.listVerifyArguments(directory), true,
		fmt.Sprintf("%d deletions verified, %d unverified and %s lost", report.VerifiedGroupCount, report.UnverifiedGroupCount, lost))
	return report
}

// requireNamedRemoval requires that both verifiers name the gateway, and no other member, for directory without the gateway's log.
func (a *churnAuditor) requireNamedRemoval(directory string) (problem string) {
	a.t.Helper()
	arguments, reason := a.listVerifyArguments(directory), fmt.Sprintf("node %s has removed, shortened or forked its log", a.gateway.Position)
	var report prunelog.Report
	stdout, _, err := executeCommand(a.t, append(arguments, "--json")...)
	requireNoError(a.t, json.Unmarshal([]byte(stdout), &report))
	if err == nil || len(report.Problems) != 1 || !strings.Contains(report.Problems[0].Reason, reason) {
		a.t.Fatalf("verify returned %v with the problems %v, expected only %q", err, report.Problems, reason)
	}
	checkSecondVerifier(a.t, arguments, false, reason)
	return report.Problems[0].Reason
}

// requireAcceptedLoss requires that both verifiers pass directory, and count the gateway's loss, with the line that problem proposes.
func (a *churnAuditor) requireAcceptedLoss(directory, problem string) {
	a.t.Helper()
	path := filepath.Join(a.t.TempDir(), "accepted-losses")
	requireNoError(a.t, os.WriteFile(path, []byte(strings.Split(problem, `"`)[1]), 0o600))
	arguments := append(a.listVerifyArguments(directory), "--accept-losses", path)
	var report prunelog.Report
	requireNoError(a.t, json.Unmarshal([]byte(runCommand(a.t, append(arguments, "--json")...)), &report))
	if !slices.ContainsFunc(report.LostLogs, func(lost prunelog.LostLog) bool { return lost.Pruner == a.gateway.Position }) {
		a.t.Errorf("the lost logs are %v, expected that of %s", report.LostLogs, a.gateway.Position)
	}
	checkSecondVerifier(a.t, arguments, true, fmt.Sprintf("and at least %d lost", report.LostDeletionCount))
}

// auditAfter requires that the mirror is valid, and that a copy of it without the gateway's log is not.
func (a *churnAuditor) auditAfter(event string) prunelog.Report {
	a.t.Helper()
	report, incomplete := a.requireValidAudit(a.mirror), a.t.TempDir()
	a.t.Logf("after %s: %d of %d deletions are verified, and %d lost", event, report.VerifiedGroupCount, report.DeletionCount, report.LostDeletionCount)
	requireNoError(a.t, os.CopyFS(incomplete, os.DirFS(a.mirror)))
	paths, _ := filepath.Glob(filepath.Join(incomplete, "*.log"))
	for _, path := range paths {
		if pruner, _, _ := prunelog.IdentifyFile(path); pruner == a.gateway.Position {
			requireNoError(a.t, os.Remove(path))
		}
	}
	a.requireNamedRemoval(incomplete)
	return report
}

func (a *churnAuditor) listAuthorityFlags() []string {
	return []string{"--authority-dir", a.GetAuthorityDirectory(), "--gateway", a.gateway.Gateway}
}

// retireMembers signs snapshots until the gateway lists none of departed.
func (a *churnAuditor) retireMembers(departed ...devnet.Node) {
	connection := connectClient(a.t, a.gateway)
	waitUntil(a.t, func() error {
		members, err := connection.ListMembers(a.t.Context())
		if err != nil || !slices.ContainsFunc(members, func(member client.Member) bool {
			return slices.ContainsFunc(departed, func(node devnet.Node) bool { return node.Position == member.Position })
		}) {
			return err
		}
		_, stderr, _ := executeCommand(a.t, append([]string{"network", "snapshot"}, a.listAuthorityFlags()...)...)
		return fmt.Errorf("the gateway still lists a departed member; the last command printed %q", stderr)
	})
}

func TestRepeatedAuditsWhileMembersAndNotariesChange(t *testing.T) {
	t.Parallel()
	cluster, records := startCluster(t, 10, "36s"), generateRecords(5, 100)
	founders, keys := cluster.listNodes(), listKeys(records)
	notaries := founders[:3]
	writeRecords(t, founders[0], records)
	cluster.runDevnet("add", "--count", "3")
	members := cluster.listNodes()
	waitForPlacement(t, keys, members)
	others := slices.Clone(founders[len(notaries):])
	countLogBytes := func(node devnet.Node) int {
		return len(runCommand(t, "prune-log", "show", filepath.Join(node.DataDirectory, "prune-log")))
	}
	slices.SortFunc(others, func(a, b devnet.Node) int { return countLogBytes(b) - countLogBytes(a) })
	crashed, successor := others[1], others[2]
	auditor := &churnAuditor{testCluster: cluster, gateway: others[0], mirror: t.TempDir()}
	first := auditor.auditAfter("joins")

	cluster.runDevnet("kill", crashed.Name)
	members = excludeNodes(members, crashed)
	waitForPlacement(t, keys, members)
	auditor.retireMembers(crashed)
	auditor.auditAfter("a retired eviction")

	for _, notary := range notaries {
		cluster.runDevnet("leave", notary.Name)
		members = excludeNodes(members, notary)
		waitForPlacement(t, keys, members)
	}
	waitForNetworkStatus(t, auditor.gateway, "no notary")
	requireFailure(t, "no running notary", "prune-log", "fetch", "--all", "--gateway", auditor.gateway.Gateway, auditor.mirror)
	requireFailure(t, "cannot show that no log is withheld", auditor.listVerifyArguments(auditor.mirror)...)
	checkSecondVerifier(t, auditor.listVerifyArguments(auditor.mirror), false, "cannot show that no log is withheld")

	runCommand(t, append([]string{"network", "delegate", "--role", "notary", successor.PublicKey.String()}, auditor.listAuthorityFlags()...)...)
	cluster.runDevnet("restart", crashed.Name)
	waitForPlacement(t, keys, append(members, crashed))
	auditor.retireMembers(notaries...)
	if last := auditor.auditAfter("the replacement of all notaries and a return"); last.VerifiedGroupCount < first.VerifiedGroupCount || last.LostDeletionCount > 0 {
		t.Errorf("%d deletions are verified and %d lost, expected at least %d and 0", last.VerifiedGroupCount, last.LostDeletionCount, first.VerifiedGroupCount)
	}

	// A first-time auditor gets the logs of the departed notaries from their keepers.
	if fresh := auditor.requireValidAudit(t.TempDir()); fresh.VerifiedGroupCount < first.VerifiedGroupCount || first.VerifiedGroupCount == 0 {
		t.Errorf("a first audit verifies %d deletions, expected at least the %d of the departed notaries", fresh.VerifiedGroupCount, first.VerifiedGroupCount)
	}
	cluster.runDevnet("kill", auditor.gateway.Name)
	for _, name := range []string{"prune-log", "prune-totals"} {
		requireNoError(t, os.RemoveAll(filepath.Join(auditor.gateway.DataDirectory, name)))
	}
	cluster.runDevnet("restart", auditor.gateway.Name)
	waitForPlacement(t, keys, append(members, crashed))
	directory := t.TempDir()
	auditor.fetchLogs(directory)
	auditor.requireAcceptedLoss(directory, auditor.requireNamedRemoval(directory))
}
