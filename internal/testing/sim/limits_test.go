package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// runKnownBugScript runs script on a guardFixture, and passes its result to knownbug.Expect.
func runKnownBugScript(t *testing.T, id string, memberCount int, hour time.Duration, script func(*guardFixture) error) {
	var symptom error
	result := runScript(1, Options{}, func(s *simulation) { symptom = script(newGuardFixtureWithHour(s, memberCount, hour)) })
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, id, symptom)
}
