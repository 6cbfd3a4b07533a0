// Package knownbug marks the tests that show an open bug. docs/known-issues.md names each of them.
//
// Such a test checks its set-up with t.Fatal as usual, so a failed set-up fails the test. It passes only the symptom to Expect.
package knownbug

// testReporter is the subset of testing.TB that Expect calls.
type testReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Skipf(format string, arguments ...any)
}

// Expect ends a test of the open bug with id. A non-nil symptom is the expected failure, which is reported as a skip.
// A nil symptom fails the test, so that a fix turns it into a regression test.
func Expect(t testReporter, id string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatalf("known bug %s did not show: if it is fixed, assert the correct behaviour here and remove it from docs/known-issues.md", id)
	} else {
		t.Skipf("expected failure, known bug %s: %v", id, symptom)
	}
}
