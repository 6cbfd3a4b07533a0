package prunelog

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

var acceptanceLinePattern = regexp.MustCompile(`the line "([^"]*)"`)

// newRestoredFixture has a notary that records, at minute 1, a head that the member's backup lacks.
func newRestoredFixture() (*auditFixture, *testNotary) {
	f := newAuditFixture(testNetwork)
	notary := f.startFounder(0)
	notary.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: 6 * draftKeyCount})
	return f, notary.signCheckpoint(1).recordDeletions(100)
}

// verifyWithAcceptance requires the verdict isValid of both verifiers for f with the accepted losses in text.
// It returns the report, and the line that the first problem proposes.
func verifyWithAcceptance(t *testing.T, f *auditFixture, text string, isStrict, isValid bool) (_ Report, proposedLine string) {
	t.Helper()
	directory, path := f.writeTo(t, t.TempDir()), filepath.Join(t.TempDir(), "accepted")
	writeFile(t, path, []byte(text))
	options := VerifyOptions{Network: &f.network, IsStrict: isStrict, AcceptedLosses: must(ParseAcceptedLosses(must(textfile.ReadLines(path))))}
	report, err := Verify(t.Context(), []string{directory}, options)
	if (err == nil) != isValid {
		t.Fatalf("Verify() = %v with the accepted losses %q and IsStrict %t, expected validity %t", err, text, isStrict, isValid)
	}
	flags := []string{"--json", "--accept-losses", path}
	if isStrict {
		flags = append(flags, "--strict")
	}
	output := checkSecondVerifier(t, &f.network, directory, isValid, flags...)
	if expected := fmt.Sprintf(`"lost_deletion_count": %d,`, report.LostDeletionCount); isValid && !strings.Contains(string(output), expected) {
		t.Errorf("the second verifier printed %q, expected %q", output, expected)
	}
	if match := acceptanceLinePattern.FindStringSubmatch(fmt.Sprint(err)); match != nil {
		proposedLine = match[1]
	}
	return report, proposedLine
}

func TestAcceptedLossExcusesOnlyEarlierHeadsOfItsNode(t *testing.T) {
	t.Parallel()
	f, notary := newRestoredFixture()
	f.fetchedAt = testTime
	_, line := verifyWithAcceptance(t, f, "", false, false)
	verifyWithAcceptance(t, f, line[:64]+" 0 1000", false, false)
	verifyWithAcceptance(t, f, line+" 18", false, true)
	report, _ := verifyWithAcceptance(t, f, "\ufeff# A restore\r\n\r\n "+strings.ToUpper(line)+"\r\n"+line[:64]+"\t1\r\n", false, true)
	if len(report.LostLogs) != 1 || report.LostLogs[0].Pruner != testPruner.certificate.Position || report.VerifiedGroupCount != report.DeletionCount {
		t.Errorf("the report is %+v, expected the member's lost log and only verified groups", report)
	}
	verifyWithAcceptance(t, f, line, true, false)
	verifyWithAcceptance(t, f, testOutsider.certificate.Position.String()+line[64:], false, false)

	notary.encoder.AddHead(testPruner.certificate, proof.LogHead{DeletionCount: 7 * draftKeyCount})
	notary.signCheckpoint(300)
	_, nextLine := verifyWithAcceptance(t, f, line, false, false)
	verifyWithAcceptance(t, f, line+"\n"+nextLine, false, true)
}

func TestAcceptedLossExcusesOnlyEarlierNetworkLogs(t *testing.T) {
	t.Parallel()
	f := newAuditFixture(testNetwork)
	first := f.startFounder(0).recordDeletions(100)
	second := f.startFounder(1, testFounders[0]).witnessFounder(200, 0, first).signCheckpoint(210)
	second.witnessFounder(211, 0, first.signCheckpoint(211))
	f.notaries, f.alterSigned = f.notaries[1:], func(log signedLog) { clear(log) }
	_, line := verifyWithAcceptance(t, f, "", false, false)
	second.signCheckpoint(300)
	report, _ := verifyWithAcceptance(t, f, line, false, true)
	if !slices.ContainsFunc(report.Notices, func(notice Notice) bool { return notice.Kind == NoticeLostNetworkLog }) {
		t.Errorf("the notices are %v, expected %s", report.Notices, NoticeLostNetworkLog)
	}
	verifyWithAcceptance(t, f, line, true, false)
	second.witnessFounder(400, 0, first.signCheckpoint(400)).signCheckpoint(410)
	verifyWithAcceptance(t, f, line, false, false)
}

func FuzzParseAcceptedLosses(f *testing.F) {
	position := testPruner.certificate.Position.String()
	for _, line := range []string{position + " 1", position, position + " -1", position + " 1 2", position + " 1 -2", position + " 1 2 3", "ab 1", position + " 2030-01-01"} {
		f.Add(line)
	}
	isWellFormed := regexp.MustCompile(`^[0-9a-fA-F]{64} [0-9]+( [0-9]+)?$`).MatchString
	f.Fuzz(func(t *testing.T, line string) {
		losses, err := ParseAcceptedLosses([]string{line})
		if err == nil && !isWellFormed(strings.Join(strings.Fields(line), " ")) {
			t.Errorf("ParseAcceptedLosses(%q) = %v, expected an error", line, losses)
		}
	})
}

// The entries are lost with the disk, because no other member has a copy of a present member's log.
func TestKnownBugRestoredBackupFailsTheAudit(t *testing.T) {
	f, _ := newRestoredFixture()
	_, symptom := Verify(t.Context(), []string{f.writeTo(t, t.TempDir())}, VerifyOptions{Network: &f.network})
	if symptom != nil && !strings.Contains(symptom.Error(), "has removed, shortened or forked its log") {
		t.Fatalf("Verify() = %v, expected nil or a missing head", symptom)
	}
	knownbug.Expect(t, "restored-backup-fails-audits", symptom)
}

func TestLostLogNoticeStatesAMinimum(t *testing.T) {
	if actual, expected := (Notice{Kind: NoticeLostLog, Count: 1}).String(), "at least 1 deletions"; !strings.HasPrefix(actual, expected) {
		t.Errorf("the notice is %q, expected the prefix %q", actual, expected)
	}
}
