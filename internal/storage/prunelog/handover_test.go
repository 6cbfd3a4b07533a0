package prunelog

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

// signOtherChain returns another chain of testPruner, whose headers are dated createdAt and whose proofs cite no checkpoint.
// Its last entry is dated endedAt.
func signOtherChain(createdAt, endedAt time.Time) signedLog {
	other := newDraft()
	other.wallTime = createdAt
	other.files[2][len(other.files[2])-1].alter = func(item *entry) { item.wallTime = endedAt }
	for fileIndex := range other.files {
		other.headers[fileIndex].id.Chain++
		for batchIndex := range 3 {
			*other.files[fileIndex][2*batchIndex].intent = newIntent(9+3*fileIndex+batchIndex, draftKeyCount)
		}
	}
	return other.sign()
}

func (n *testNotary) recordLastHead(minutes time.Duration, parts [][]byte) *testNotary {
	file := must(parseFile("", bytes.Join(parts, nil)))
	n.encoder.AddHead(testPruner.certificate, newHead(file.countDeletions(), file.getLastEntry().computeHash()))
	return n.signCheckpoint(minutes)
}

// Each case starts with the fixture's chain, and an earlier one that testPruner has handed over and whose head was recorded at minute 1.
func TestVerifyChainsOfSeveralLeaves(t *testing.T) {
	type audit struct {
		notary  *testNotary
		earlier signedLog
		// handedOver is the last file of the manifest.
		handedOver [][]byte
	}
	const oldAge = 2 * recentAge
	withheld, twoChains := auditVerdict{Reason: "has removed, shortened or forked its log"}, auditVerdict{Reason: " chain"}
	for name, testCase := range map[string]struct {
		age      time.Duration
		expected auditVerdict
		build    func(*audit)
	}{
		"whole chains":                        {time.Hour, verifiedVerdict, func(a *audit) { a.notary.recordDeletions(100) }},
		"no hand-over":                        {time.Hour, twoChains, func(a *audit) { a.handedOver = nil }},
		"only the later chain is handed over": {time.Hour, twoChains, func(a *audit) { a.handedOver = a.notary.fixture.draft.sign()[2] }},
		"chain that ends before a manifest":   {time.Hour, twoChains, func(a *audit) { a.earlier[2] = a.earlier[2][:1+5] }},
		"chain that goes on after a leave":    {time.Hour, twoChains, func(a *audit) { a.handedOver = a.earlier[2][:1+5] }},
		"deletions after a leave are removed": {time.Hour, withheld, func(a *audit) {
			a.earlier[2] = a.earlier[2][:1+5]
			a.handedOver = a.earlier[2]
		}},
		"later chain is removed": {time.Hour, withheld, func(a *audit) {
			a.notary.recordDeletions(100).fixture.alterSigned = func(log signedLog) { clear(log) }
		}},
		"later chain lacks a recent file":   {oldAge, withheld, func(a *audit) { a.notary.fixture.alterSigned = func(log signedLog) { log[0] = nil } }},
		"earlier chain lacks a recent file": {time.Hour, withheld, func(a *audit) { a.earlier[0] = nil }},
		"earlier chain has expired files": {oldAge, verifiedVerdict, func(a *audit) {
			a.notary.recordDeletions(100)
			a.earlier[0] = nil
		}},
		"expired files explain no head of a later chain": {oldAge, auditVerdict{VerifiedCount: draftDeletionCount, LostCount: 1}, func(a *audit) {
			a.notary.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: draftKeyCount})
			a.notary.recordDeletions(100).recordState(recentMinutes+200, networklog.StateAbsent, testPruner)
			a.earlier[0] = nil
		}},
		"head of another chain dates no batch": {time.Hour, unverifiedVerdict, func(a *audit) { a.notary.signProofs(6).signCheckpoint(10).recordHead(100) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, earlier := newAuditFixture(testNetwork), signOtherChain(testTime.Add(-testCase.age), testTime.Add(-testCase.age))
			a := audit{notary: f.startFounder(0).recordLastHead(1, earlier[2]), earlier: earlier, handedOver: earlier[2]}
			testCase.build(&a)
			directory := f.writeTo(t, t.TempDir())
			for index, parts := range a.earlier {
				if parts != nil {
					writeFile(t, filepath.Join(directory, fmt.Sprint("earlier-", index, ".log")), bytes.Join(parts, nil))
				}
			}
			writeFile(t, filepath.Join(directory, FormatHandOverMarker(record.ComputeKey(bytes.Join(a.handedOver, nil)))), nil)
			t.Run("second verifier", func(t *testing.T) { checkSecondVerdict(t, &f.network, directory, testCase.expected) })
			checkVerdict(t, VerifyOptions{Network: &f.network, IsStrict: true}, directory, testCase.expected)
		})
	}
}

// checkBothVerifiers requires both verifiers to accept paths, or to refuse them for a second chain.
func checkBothVerifiers(t *testing.T, isValid bool, paths ...string) {
	t.Helper()
	if _, err := Verify(t.Context(), paths, VerifyOptions{Network: testNetwork}); (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), "another chain") {
		t.Errorf("Verify(%q) = %v, expected validity %t", paths, err, isValid)
	}
	lastIndex := len(paths) - 1
	if output := checkSecondVerifier(t, testNetwork, paths[lastIndex], isValid, paths[:lastIndex]...); !isValid && !bytes.Contains(output, []byte("two chains")) {
		t.Errorf("the second verifier printed %q, expected two chains", output)
	}
}

// writeChain writes log to a new directory, and the hand-over marker of its last file if isHandedOver.
func writeChain(t *testing.T, log signedLog, isHandedOver bool) (directory string) {
	directory = log.writeTo(t, t.TempDir())
	if isHandedOver {
		writeFile(t, filepath.Join(directory, FormatHandOverMarker(record.ComputeKey(bytes.Join(log[2], nil)))), nil)
	}
	return directory
}

// The first chain starts an hour before the second, all of whose entries are dated testTime.
func TestOnlyTheChainInUseNeedsNoHandOver(t *testing.T) {
	for name, testCase := range map[string]struct {
		firstEnd                                       time.Duration
		isFirstHandedOver, isSecondHandedOver, isValid bool
	}{
		"first is continued from a backup":  {time.Hour, false, true, true},
		"second has a clock that is behind": {time.Hour, true, false, true},
		"first is discarded":                {-time.Minute, false, true, false},
		"neither is handed over":            {time.Hour, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first := signOtherChain(testTime.Add(-time.Hour), testTime.Add(testCase.firstEnd))
			checkBothVerifiers(t, testCase.isValid, writeChain(t, first, testCase.isFirstHandedOver), writeChain(t, newDraft().sign(), testCase.isSecondHandedOver))
		})
	}
}

func TestHandOverMarkerCountsBesideAnyWholeCopy(t *testing.T) {
	t.Parallel()
	earlier := signOtherChain(testTime.Add(-time.Hour), testTime.Add(-time.Hour))
	later, unmarked, marked := writeChain(t, newDraft().sign(), false), writeChain(t, earlier, false), writeChain(t, earlier, true)
	checkBothVerifiers(t, true, unmarked, marked, later)
	checkBothVerifiers(t, true, marked, unmarked, later)
	earlier[2] = earlier[2][:1+5]
	markedPrefix := writeChain(t, earlier, true)
	checkBothVerifiers(t, false, unmarked, markedPrefix, later)
	checkBothVerifiers(t, false, markedPrefix, unmarked, later)
}
