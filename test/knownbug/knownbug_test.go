package knownbug

import (
	"errors"
	"testing"
)

type recordingReporter struct{ isFailed, isSkipped bool }

func (*recordingReporter) Helper()                 {}
func (r *recordingReporter) Fatalf(string, ...any) { r.isFailed = true }
func (r *recordingReporter) Skipf(string, ...any)  { r.isSkipped = true }

func TestExpectFailsOnlyWithoutSymptom(t *testing.T) {
	for symptom, expected := range map[error]recordingReporter{nil: {isFailed: true}, errors.New("symptom"): {isSkipped: true}} {
		var actual recordingReporter
		if Expect(&actual, "K0", symptom); actual != expected {
			t.Errorf("Expect with the symptom %v reported %+v, expected %+v", symptom, actual, expected)
		}
	}
}
