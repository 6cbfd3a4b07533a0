package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// fillers each leave members without room for a record of guardRecordSize, and return the function that undoes that.
var fillers = map[string]func(f *guardFixture, members ...*member) (free func()){
	"quota": func(f *guardFixture, members ...*member) func() {
		f.setCapacity(members, 32<<10)
		f.sleep(settleDuration)
		return func() { f.setCapacity(members, defaultCapacityBytes) }
	},
	"filesystem": func(f *guardFixture, members ...*member) func() {
		filesystems := f.limitFilesystems(members)
		return func() {
			for _, fs := range filesystems {
				fs.SetLimit(math.MaxInt64)
			}
		}
	},
}

// isReportedAsCopy reports whether m counts itself as a live copy of key.
func (f *guardFixture) isReportedAsCopy(m *member, key record.Key) bool {
	report := decodeReply[wire.Report](f, f.callHandler(m, m, wire.MethodGetReport.NewRequest()))
	point := health.NewSpan(record.Span(key)).Start
	return slices.ContainsFunc(health.UnpackSpans(report.Held), func(span health.Span) bool { return span.Start <= point && point < span.End })
}

// checkReportedCopies requires that each member has on its disk every saved record of which it reports a live copy.
func (f *guardFixture) checkReportedCopies() {
	f.inspectSyncedDisks()
	for _, m := range f.selectMembers((*member).isServing) {
		for _, tracked := range f.records {
			f.require(tracked.savedAt == 0 || m.disk.keys[tracked.Key] || !f.isReportedAsCopy(m, tracked.Key), "%v reports a live copy of %.8s, which its disk lacks", m, tracked.Key)
		}
	}
}

// writeRefusedRecords saves count records in the group of the saved one, and requires that full lacks the last, which it returns.
func (f *guardFixture) writeRefusedRecords(count int, full *member) (last *trackedRecord) {
	for range count {
		last = f.createRecordInGroup()
		f.callThrough(f.getFarthest(), f.writeRecord, last)
	}
	f.sleep(settleDuration)
	f.inspectSyncedDisks()
	f.require(last.savedAt != 0 && !full.disk.keys[last.Key], "%.8s is not saved, or %v has it", last.Key, full)
	return last
}

func TestFullMemberIsNoLiveCopy(t *testing.T) {
	t.Parallel()
	for name, fill := range fillers {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			full := f.nearest[0]
			free := fill(f, full)
			f.require(f.isReportedAsCopy(full, f.saved.Key), "%v reports no copy before it has refused a record", full)
			refused := f.writeRefusedRecords(4, full)
			f.checkReportedCopies()
			f.requireVote(full, true, proofVote, absentVote)
			f.restartAndSettle(full)
			f.checkReportedCopies()
			free()
			f.checkConvergence()
			f.require(f.isReportedAsCopy(full, refused.Key), "%v reports no copy after it has fetched every record", full)
		})
	}
}

// The totals of a full member that keeps failed writes do not show that it lacks a record.
func TestFullMemberWithMoreRecordsIsNoLiveCopy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "quota", guardMemberCount, func(f *guardFixture) {
		full := f.nearest[0]
		for _, m := range f.nearest[1:] {
			f.limitResponders(wire.MethodList, m)
		}
		for range 16 {
			f.storeOnlyCopy(full)
		}
		fillers["quota"](f, full)
		f.writeRefusedRecords(4, full)
		f.restartAndSettle(full)
		f.checkReportedCopies()
		f.requireAlarm(full, "too full", true)
	})
}

func TestRefusedWriteEndsTheCopyAtOnce(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no periodic check", guardMemberCount, func(f *guardFixture) {
		full := f.nearest[0]
		free := fillers["filesystem"](f, full)
		for _, m := range f.nearest[1:] {
			f.limitResponders(wire.MethodSummarize, m)
		}
		refused := f.writeRefusedRecords(4, full)
		f.checkReportedCopies()
		f.removeFilters()
		free()
		f.require(f.waitUntil(2*f.networkFile.DepartureTimeout(), time.Second, func() bool { return f.isReportedAsCopy(full, refused.Key) }), "%v reports no copy although it has space", full)
		f.checkReportedCopies()
	})
}

func TestFullMemberIsNoHolderOfADeferredCell(t *testing.T) {
	t.Parallel()
	for name, fill := range fillers {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			f.networkFile.RepairDelayBytes = 1
			for range 2 * guardMemberCount {
				f.callThrough(f.nearest[0], f.writeRecord, f.createRecord())
			}
			full, evicted, successor := f.nearest[1], f.nearest[0], f.nearest[groupSize]
			fill(f, full)
			f.writeRefusedRecords(16, full)
			f.evictMember(evicted)
			f.requireDeferral(successor, false)
		})
	}
}

// runFullMembersAmongDeferredCells fills up to 2 random members, and evicts another for good.
func (f *guardFixture) runFullMembersAmongDeferredCells() {
	f.networkFile.RepairDelayBytes = 1
	f.runQuietRound(32)
	f.startRound()
	drawn := f.impair(f.drawMembers(2 + f.random.IntN(2))...)
	lost, full := drawn[0], drawn[1:]
	free := fillers[drawOne(f.simulation, "quota", "filesystem")](f, full...)
	for range 64 {
		f.callThrough(lost, f.writeRecord, f.createRecord())
	}
	f.sleep(settleDuration)
	f.checkReportedCopies()
	lost.isRetired = true
	f.wipeDisk(lost)
	f.sleep(4 * f.networkFile.DepartureTimeout())
	f.checkReportedCopies()
	staying := f.selectMembers((*member).isStaying)
	for _, tracked := range f.records {
		// Only the seventh copy may wait, and a full member adds none.
		withSpace := slices.DeleteFunc(f.listNearest(tracked.Key, staying)[:groupSize], func(m *member) bool { return slices.Contains(full, m) })
		holders, expectedCount := f.listHolders(tracked.Key), min(len(withSpace), proofQuorum)
		f.require(tracked.savedAt == 0 || len(holders) >= expectedCount, "%.8s is on %v, expected %d copies; %v are full", tracked.Key, holders, expectedCount, full)
	}
	free()
	f.checkConvergence()
}

func TestFullMembersAmongDeferredCells(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		runPlan(t, "random", seed<<32+1, func(s *simulation, _ struct{}) {
			newGuardFixture(s, guardMemberCount).runFullMembersAmongDeferredCells()
		}, struct{}{})
	}
}

func TestFullMemberStopsComparing(t *testing.T) {
	t.Parallel()
	for name, fill := range fillers {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			full := f.nearest[0]
			free := fill(f, full)
			f.writeRefusedRecords(4, full)
			f.restartAndSettle(full)
			counts := map[wire.Method]int{}
			for _, method := range []wire.Method{wire.MethodSummarize, wire.MethodList} {
				f.addFilter(method, func(packet *simnet.Packet, sender, receiver *member) {
					if packet.Request == nil && (sender == full && receiver == f.nearest[1] || (sender == full || receiver == full) && method == wire.MethodList) {
						counts[method]++
					}
				})
			}
			const timeoutCount = 6
			f.sleep(timeoutCount * f.networkFile.DepartureTimeout())
			f.require(counts[wire.MethodList] == 0 && counts[wire.MethodSummarize] <= 2*timeoutCount, "%d key lists and %d summaries were requested in %d departure timeouts, expected none and 2 in each",
				counts[wire.MethodList], counts[wire.MethodSummarize], timeoutCount)
			free()
			f.sleep(settleDuration)
			f.inspectSyncedDisks()
			f.require(full.disk.keys[f.records[len(f.records)-1].Key], "%v has not fetched its records within %v of gaining space", full, settleDuration)
		})
	}
}
