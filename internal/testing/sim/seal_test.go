package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestCleanRestartWithOneMemberMissingRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{groupSize + 1, guardMemberCount, 24} {
		for _, restartCount := range []int{1, 3} {
			runGuardTest(t, fmt.Sprintf("%d members, %d restarts", memberCount, restartCount), memberCount, func(f *guardFixture) {
				missing := f.nearest[0]
				f.stopCleanly(f.nearest...)
				f.destroyMember(missing)
				for range restartCount {
					f.stopCleanly(f.nearest[1:]...)
					f.restartAfter(f.networkFile.DepartureTimeout(), f.nearest[1:]...)
					f.sleep(f.networkFile.LeaseDuration())
				}
				f.requireDecidedRead(missing)
			})
		}
	}
}

// The members of a real upgrade return over several departure timeouts. The first ones wait for 2/3 of their panels.
func TestSlowCleanRestartWithOneMemberMissingRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 20, func(f *guardFixture) {
		missing := f.nearest[0]
		f.stopCleanly(f.nearest...)
		f.destroyMember(missing)
		for _, m := range f.nearest[1:] {
			f.restartAfter(f.networkFile.DepartureTimeout()/5, m)
		}
		f.requireDecidedRead(missing)
	})
}

func TestFounderThatNeverStartsRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runSimpleScript(t, func(s *simulation) {
		s.startRound()
		s.drawSettings()
		s.networkFile.Hour = identity.Duration(time.Minute)
		for _, position := range placement.SpreadPositions(guardMemberCount) {
			s.impair(s.admitMember(position))
		}
		s.members[0].isRetired = true
		s.startFounders()
		f := &guardFixture{simulation: s}
		f.sleep(3 * s.networkFile.DepartureTimeout())
		err := f.readThrough(s.members[1], record.Key(s.members[0].certificate.Position))
		f.require(errors.Is(err, api.ErrNotFound) && !f.hasLossAlarm(), "the read returned %v, expected %v without an alarm", err, api.ErrNotFound)
	})
}

// requireDiskAfterStart blocks all comparisons of m, starts it, and requires that it then reports expected.
func (f *guardFixture) requireDiskAfterStart(m *member, expected voting.Disk) {
	f.limitResponders(wire.MethodSummarize, m)
	f.restartAfter(0, m)
	f.sleep(settleDuration)
	actual := f.requestSummary(m, f.saved.Key).Report.Disk
	f.require(actual == expected, "%v reports Disk = %d, expected %d", m, actual, expected)
}

// stopBeforeTestimony starts members, and stops them cleanly after their panels have heard them. No reply reaches them. It removes all filters.
func (s *simulation) stopBeforeTestimony(members ...*member) {
	s.dropPackets(func(packet *simnet.Packet, _, receiver *member) bool {
		return packet.Request != nil && slices.Contains(members, receiver)
	})
	s.restartAfter(0, members...)
	s.sleep(s.networkFile.LeaseDuration() / 4)
	s.stopCleanly(members...)
	s.round.filters = nil
}

// copyDirectory replaces the files of directory on target by those on source.
func copyDirectory(source, target *memfs.FS, directory string) {
	for _, name := range listFiles(target, directory) {
		target.LoseFile(name)
	}
	for _, name := range listFiles(source, directory) {
		content, err := vfs.ReadFile(source, name)
		requireSuccess(errors.Join(err, vfs.ReplaceFile(target, name, content)))
	}
}

func TestOnlyTheLastSealedDiskIsIntact(t *testing.T) {
	t.Parallel()
	runAndWrite := func(f *guardFixture) {
		f.sleep(settleDuration)
		f.callThrough(f.nearest[1], f.writeRecord, f.createRecordInGroup())
	}
	for name, testCase := range map[string]struct {
		stop     func(*guardFixture, *member)
		expected voting.Disk
	}{
		"clean stop": {func(f *guardFixture, m *member) { f.stopCleanly(m) }, voting.DiskIntact},
		"reboot": {func(f *guardFixture, m *member) {
			f.stopCleanly(m)
			clearMemory(m)
		}, voting.DiskIntact},
		"crash": {func(f *guardFixture, m *member) { f.stopNode(m, false) }, voting.DiskSuspect},
		"backup of an earlier stop": {func(f *guardFixture, m *member) {
			backups := f.backUpAtCleanStop([]*member{m})
			runAndWrite(f)
			f.restoreSnapshot(m, backups[0])
		}, voting.DiskSuspect},
		"disk put back after another one": {func(f *guardFixture, m *member) {
			f.stopCleanly(m)
			sealed := m.disk.fs.Clone()
			f.wipeDisk(m)
			f.restartAfter(0, m)
			runAndWrite(f)
			f.restoreSnapshot(m, sealed)
		}, voting.DiskSuspect},
		"disk from before the first start": {func(f *guardFixture, m *member) {
			unused := memfs.New(1)
			requireSuccess(statefile.CreateFirstStartFile(unused, m.memory, m.key))
			f.restoreSnapshot(m, unused)
		}, voting.DiskSuspect},
		"older store": {func(f *guardFixture, m *member) {
			f.sleep(time.Minute) // The ledger's generation is that of this store.
			older := m.disk.fs.CloneDurable()
			runAndWrite(f)
			f.stopCleanly(m)
			mixed := m.disk.fs.Clone()
			copyDirectory(older, mixed, storeDirectory)
			f.restoreSnapshot(m, mixed)
		}, voting.DiskSuspect},
		"crash before the first heartbeat": {func(f *guardFixture, m *member) {
			f.stopCleanly(m)
			f.dropRequests(wire.MethodHeartbeat, func(sender, _ *member) bool { return sender == m })
			f.startNode(m)
			f.require(f.waitUntil(time.Second, time.Millisecond, m.isServing), "%v has not started", m)
			f.stopNode(m, true)
			f.removeFilters()
		}, voting.DiskSuspect},
		"early stop": {func(f *guardFixture, m *member) {
			f.stopCleanly(m)
			f.stopBeforeTestimony(m)
		}, voting.DiskIntact},
		"early stop after a crash": {func(f *guardFixture, m *member) {
			f.stopNode(m, false)
			f.stopBeforeTestimony(m)
		}, voting.DiskSuspect},
		"early stop after the seal of a suspect process": {func(f *guardFixture, m *member) {
			f.stopNode(m, false)
			f.requireDiskAfterStart(m, voting.DiskSuspect)
			f.stopCleanly(m)
			f.stopBeforeTestimony(m)
		}, voting.DiskSuspect},
		"early stop on a backup": {func(f *guardFixture, m *member) {
			backups := f.backUpAtCleanStop([]*member{m})
			runAndWrite(f)
			f.restoreSnapshot(m, backups[0])
			f.stopBeforeTestimony(m)
		}, voting.DiskSuspect},
		"backup of an early stop": {func(f *guardFixture, m *member) {
			f.stopCleanly(m)
			f.stopBeforeTestimony(m)
			backups := f.backUpAtCleanStop([]*member{m})
			runAndWrite(f)
			f.restoreSnapshot(m, backups[0])
		}, voting.DiskSuspect},
		"clean stop of a suspect process": {func(f *guardFixture, m *member) {
			f.stopNode(m, false)
			f.requireDiskAfterStart(m, voting.DiskSuspect)
			f.stopCleanly(m)
		}, voting.DiskSuspect},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			testCase.stop(f, f.nearest[0])
			f.requireDiskAfterStart(f.nearest[0], testCase.expected)
		})
	}
}

func TestStoppedNodeNeitherVotesNorGrants(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		stopped, grantCount := f.nearest[0], 0
		f.requireVote(stopped, true, receiptVote, proofVote, absentVote)
		f.callThrough(stopped, func(m *member, _ *trackedRecord) { f.require(m.run.node.Stop() == nil, "Stop of %v failed", m) }, nil)
		f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, sender, _ *member) {
			if reply, err := wire.Decode[wire.HeartbeatReply](packet.Message); packet.Request != nil && sender == stopped && err == nil && reply.Granted {
				grantCount++
			}
		})
		f.sleep(f.networkFile.LeaseDuration())
		f.require(grantCount == 0 && !stopped.isVoting(), "%v has granted %d leases and isVoting() = %t after Stop", stopped, grantCount, stopped.isVoting())
	})
}

// restoreSealedHolders leaves a record on one stopped member. Its other holders, and restoredCount further members,
// return with backups from a clean stop of the whole network. Each of the remaining members restarts cleanly, crashes or runs on.
func (s *simulation) restoreSealedHolders(memberCount, restoredCount, earlyStopCount int) {
	s.startNetworkAt(placement.SpreadPositions(memberCount), time.Minute)
	group := s.members[:groupSize]
	s.callThrough(group[0], s.writeRecord, s.createRecordNear(group))
	s.sleep(s.networkFile.LeaseDuration())
	backups := s.backUpAtCleanStop(s.members)
	s.checkConvergence()
	skipped, holder := group[:2], group[2]
	s.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
		return getMethod(packet) >= wire.MethodWrite && (slices.Contains(skipped, sender) || slices.Contains(skipped, receiver))
	})
	tracked := s.createRecordNear(group)
	s.callThrough(holder, s.writeRecord, tracked)
	restored := s.members[3:][:groupSize-3+restoredCount]
	s.stopCleanly(append(slices.Clone(restored), holder)...)
	s.round.filters = nil
	for _, m := range s.members {
		if slices.Contains(restored, m) {
			s.restoreSnapshot(m, backups[m.index])
		} else if m != holder && m != skipped[0] && s.drawChance(0.2) {
			s.stopNode(m, true)
		} else if m != holder && s.drawChance(0.5) {
			s.stopCleanly(m)
		}
	}
	for range earlyStopCount {
		s.stopBeforeTestimony(restored...)
	}
	// A restore of all members that reach each other is outside the fault model, so one witness starts first.
	others := s.selectMembers(func(m *member) bool { return m != holder })
	s.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	s.restartAfter(0, slices.Concat(skipped[:1], others)...)
	s.readRepeatedly([]*trackedRecord{tracked}, 3*s.networkFile.DepartureTimeout(), 100*time.Millisecond)
	if tracked.savedAt == 0 {
		s.fail(checkScript, "%.8s is not saved", tracked.Key)
	}
	s.restartAfter(0, holder)
	s.checkConvergence()
}

func TestSealedBackupsDoNotHideAStoppedHolder(t *testing.T) {
	t.Parallel()
	for _, counts := range [][2]int{{8, 0}, {8, 1}, {12, 0}, {12, 5}, {17, 10}, {24, 0}, {24, 8}} {
		runPlan(t, fmt.Sprintf("%d members, %d further backups", counts[0], counts[1]), 1, func(s *simulation, counts [2]int) {
			s.restoreSealedHolders(counts[0], counts[1], 0)
		}, counts)
	}
}

func TestEarlyStopsOfSealedBackupsDoNotHideAStoppedHolder(t *testing.T) {
	t.Parallel()
	for _, counts := range [][3]int{{8, 1, 1}, {12, 5, 1}, {12, 0, 2}, {17, 10, 4}} {
		runPlan(t, fmt.Sprintf("%d members, %d further backups, %d early stops", counts[0], counts[1], counts[2]), 1, func(s *simulation, counts [3]int) {
			s.restoreSealedHolders(counts[0], counts[1], counts[2])
		}, counts)
	}
}

// readAfterRestoreOfOthers saves a record, stops every member, and starts all but one holder on the disk that getBackup returns.
// The members in crashed stop without a seal. It returns an error if the record is then not found.
func (f *guardFixture) readAfterRestoreOfOthers(getBackup func(index int) *memfs.FS, crashed ...*member) error {
	holder, written := f.nearest[0], f.createRecordInGroup()
	f.checkConvergence()
	f.callThrough(holder, f.writeRecord, written)
	for _, m := range crashed {
		f.stopNode(m, false)
	}
	f.stopCleanly(f.nearest...)
	written.savedAt = 0 // The run's own check would end it.
	for index, m := range f.nearest[1:] {
		f.restoreSnapshot(m, getBackup(index+1))
	}
	f.restartAfter(0, f.nearest[1:]...)
	f.sleep(2 * settleDuration)
	if err := f.readThrough(f.getFarthest(), written.Key); errors.Is(err, api.ErrNotFound) {
		return fmt.Errorf("the read of a record on the stopped %v returned: %w", holder, err)
	}
	return nil
}

func TestCopiesOfOneCleanStopDoNotHideAStoppedHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		getOriginal := f.moveToOtherMachines()
		err := f.readAfterRestoreOfOthers(func(index int) *memfs.FS {
			backup := getOriginal(index)
			copyDirectory(backup.Clone(), backup, membershipDirectory)
			return backup
		})
		f.require(err == nil, "%v", err)
	})
}

func TestCopiesOfNewFoundersDoNotHideAStoppedHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		err := f.readAfterRestoreOfOthers(func(index int) *memfs.FS {
			backup := memfs.New(1)
			requireSuccess(statefile.CreateFirstStartFile(backup, f.nearest[index].memory, f.nearest[index].key))
			content, err := vfs.ReadFile(backup, statefile.FirstStartFile)
			requireSuccess(errors.Join(err, vfs.ReplaceFile(backup, statefile.FirstStartFile, content)))
			return backup
		})
		f.require(err == nil, "%v", err)
	})
}

func TestSnapshotsOfOneCleanStopDoNotHideAStoppedHolder(t *testing.T) {
	t.Parallel()
	for _, isRebooted := range []bool{false, true} {
		runGuardTest(t, fmt.Sprintf("reboot %t", isRebooted), guardMemberCount, func(f *guardFixture) {
			backups := f.backUpAtCleanStop(f.nearest)
			err := f.readAfterRestoreOfOthers(func(index int) *memfs.FS {
				if isRebooted {
					clearMemory(f.nearest[index])
				}
				return backups[index]
			})
			f.require(err == nil, "%v", err)
		})
	}
}

// A start on any disk removes the boot marker, so a crash leaves none for the snapshot.
func TestSnapshotsAfterACrashDoNotHideAStoppedHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		backups := f.backUpAtCleanStop(f.nearest)
		err := f.readAfterRestoreOfOthers(func(index int) *memfs.FS { return backups[index] }, f.nearest[1:]...)
		f.require(err == nil, "%v", err)
	})
}

// The members confirm nobody, so each compares its cells with all nearby members.
func TestRebootOfAllMembersLeavesNobodySuspect(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 24, func(f *guardFixture) {
		f.stopCleanly(f.nearest...)
		clearMemory(f.nearest...)
		f.restartAfter(0, f.nearest...)
		f.sleep(f.networkFile.LeaseDuration())
		for _, m := range f.nearest {
			key := record.Key(m.certificate.Position)
			disk, err := f.requestSummary(m, key).Report.Disk, f.readThrough(m, key)
			f.require(disk == voting.DiskComplete && errors.Is(err, api.ErrNotFound), "%v reports Disk = %d, and its read returned %v", m, disk, err)
		}
	})
}

// moveToOtherMachines restarts every member on another machine. getOriginal moves the member with an index in f.nearest
// back to its first machine, which has kept running, and returns its disk there.
func (f *guardFixture) moveToOtherMachines() (getOriginal func(index int) *memfs.FS) {
	f.stopCleanly(f.nearest...)
	var disks, memories []*memfs.FS
	for _, m := range f.nearest {
		disks, memories, m.memory = append(disks, m.disk.fs.Clone()), append(memories, m.memory), memfs.New(0)
	}
	f.restartAfter(0, f.nearest...)
	return func(index int) *memfs.FS {
		f.nearest[index].memory = memories[index]
		return disks[index]
	}
}

// Every running machine and every message is as after a clean restart with one member missing, where 404 is right.
func TestKnownBugReturnToRunningMachinesHidesAStoppedHolder(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "snapshots-of-one-time", guardMemberCount, func(f *guardFixture) error {
		return f.readAfterRestoreOfOthers(f.moveToOtherMachines())
	})
}
