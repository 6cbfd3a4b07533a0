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

// startUnscaledGroup returns a network of one group with default tuning, whose leases outlast a request.
func startUnscaledGroup(s *simulation) *guardFixture {
	s.startRound()
	s.drawSettings()
	s.networkFile.Hour, s.tuning = identity.Duration(time.Hour), node.Tuning{}
	for _, position := range placement.SpreadPositions(groupSize) {
		s.impair(s.admitMember(position))
	}
	s.startFounders()
	s.checkConvergence()
	return &guardFixture{simulation: s}
}

// requireTimeout requires that call, in the process of entry, fails when api.RequestTimeout ends.
func (f *guardFixture) requireTimeout(entry *member, call func() error) {
	var err error
	startedAt := f.scheduler.Now()
	f.callInProcess(entry, func() { err = call() })
	elapsed := f.scheduler.Now() - startedAt
	f.require(err != nil && (elapsed-api.RequestTimeout).Abs() < 100*time.Millisecond, "the batch returned error %v after %v, expected one after %v", err, elapsed, api.RequestTimeout)
}

func TestBatchWriteEndsWithinTheRequestTimeout(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f, entry := startUnscaledGroup(s), s.members[groupSize-1]
		for _, m := range s.members[:maxDownCount+1] {
			m.disk.hungUntil = s.scheduler.Now() + time.Minute
		}
		items := []record.Record{s.createRecord().Record, s.createRecord().Record}
		f.requireTimeout(entry, func() error { return entry.run.node.WriteRecords(items)[0].Err })
	})
}

func TestBatchReadEndsWithinTheRequestTimeout(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f, entry, saved := startUnscaledGroup(s), s.members[groupSize-1], []*trackedRecord{s.createRecord(), s.createRecord()}
		for _, tracked := range saved {
			s.callThrough(s.members[0], s.writeRecord, tracked)
		}
		s.sleep(settleDuration)
		for _, m := range s.members {
			m.disk.hungUntil = s.scheduler.Now() + time.Minute
		}
		f.requireTimeout(entry, func() error { return entry.run.node.ReadRecords([]record.Key{saved[0].Key, saved[1].Key})[0].Err })
	})
}
