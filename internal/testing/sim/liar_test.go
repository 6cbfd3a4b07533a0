package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// saveOnFarthestMembers saves a record on the 5 farthest members of its group, and stops those. The other 2 stay complete without it.
func (f *guardFixture) saveOnFarthestMembers() (*trackedRecord, []*member) {
	skipped, holders := f.nearest[:maxDownCount], f.nearest[maxDownCount:groupSize]
	f.sleep(f.networkFile.LeaseDuration())
	tracked := f.createRecordInGroup()
	for !slices.Equal(f.listNearest(tracked.Key, f.nearest)[:groupSize], f.getGroup()) {
		tracked = f.createRecordInGroup()
	}
	f.separateMembers([]int{skipped[0].index, skipped[1].index})
	f.callThrough(holders[0], f.writeRecord, tracked)
	f.require(len(f.listHolders(tracked.Key)) == writeQuorum, "the record is on %v, expected %v", f.listHolders(tracked.Key), holders)
	for _, m := range holders {
		f.stopNode(m, false)
	}
	f.removeFilters()
	return tracked, holders
}

// hideRecord calls saveOnFarthestMembers. addLiars returns members that have entered the group since, or will once the holders are evicted.
// A read must not answer "not found".
func (f *guardFixture) hideRecord(addLiars func() []*member) {
	skipped := f.nearest[0]
	tracked, holders := f.saveOnFarthestMembers()
	liars := addLiars()
	f.require(f.waitUntil(6*f.networkFile.DepartureTimeout(), settleDuration, func() bool {
		return !slices.ContainsFunc(holders, func(m *member) bool { return f.getKnownState(skipped, m) != identity.StateDeparted })
	}), "not all of %v are evicted", holders)
	f.sleep(f.networkFile.LeaseDuration())
	f.callThrough(f.getFarthest(), f.readRecord, tracked)
	f.require(slices.ContainsFunc(liars, func(m *member) bool { return m.forgedKeys.Contains(tracked.Key) }), "no liar was asked about the record")
}

// claimContinuity is denyRecords, and also claims to have completed every cell.
func (s *simulation) claimContinuity(m *member, class transport.Class, request transport.Message, answer func() transport.Message) (transport.Message, bool) {
	forged, isForged := s.denyRecords(m, class, request, answer)
	if reply, err := wire.Decode[wire.SummarizeReply](forged); wire.Method(request.Kind) == wire.MethodSummarize && err == nil {
		for index := range reply.Answers {
			reply.Answers[index].Report = voting.Report{Disk: voting.DiskComplete, HasHistory: true}
		}
		forged = wire.Encode(wire.StatusOK, reply)
	}
	return forged, isForged
}

func TestLyingSuccessorsHideNoRecord(t *testing.T) {
	t.Parallel()
	for liarCount := 1; liarCount <= maxLossCount; liarCount++ {
		runGuardTest(t, fmt.Sprint(liarCount, " liars"), 24, func(f *guardFixture) {
			f.hideRecord(func() []*member {
				liars := f.nearest[groupSize:][:liarCount]
				for _, m := range liars {
					f.installDouble(m, f.claimContinuity)
				}
				return liars
			})
		})
	}
}

func TestLyingNewcomerHidesNoRecord(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		f.hideRecord(func() []*member {
			liar := f.admitAtKey()
			f.announceState(liar, identity.StateActive, f.members...)
			f.installDouble(liar, f.claimContinuity)
			f.startNode(liar)
			return []*member{liar}
		})
	})
}

// The emptied members learn of old evictions, and cannot tell that those are resolved. Only 4 members of a group may be complete.
func TestOldEvictionsDoNotBlockEmptyDisks(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 17, func(f *guardFixture) {
		for evicted := range slices.Chunk(slices.Clone(f.nearest[:6]), 2) {
			for _, m := range evicted {
				f.wipeDisk(m)
				m.isRetired = true
			}
			f.waitForActiveCount(f.nearest[6:], len(f.selectMembers((*member).isStaying)))
			f.sleep(settleDuration)
		}
		for _, m := range f.nearest[6:9] {
			f.wipeDisk(m)
		}
		f.restartAfter(0, f.nearest[6:9]...)
		f.expectLossAlarm("after the replacements", 2*f.networkFile.DepartureTimeout(), false)
		f.require(f.nearest[6].run.node.GetStatus().Synchronized, "%v is not synchronized", f.nearest[6])
	})
}

// 3 members lose their disks after 2 evictions, and no checkpoint can be fetched. With 5 faulty holders, only the 4 complete members decide the cell.
func TestFourCompleteMembersDecideWithoutCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 17, func(f *guardFixture) {
		f.dropAllRequests(wire.MethodVerifyCheckpoints)
		evicted, emptied := f.nearest[:2], f.nearest[2:5]
		for _, m := range evicted {
			f.destroyMember(m)
		}
		f.waitForActiveCount(f.nearest[2:], len(f.members)-len(evicted))
		f.sleep(settleDuration)
		for _, m := range emptied {
			f.wipeDisk(m)
		}
		f.restartAfter(0, emptied...)
		f.expectLossAlarm("after the replacements", 2*f.networkFile.DepartureTimeout(), false)
		for _, m := range emptied {
			f.require(m.run.node.GetStatus().Synchronized, "%v is not synchronized", m)
		}
	})
}
