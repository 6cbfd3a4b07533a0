package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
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

// /readyz answers 503 unless api.Status.Voting is set.
func TestKnownBugOneBlockedCellMakesANodeUnready(t *testing.T) {
	t.Parallel()
	runKnownBugScript(t, "K137", 24, 10*time.Minute, func(f *guardFixture) error {
		restarted := f.members[8]
		f.restartAndSettle(restarted)
		f.require(restarted.run.node.GetStatus().Voting, "%v does not vote after a restart without other faults", restarted)
		for _, m := range f.members[11:15] { // The group of members 8 to 14 keeps only 2 other sources.
			f.stopNode(m, true)
		}
		f.restartAndSettle(restarted)
		item := f.createRecordNear(f.members[6:13]).Record
		f.measureCall(restarted, func() {
			result, err := restarted.run.node.WriteRecord(item)
			f.require(err == nil && slices.Contains(result.Replicas, restarted.certificate.Position), "WriteRecord returned %v, expected the fifth receipt from %v", err, restarted)
		})
		status := restarted.run.node.GetStatus()
		f.require(status.State == identity.StateActive && !status.LacksLease && !status.Synchronized, "expected an active node with a lease and a blocked cell, but its status is %+v", status)
		if !status.Voting {
			return fmt.Errorf("a node that gives receipts is not ready: %s", status.NotVotingReason)
		}
		return nil
	})
}
