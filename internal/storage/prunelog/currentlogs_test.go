package prunelog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

const yearMinutes = 365 * 24 * 60

// startFounderAt starts a log of the founder with index, minutes after the others, in which only members are active.
func (f *auditFixture) startFounderAt(minutes time.Duration, index int, members ...testNode) *testNotary {
	startedAt := testTime.Add(minutes * time.Minute).UnixNano()
	n := &testNotary{fixture: f, encoder: networklog.NewEncoder(f.network.Authority, testFounders[index].key, identity.Delegation{}, startedAt)}
	f.notaries = append(f.notaries, n)
	return n.recordState(0, networklog.StateActive, members...)
}

// restartFounder is startFounderAt for testGroup, testPruner and others.
func (f *auditFixture) restartFounder(minutes time.Duration, index int, others ...testNode) *testNotary {
	return f.startFounderAt(minutes, index, slices.Concat(testGroup, others, []testNode{testPruner})...)
}

// citeAlone makes the first proverCount proofs cite only the latest checkpoint of n.
func (n *testNotary) citeAlone(proverCount int) *testNotary {
	all := n.fixture.notaries
	defer func() { n.fixture.notaries = all }()
	n.fixture.notaries = []*testNotary{n}
	return n.signProofs(proverCount)
}

// setRunningFounders gives the directory a RunningNotariesFile.
func (f *auditFixture) setRunningFounders(indexes ...int) {
	f.runningNotaries = []byte{}
	for _, index := range indexes {
		f.runningNotaries = fmt.Appendln(f.runningNotaries, testFounders[index].key.Public())
	}
}

// listRestartCases has the cases in which the proofs cite a log that ends before the head.
func listRestartCases() []auditCase {
	citeAndEnd := func(f *auditFixture, others ...testNode) {
		f.startFounder(0, others...).signCheckpoint(100).signProofs(6).signCheckpoint(102)
	}
	return []auditCase{
		{"head after a restart", verifiedVerdict, func(f *auditFixture) { citeAndEnd(f); f.restartFounder(103, 0).recordHead(29) }},
		{"head long after a restart", unverifiedVerdict, func(f *auditFixture) { citeAndEnd(f); f.restartFounder(103, 0).recordHead(30) }},
		{"head after a long stop", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signCheckpoint(100).signProofs(6)
			f.restartFounder(130, 0).recordHead(1)
		}},
		{"head after two restarts", verifiedVerdict, func(f *auditFixture) {
			citeAndEnd(f)
			f.restartFounder(103, 0)
			f.restartFounder(104, 0).recordHead(5)
		}},
		{"head in the log of another notary", unverifiedVerdict, func(f *auditFixture) { citeAndEnd(f); f.restartFounder(103, 1).recordHead(5) }},
		{"restart with a clock that was set back", unverifiedVerdict, func(f *auditFixture) { citeAndEnd(f); f.restartFounder(91, 0).recordHead(5) }},
		{"stale checkpoint before a restart", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signProofs(6).signCheckpoint(10).signCheckpoint(102)
			f.restartFounder(103, 0).recordHead(5)
		}},
		{"proofs from both sides of a restart", verifiedVerdict, func(f *auditFixture) {
			citeAndEnd(f)
			f.restartFounder(103, 0).citeAlone(3).recordHead(5)
		}},
		{"undated proof before a restart", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signCheckpoint(100).signProofs(5)
			f.restartFounder(103, 0).recordHead(5)
		}},
		{"distant provers across a restart", unverifiedVerdict, func(f *auditFixture) {
			citeAndEnd(f, testNearer)
			f.restartFounder(103, 0, testNearer).recordHead(5).signCheckpoint(20)
		}},
		{"activation during a restart", verifiedVerdict, func(f *auditFixture) { citeAndEnd(f); f.restartFounder(103, 0, testNearer).recordHead(5) }},
		{"group member that the ended log lacks", verifiedVerdict, func(f *auditFixture) {
			f.startFounderAt(0, 0, testGroup[1:]...).signCheckpoint(100).signProofs(6)
			f.restartFounder(103, 0).recordHead(5)
		}},
		{"group member that both logs lack", unverifiedVerdict, func(f *auditFixture) {
			f.startFounderAt(0, 0, testGroup[1:]...).signCheckpoint(100).signProofs(6)
			f.startFounderAt(103, 0, testGroup[1:]...).recordHead(5)
		}},
	}
}

// listCurrentLogCases has the cases that depend on which logs give the members and the date.
func listCurrentLogCases() []auditCase {
	withheld := auditVerdict{Reason: "node " + testPruner.certificate.Position.String() + " has removed, shortened or forked its log"}
	incomplete, lost := auditVerdict{Reason: "cannot show that no log is withheld"}, auditVerdict{LostCount: draftDeletionCount}
	removeLog := func(f *auditFixture) { f.alterSigned = func(log signedLog) { clear(log) } }
	// restoreBackup records a head with the count of the second file, which the log has with other deletions.
	restoreBackup := func(f *auditFixture) *testNotary {
		n := f.startFounder(0)
		n.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: 6 * draftKeyCount})
		return n.signCheckpoint(1).recordDeletions(100)
	}
	restored := auditVerdict{VerifiedCount: draftDeletionCount, LostCount: 1}
	return []auditCase{
		{"running notary", verifiedVerdict, func(f *auditFixture) { f.startFounder(0).recordDeletions(100); f.setRunningFounders(0) }},
		{"no running notary", incomplete, func(f *auditFixture) { f.startFounder(0).recordDeletions(100); f.setRunningFounders() }},
		{"no log of the running notary", incomplete, func(f *auditFixture) { f.setRunningFounders(0) }},
		{"revoked running notary", incomplete, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100)
			f.setRunningFounders(0)
			f.network.Revocations = []identity.Member{identity.NewRevocation(testAuthority, f.network.Founders[0].Certificate, identity.RevocationStolen)}
		}},
		{"removed log and a clock that was ahead", withheld, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100)
			f.startFounderAt(yearMinutes, 1, testGroup...).signCheckpoint(1000)
			f.restartFounder(yearMinutes+1, 1)
			removeLog(f)
		}},
		{"eviction and a clock that was ahead", lost, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100).recordState(200, networklog.StateAbsent, testPruner)
			f.restartFounder(yearMinutes, 1).signCheckpoint(1000)
			f.startFounderAt(yearMinutes+1, 1, testGroup...)
			removeLog(f)
		}},
		{"departed notary whose clock was ahead", withheld, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100)
			f.startFounderAt(yearMinutes, 1, testGroup...)
			f.setRunningFounders(0)
			removeLog(f)
		}},
		{"expired head on a clock that is ahead", unverifiedVerdict, func(f *auditFixture) {
			f.startFounder(0).signCheckpoint(recentMinutes + 2)
			ahead := f.restartFounder(yearMinutes, 1)
			ahead.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: 3 * draftKeyCount})
			ahead.signCheckpoint(1).signCheckpoint(recentMinutes + 2)
			f.alterSigned = func(log signedLog) { log[0] = nil }
		}},
		{"removed log and the only clock ahead", withheld, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100)
			f.restartFounder(yearMinutes, 0)
			f.fetchedAt = testTime.Add(recentAge + 104*time.Minute)
			removeLog(f)
		}},
		{"head that is old on every clock", lost, func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100)
			f.restartFounder(yearMinutes, 0)
			f.fetchedAt = testTime.Add(recentAge + 106*time.Minute)
			removeLog(f)
		}},
		{"fork with an equal count", restored, func(f *auditFixture) {
			n := f.startFounder(0)
			n.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: draftDeletionCount})
			n.signCheckpoint(1).recordDeletions(100).recordState(200, networklog.StateAbsent, testPruner)
		}},
		{"recently restored backup", withheld, func(f *auditFixture) { restoreBackup(f).signCheckpoint(recentMinutes + 1) }},
		{"backup that was restored long ago", restored, func(f *auditFixture) { restoreBackup(f).signCheckpoint(recentMinutes + 2) }},
		{"restored backup of a departed member", restored, func(f *auditFixture) {
			restoreBackup(f).recordState(200, networklog.StateAbsent, testPruner)
		}},
	}
}

func TestStrictVerificationRefusesWhatHasNoVerdict(t *testing.T) {
	for name, build := range map[string]func(*auditFixture){
		"lost deletions": func(f *auditFixture) {
			f.startFounder(0).recordDeletions(100).recordState(200, networklog.StateAbsent, testPruner)
			f.alterSigned = func(log signedLog) { clear(log) }
		},
		"unconfirmed deletions": func(f *auditFixture) {
			notary := f.startFounder(0).signProofs(6)
			f.alterSigned = func(log signedLog) { log[2] = log[2][:len(log[2])-1] }
			signed := f.draft.sign()
			f.alterSigned(signed)
			file := must(parseFile("", bytes.Join(signed[2], nil)))
			notary.encoder.AddHead(testPruner.certificate, newHead(file.countDeletions(), file.getLastEntry().computeHash()))
			notary.signCheckpoint(5)
		},
		"no logs": func(f *auditFixture) { f.alterSigned = func(log signedLog) { clear(log) } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newAuditFixture(testNetwork)
			build(f)
			directory := f.writeTo(t, t.TempDir())
			report, err := Verify(t.Context(), []string{directory}, VerifyOptions{Network: &f.network, IsStrict: true})
			if !errors.Is(err, ErrUnverifiedGroups) || report.UnverifiedGroupCount > 0 {
				t.Errorf("Verify returned %+v and %v, expected %v without an unverified group", report, err, ErrUnverifiedGroups)
			}
			checkSecondVerifier(t, &f.network, directory, true)
			checkSecondVerifier(t, &f.network, directory, false, "--strict")
		})
	}
}

func TestMalformedListOfRunningNotariesIsRefused(t *testing.T) {
	f := newAuditFixture(testNetwork)
	f.startFounder(0).recordDeletions(100)
	f.setRunningFounders(0)
	f.runningNotaries = append(f.runningNotaries, "0g\n"...)
	directory := f.writeTo(t, t.TempDir())
	if _, err := Verify(t.Context(), []string{directory}, VerifyOptions{Network: &f.network}); err == nil {
		t.Errorf("Verify accepted the list %q", f.runningNotaries)
	}
	checkSecondVerifier(t, &f.network, directory, false)
}

// The network log is a named pipe, so that the pruner's last deletions happen exactly when the verifier opens it.
func TestSecondVerifierReadsNetworkLogsFirst(t *testing.T) {
	f := newAuditFixture(testNetwork)
	content := f.startFounder(0).recordDeletions(100).content
	f.notaries, f.alterSigned = nil, func(log signedLog) { log[2] = nil }
	directory := f.writeTo(t, t.TempDir())
	pipePath := filepath.Join(directory, "running"+networklog.Extension)
	requireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	var writer sync.WaitGroup
	writer.Go(func() {
		pipe := must(os.OpenFile(pipePath, os.O_WRONLY, 0))
		defer pipe.Close()
		f.draft.sign().writeTo(t, directory)
		must(pipe.Write(content))
	})
	defer func() { // Releases the writer if the verifier has not run.
		reader := must(os.OpenFile(pipePath, os.O_RDONLY|syscall.O_NONBLOCK, 0))
		defer reader.Close()
		writer.Wait()
	}()
	checkSecondVerifier(t, &f.network, directory, true, "--strict")
}
