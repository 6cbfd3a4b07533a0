package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/node"
)

// requireTimeout requires that call, in the process of entry, fails when api.RequestTimeout ends.
func (f *guardFixture) requireTimeout(entry *member, call func() error) {
	var err error
	startedAt := f.scheduler.Now()
	f.callInProcess(entry, func() { err = call() })
	elapsed := f.scheduler.Now() - startedAt
	f.require(err != nil && (elapsed-api.RequestTimeout).Abs() < time.Second, "the batch returned error %v after %v, expected one after %v", err, elapsed, api.RequestTimeout)
}

func TestBatchWriteEndsWithinTheRequestTimeout(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRound()
		s.drawSettings()
		s.networkFile.Hour, s.tuning = identity.Duration(time.Hour), node.Tuning{}
		for _, position := range placement.SpreadPositions(groupSize) {
			s.impair(s.admitMember(position))
		}
		s.startFounders()
		s.checkConvergence()
		f, entry := &guardFixture{simulation: s}, s.members[groupSize-1]
		for _, m := range s.members[:maxDownCount+1] {
			m.disk.hungUntil = s.scheduler.Now() + time.Minute
		}
		items := []record.Record{s.createRecord().Record, s.createRecord().Record}
		f.requireTimeout(entry, func() error { return entry.run.node.WriteRecords(items)[0].Err })
	})
}
