package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// runKnownBug runs script, which fails the run if its set-up fails, and returns the symptom of the open bug with id.
func runKnownBug(t *testing.T, id string, memberCount int, script func(*guardFixture) error) {
	var options Options
	if *logScripts {
		options.Log = t.Output()
	}
	var symptom error
	if result := runScript(1, options, func(s *simulation) { symptom = script(newGuardFixture(s, memberCount)) }); result.Violation != nil {
		t.Fatal(result.Violation)
	}
	knownbug.Expect(t, id, symptom)
}

// waitForEvictions returns once viewer has the eviction of each of members.
func (f *guardFixture) waitForEvictions(viewer *member, members []*member) {
	f.require(f.waitUntil(10*f.networkFile.DepartureTimeout(), time.Second, func() bool {
		return !slices.ContainsFunc(members, func(m *member) bool { return f.getKnownState(viewer, m) != identity.StateDeparted })
	}), "%v lacks an eviction of %v", viewer, members)
}

// isolateMembers drops every packet from or to members, in place of any earlier filter.
func (f *guardFixture) isolateMembers(members []*member) {
	f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
		return slices.Contains(members, sender) || slices.Contains(members, receiver)
	})
}

// describeUndecidedRead returns an error if an unwritten key of the saved record's group is still unavailable, with a possible-loss alarm,
// 30 scaled minutes later. It then revokes destroyed, which must end both.
func (f *guardFixture) describeUndecidedRead(destroyed *member) error {
	f.sleep(f.networkFile.Scale(30 * time.Minute))
	entry, unwritten := f.getFarthest(), f.createRecordInGroup()
	f.require(f.readThrough(entry, f.saved.Key) == nil, "the saved record is unreadable")
	err, hasAlarm := f.readThrough(entry, unwritten.Key), f.hasLossAlarm()
	if errors.Is(err, api.ErrNotFound) && !hasAlarm {
		return nil
	}
	f.require(errors.Is(err, api.ErrUnavailable) && hasAlarm, "the read returned %v with hasAlarm = %t, expected %v with an alarm", err, hasAlarm, api.ErrUnavailable)
	f.revokeMembers([]*member{destroyed})
	f.sleep(f.networkFile.DepartureTimeout())
	revokedErr := f.readThrough(entry, unwritten.Key)
	f.require(errors.Is(revokedErr, api.ErrNotFound) && !f.hasLossAlarm(), "after the revocation the read returned %v, expected %v without an alarm", revokedErr, api.ErrNotFound)
	return fmt.Errorf("until a revocation, a possible-loss alarm is raised and an unwritten key gives: %w", err)
}

func (f *guardFixture) destroyMember(m *member) {
	f.wipeDisk(m)
	m.isRetired = true
}

func TestKnownBugRestartWithOneMemberMissing(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K74", guardMemberCount, func(f *guardFixture) error {
		f.destroyMember(f.nearest[0])
		f.restartAndSettle(f.nearest[1:]...)
		return f.describeUndecidedRead(f.nearest[0])
	})
}

// A reboot removes the boot markers, so no member confirms another's clean stop.
func TestKnownBugRebootWithOneMemberMissing(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K74", guardMemberCount, func(f *guardFixture) error {
		f.stopCleanly(f.nearest...)
		clearMemory(f.nearest...)
		f.destroyMember(f.nearest[0])
		f.restartAfter(0, f.nearest[1:]...)
		return f.describeUndecidedRead(f.nearest[0])
	})
}

// The stores and the member tables are intact, but only a checkpoint accounts for an eviction.
func TestKnownBugLostCheckpointsAfterAnOldEviction(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "lost-checkpoints", 20, func(f *guardFixture) error {
		destroyed := f.evictAndCheckpoint()
		f.writeRandomRecords(60, 100) // An empty store counts as a loss.
		for _, m := range f.nearest {
			f.stopNode(m, false)
			m.removeCheckpoints()
		}
		f.restartAndSettle(f.nearest...)
		return f.describeUndecidedRead(destroyed)
	})
}

// The destroyed member has never been in the group, but 5 suspect returners leave only rule 3, which counts every nearby eviction.
func TestKnownBugLossBehindFiveReturners(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "loss-behind-a-crashed-group", 24, func(f *guardFixture) error {
		destroyed, returners := f.nearest[groupSize+writeQuorum], f.nearest[:writeQuorum]
		f.destroyMember(destroyed)
		f.isolateMembers(returners)
		f.waitForEvictions(f.getFarthest(), returners)
		f.removeFilters()
		return f.describeUndecidedRead(destroyed)
	})
}

// No disk has lost anything but the destroyed one, and no process has restarted.
func TestKnownBugReturnersBesideADestroyedMember(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K74", 24, func(f *guardFixture) error {
		f.destroyMember(f.nearest[0])
		f.isolateMembers(f.nearest[1:writeQuorum])
		f.waitForEvictions(f.getFarthest(), f.nearest[:writeQuorum])
		f.removeFilters()
		return f.describeUndecidedRead(f.nearest[0])
	})
}

// The leavers have intact disks and prune with proofs, but depart before a comparison has completed.
func TestKnownBugLeaversBesideADestroyedMember(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K74", 24, func(f *guardFixture) error {
		leavers := f.nearest[1:groupSize]
		f.destroyMember(f.nearest[0])
		f.dropAllRequests(wire.MethodSummarize)
		f.askToLeave(leavers)
		f.require(f.waitUntil(5*time.Minute, time.Second, func() bool {
			return !slices.ContainsFunc(leavers, func(m *member) bool { return !m.isRetired })
		}), "not all of %v have left", leavers)
		f.removeFilters()
		return f.describeUndecidedRead(f.nearest[0])
	})
}

func TestKnownBugSlowLogSyncBlocksPruning(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "K73", guardMemberCount, func(f *guardFixture) error {
		pruner := f.displaceHolder()
		pruner.disk.trigger = func(operation memfs.Operation, name string) {
			if operation == memfs.OperationSync && strings.HasPrefix(name, prunelog.Directory) {
				f.sleep(f.networkFile.ProofLifetime())
			}
		}
		f.removeFilters()
		if f.sleep(f.networkFile.Scale(30 * time.Minute)); !pruner.disk.keys[f.saved.Key] {
			return nil
		}
		problems := pruner.run.node.GetStatus().Problems
		f.require(slices.ContainsFunc(problems, func(problem api.Problem) bool {
			return strings.Contains(problem.Summary, "synced its prune log too slowly")
		}),
			"no problem of %v names the slow log: %v", pruner, problems)
		pruner.disk.trigger = nil
		f.requireDeletion(pruner, true)
		return fmt.Errorf("%v kept its surplus for 30 scaled minutes while each fsync of its log took a proof lifetime", pruner)
	})
}
