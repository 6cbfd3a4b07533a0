package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// See journal/decisions/pending-revocations.md.

const acceptLossCommand = "fenwick revoke --accept-loss"

// requireRead requires that a read of key through entry returns expected, which is nil for the record.
func (f *guardFixture) requireRead(moment string, entry *member, key record.Key, expected error) {
	err := f.readThrough(entry, key)
	f.require(errors.Is(err, expected), "%s, a read through %v returned %v, expected %v", moment, entry, err, expected)
}

// countAcceptLossAlarms counts those of members with an alarm that names acceptLossCommand.
func countAcceptLossAlarms(members []*member) (count int) {
	for _, m := range members {
		if strings.Contains(strings.Join(m.run.node.GetStatus().Alarms, ""), acceptLossCommand) {
			count++
		}
	}
	return count
}

// revokeSide partitions the first sideCount of founderCount members from the others, which revoke the first revokedCount.
func (s *simulation) revokeSide(founderCount, sideCount, revokedCount int) (f *guardFixture, side, others []*member) {
	side, others = s.startPartitioned(founderCount, sideCount, false)
	s.revokeThrough(others[0], side[:revokedCount])
	s.sleep(3 * s.networkFile.DepartureTimeout())
	return &guardFixture{simulation: s}, side, others
}

func TestRecordOfARevokedSideIsUnavailableUntilTheHandOver(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f, side, others := s.revokeSide(12, writeQuorum, writeQuorum)
		saved, unwritten, reader := s.saveRecordOn(side), s.createRecordWith(side), others[0]
		f.requireRead("before the heal", reader, saved.Key, api.ErrUnavailable)
		f.require(countAcceptLossAlarms(others) > 0, "no alarm names %q", acceptLossCommand)
		f.requireRead("in a group with 2 revoked members", reader, s.createRecordWith(s.members[3:][:groupSize]).Key, api.ErrNotFound)

		for range groupSize {
			s.startNode(s.impair(s.admitMember(placement.Position(saved.Key)))[0])
		}
		s.sleep(3 * s.networkFile.DepartureTimeout())
		others = s.members[len(side):]
		f.restartAndSettle(others...)
		f.requireRead("after joins and a restart", reader, saved.Key, api.ErrUnavailable)

		f.removeFilters()
		s.destroyAfterHandOver(side)
		s.checkConvergence()
		f.restartAndSettle(others...)
		f.requireRead("after the hand-over", reader, saved.Key, nil)
		f.requireRead("after the hand-over", reader, unwritten.Key, api.ErrNotFound)
		f.require(countAcceptLossAlarms(others) == 0, "an alarm outlasts the hand-over")
	})
}

func TestAcceptedLossEndsPendingRevocations(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f, side, others := s.revokeSide(12, writeQuorum, writeQuorum)
		for _, m := range side {
			s.wipeDisk(m)
			m.isRetired = true
		}
		tracked := s.createRecordWith(side)
		for index, expected := range []error{api.ErrUnavailable, api.ErrNotFound} {
			s.revokeWithKind(others[0], side[:writeQuorum-1+index], identity.RevocationLost)
			s.sleep(s.networkFile.DepartureTimeout())
			f.requireRead("after the accepted losses", others[1], tracked.Key, expected)
		}
		f.require(countAcceptLossAlarms(others) == 0, "an alarm outlasts the accepted loss")
		s.callThrough(others[1], s.writeRecord, tracked)
		f.require(tracked.savedAt != 0, "a write has failed after the accepted loss")
	})
}

// unawareSidePlan cuts off 5 members of a group, and revokes revokedCount of them. newcomerCount members then join at a key of that group.
type unawareSidePlan struct{ revokedCount, newcomerCount int }

// The unaware side is an absent quorum and cannot learn of a write, so the other side must acknowledge none.
func TestUnawareSideDeniesNoSavedRecord(t *testing.T) {
	t.Parallel()
	script := func(s *simulation, plan unawareSidePlan) {
		f, side, others := s.revokeSide(12, writeQuorum, plan.revokedCount)
		tracked := s.createRecordWith(side)
		for range plan.newcomerCount {
			s.startNode(s.impair(s.admitMember(placement.Position(tracked.Key)))[0])
		}
		s.sleep(3 * s.networkFile.DepartureTimeout())
		s.callThrough(others[0], s.writeRecord, tracked)
		f.require(tracked.savedAt == 0, "%v has acknowledged a write that an absent quorum cannot have", others[0])
		f.requireRead("on the unaware side", side[0], tracked.Key, api.ErrNotFound)
		s.saveRecordOn(others[1:])
	}
	runPlan(t, "5 revoked", 1, script, unawareSidePlan{revokedCount: 5})
	runPlan(t, "4 revoked", 1, script, unawareSidePlan{revokedCount: 4})
	runPlan(t, "3 revoked", 1, script, unawareSidePlan{revokedCount: 3})
	runPlan(t, "newcomers", 1, script, unawareSidePlan{revokedCount: 3, newcomerCount: groupSize})
}

func TestWritesNeedNoFinishedHandOver(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.dropAllRequests(wire.MethodOfferRecords)
		f.revokeThrough(f.getFarthest(), f.nearest[:writeQuorum])
		f.sleep(f.networkFile.DepartureTimeout())
		tracked := f.createRecordInGroup()
		f.requireRead("during the hand-over", f.getFarthest(), tracked.Key, api.ErrUnavailable)
		f.callThrough(f.getFarthest(), f.writeRecord, tracked)
		f.require(tracked.savedAt != 0, "a write has failed although the revoked members know of their revocations")
	})
}

func TestStolenKeysNeverCountAsHandedOver(t *testing.T) {
	t.Parallel()
	for name, isDeclaredLate := range map[string]bool{"at once": false, "after the hand-over": true} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			stolen, entry, unwritten := f.nearest[:3], f.getFarthest(), f.createRecordInGroup()
			revoke := func(kind identity.RevocationKind, moment string, expected error) {
				f.revokeWithKind(entry, stolen, kind)
				f.sleep(2 * f.networkFile.DepartureTimeout())
				f.requireRead(moment, entry, unwritten.Key, expected)
			}
			if isDeclaredLate {
				revoke(identity.RevocationPlain, "after the hand-over", api.ErrNotFound)
			}
			revoke(identity.RevocationStolen, "with stolen keys", api.ErrUnavailable)
			f.requireAlarm(stolen[0], "revoked as stolen", !isDeclaredLate)
			tracked := f.createRecordInGroup()
			f.callThrough(entry, f.writeRecord, tracked)
			f.require(tracked.savedAt != 0, "a write has failed although only 3 of its group are revoked")
			revoke(identity.RevocationStolenAndLost, "after the accepted loss", api.ErrNotFound)
		})
	}
}

// The majority has evicted the whole group of the record, in which nobody is revoked.
func TestRecordOfARevokedMajorityIsUnavailableInAnyGroup(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		f, side, others := s.revokeSide(28, 21, 21)
		s.sleep(3 * s.networkFile.DepartureTimeout())
		tracked := s.createRecordWith(others)
		s.callThrough(side[0], s.writeRecord, tracked)
		f.require(tracked.savedAt != 0, "the revoked majority has not saved the record")
		f.requireRead("before the heal", others[0], tracked.Key, api.ErrUnavailable)
	})
}

func TestOneRevokedMemberWithTheLastCopyKeepsItUnavailable(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		holder, entry := f.nearest[0], f.getFarthest()
		f.stopNode(holder, false)
		for _, m := range f.getGroup()[1:] {
			f.wipeDisk(m)
		}
		f.revokeThrough(entry, []*member{holder})
		f.restartAndSettle(f.getGroup()[1:]...)
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.requireRead("while the holder is stopped", entry, f.saved.Key, api.ErrUnavailable)
		f.require(countAcceptLossAlarms(f.nearest[1:]) > 0, "no alarm names %q", acceptLossCommand)
		f.startNode(holder)
		f.destroyAfterHandOver([]*member{holder})
		f.checkConvergence()
		f.requireRead("after the hand-over", entry, f.saved.Key, nil)
	})
}

// startNewcomersAt starts enough newcomers at key to put any other member behind the 14 nearest, and gives them the time to join.
func (s *simulation) startNewcomersAt(key record.Key) (newcomers []*member) {
	for range 2 * groupSize {
		newcomer := s.impair(s.admitMember(placement.Position(key)))[0]
		s.startNode(newcomer)
		newcomers = append(newcomers, newcomer)
	}
	s.sleep(3 * s.networkFile.DepartureTimeout())
	return newcomers
}

// The authority revokes earlyCount of the 5 members that are cut off before the joins, and the others after them.
func TestGrowthDoesNotOutlastPendingRevocations(t *testing.T) {
	t.Parallel()
	script := func(s *simulation, earlyCount int) {
		f, side, others := s.revokeSide(12, writeQuorum, earlyCount)
		saved := s.saveRecordOn(side)
		newcomers := s.startNewcomersAt(saved.Key)
		s.revokeThrough(others[0], side)
		s.sleep(s.networkFile.DepartureTimeout())
		f.requireRead("before the heal", others[0], saved.Key, api.ErrUnavailable)
		tracked := s.createRecordWith(side)
		for !slices.Contains(newcomers, s.listNearest(tracked.Key, s.members)[2*groupSize-1]) {
			tracked = s.createRecordWith(side)
		}
		s.callThrough(others[0], s.writeRecord, tracked)
		f.require(tracked.savedAt == 0, "%v has acknowledged a write that the unaware side denies", others[0])
		state := f.getKnownState(others[0], newcomers[len(newcomers)-1])
		f.require(state == identity.StateActive, "the last newcomer is %s, expected active", state)

		f.removeFilters()
		f.requireReads(others[0], saved.Key, s.networkFile.LeaseDuration(), nil, api.ErrUnavailable)
		s.destroyAfterHandOver(side)
		s.checkConvergence()
		f.requireRead("after the hand-over", others[0], saved.Key, nil)
	}
	runPlan(t, "5 revoked", 1, script, writeQuorum)
	runPlan(t, "3 revoked and 2 silent", 1, script, 3)
}

// The revoked members are no quorum, so 14 newcomers end their effect.
func TestGrowthOutlastsFourPendingRevocations(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		entry, unwritten := f.getFarthest(), f.saved.Key
		unwritten[len(unwritten)-1]++
		f.revokeWithKind(entry, f.nearest[:writeQuorum-1], identity.RevocationStolen)
		f.sleep(settleDuration)
		f.requireRead("before the joins", entry, unwritten, api.ErrUnavailable)
		f.startNewcomersAt(unwritten)
		f.requireRead("after the joins", entry, unwritten, api.ErrNotFound)
	})
}
