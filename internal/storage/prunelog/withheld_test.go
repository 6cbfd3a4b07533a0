package prunelog

import (
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// expectWithholdingToPass checks that the logs of f fail a strict audit, and expects the open bug with id: that they
// pass after withhold.
func expectWithholdingToPass(t *testing.T, id string, f *auditFixture, withhold func()) {
	verify := func() error {
		options := VerifyOptions{Network: &f.network, IsStrict: true}
		_, err := Verify(t.Context(), []string{f.writeTo(t, t.TempDir())}, options)
		return err
	}
	completeErr := verify()
	if completeErr == nil {
		t.Fatal("Verify() = nil for the complete logs, expected an error")
	}
	withhold()
	var symptom error
	if verify() == nil {
		symptom = fmt.Errorf("the audit passes, although with every file it gives: %w", completeErr)
	}
	knownbug.Expect(t, id, symptom)
}

func TestKnownBugRecentFileIsTakenForExpired(t *testing.T) {
	f := newAuditFixture(testNetwork)
	f.startFounder(0).recordDeletions(100)
	f.alterSigned = func(log signedLog) { log[0][1][len(log[0][1])/2] ^= 1 }
	expectWithholdingToPass(t, "recent-file-taken-for-expired", f, func() {
		f.alterSigned = func(log signedLog) { log[0] = nil }
	})
}

func TestKnownBugNotaryWithholdsAWholeLog(t *testing.T) {
	f := newAuditFixture(testNetwork)
	f.startFounder(0).recordDeletions(100)
	f.startFounder(1).signCheckpoint(200)
	f.alterSigned = func(log signedLog) { clear(log) }
	expectWithholdingToPass(t, "notary-withholds-a-log", f, func() { f.notaries = f.notaries[1:] })
}
