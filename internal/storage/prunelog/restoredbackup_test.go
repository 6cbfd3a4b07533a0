package prunelog

import (
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// The notary has recorded a head that the member's backup lacks.
func TestKnownBugRestoredBackupFailsTheAudit(t *testing.T) {
	verifyLogs := func(isRestored bool) error {
		f := newAuditFixture(testNetwork)
		notary := f.startFounder(0)
		if isRestored {
			notary.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: 6 * draftKeyCount})
		}
		notary.signCheckpoint(1).recordDeletions(100)
		_, err := Verify(t.Context(), []string{f.writeTo(t, t.TempDir())}, VerifyOptions{Network: &f.network})
		return err
	}
	if err := verifyLogs(false); err != nil {
		t.Fatalf("Verify() = %v without a restore, expected nil", err)
	}
	symptom := verifyLogs(true)
	if symptom != nil && !strings.Contains(symptom.Error(), "has removed, shortened or forked its log") {
		t.Fatalf("Verify() = %v, expected nil or a missing head", symptom)
	}
	knownbug.Expect(t, "restored-backup-fails-audits", symptom)
}
