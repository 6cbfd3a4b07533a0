package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

var assumeStopped = authority.RecoveryOptions{AssumesStopped: true}

// recoverNetwork starts members, and runs "fenwick network recover" through the first.
func (f *guardFixture) recoverNetwork(members []*member, options authority.RecoveryOptions) {
	f.restartAfter(0, members...)
	f.sleep(settleDuration)
	snapshot, err := f.signRecovery(members[0], f.members, options)
	f.require(err == nil, "the recovery was refused: %v", err)
	err = f.deliverSnapshot(members[0], snapshot)
	f.require(err == nil, "%v refused the snapshot: %v", members[0], err)
}

// requireReads reads key through entry throughout duration. Each read must return one of expected.
func (f *guardFixture) requireReads(entry *member, key record.Key, duration time.Duration, expected ...error) {
	for deadline := f.scheduler.Now() + duration; f.scheduler.Now() <= deadline; f.sleep(100 * time.Millisecond) {
		err := f.readThrough(entry, key)
		isExpected := slices.ContainsFunc(expected, func(target error) bool { return errors.Is(err, target) })
		f.require(isExpected, "the read of %.8s through %v returned %v, expected one of %v", key, entry, err, expected)
	}
}

func (f *guardFixture) waitForNotFound(entry *member) {
	isNotFound := func() bool { return errors.Is(f.readThrough(entry, record.Key{denseKeyPrefix}), api.ErrNotFound) }
	f.require(f.waitUntil(2*time.Minute, time.Second, isNotFound), "%v does not answer \"not found\" for an unwritten key", entry)
}

// These are the steps that the manual of an earlier release gave.
func TestPublicKeyInFirstStartStartsNoNetwork(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		founders := slices.Clone(f.members)
		f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		f.removeMemberTables(f.members)
		for _, m := range founders {
			requireSuccess(vfs.ReplaceFile(m.disk.fs, statefile.FirstStartFile, fmt.Appendln(nil, m.key.Public())))
			f.startNode(m)
		}
		f.sleep(500 * time.Millisecond)
		f.requireReads(founders[0], saved.Key, 3*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
	})
}

func TestRecoveryWaitsForStoppedHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		founders := slices.Clone(f.members)
		holders := f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		for _, m := range holders {
			f.stopNode(m, false)
		}
		for _, m := range founders {
			f.wipeDisk(m)
		}
		f.recoverNetwork(founders, assumeStopped)
		f.startAndWaitForVotes(founders)
		f.requireReads(founders[0], saved.Key, 4*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
		f.restartAndSettle(founders...)
		f.requireReads(founders[0], saved.Key, f.networkFile.DepartureTimeout(), api.ErrUnavailable)
		f.require(f.hasLossAlarm(), "no alarm names the stopped holders")
		f.startAndWaitForVotes(holders)
		f.requireReads(founders[0], saved.Key, 0, nil)
		f.waitForNotFound(founders[0])
	})
}

func TestRecoveryWaitsForRunningHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		founders := slices.Clone(f.members)
		holders := f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		f.removeMemberTables(f.members)
		f.isolateMembers(holders)
		f.recoverNetwork(f.members, assumeStopped)
		f.startAndWaitForVotes(founders)
		f.round.filters = []*packetFilter{{func(packet *simnet.Packet) {
			if slices.Contains(holders, f.membersByKey[packet.From]) {
				packet.Delay += time.Second
			}
		}}}
		f.requireReads(founders[0], saved.Key, f.networkFile.DepartureTimeout(), nil, api.ErrUnavailable)
		f.removeFilters()
		f.checkConvergence()
		f.requireReads(founders[0], saved.Key, 0, nil)
	})
}

// No table names the silent member, and the records have enough other holders.
func TestRecoveryEndsWithTheRevocationOfASilentMember(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		founders, silent := slices.Clone(f.members), f.joinAtKey()
		f.sleep(settleDuration)
		f.removeMemberTables(f.members)
		f.recoverNetwork(founders, authority.RecoveryOptions{})
		f.startAndWaitForVotes(founders)
		f.setActive(silent, false)
		f.saveDenseRecords()
		f.requireReads(founders[0], record.Key{denseKeyPrefix}, f.networkFile.DepartureTimeout(), api.ErrUnavailable)
		f.revokeMembers([]*member{silent})
		f.waitForNotFound(founders[0])
	})
}

func TestRejoinedMemberStaysAfterARecovery(t *testing.T) {
	t.Parallel()
	for name, returnsFirst := range map[string]bool{"old table after the recovery": false, "old table before the recovery": true} {
		runGuardTest(t, name, groupSize+3, func(f *guardFixture) {
			evicted, remaining, rejoiner := f.members[0], f.members[1:], f.members[5]
			f.askToLeave([]*member{rejoiner})
			f.requireDeparture(rejoiner, time.Minute, true)
			f.sleep(time.Second)
			f.stopNode(evicted, false)
			rejoiner.isRetired, rejoiner.isLeaving, rejoiner.shouldRejoin = false, false, true
			f.startAndWaitForVotes(remaining)
			rejoiner.shouldRejoin = false
			f.waitForEvictions(rejoiner, []*member{evicted})
			f.removeMemberTables(remaining)
			if returnsFirst {
				f.startNode(evicted)
			}
			f.recoverNetwork(remaining, authority.RecoveryOptions{})
			f.startAndWaitForVotes(remaining)
			f.startNode(evicted)
			hasLeft := f.waitUntil(time.Minute, time.Second, func() bool { return rejoiner.isRetired })
			f.require(!hasLeft, "%v has left again without a request", rejoiner)
			f.checkConvergence()
		})
	}
}

// The members that have evicted all others keep their leases, and a partition keeps the snapshot from them. Two thirds of its founders have it.
func TestRecoveryWaitsForALeasedSide(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 4*groupSize, func(f *guardFixture) {
		evicted, leased := f.nearest[:3*groupSize], f.nearest[3*groupSize:]
		for _, m := range evicted {
			f.stopNode(m, false)
			f.waitForRunningMembers()
		}
		f.removeMemberTables(evicted)
		isPartitioned := false
		f.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
			return slices.Contains(leased, sender) != slices.Contains(leased, receiver) && (isPartitioned || getMethod(packet) != wire.MethodProbeProcess)
		})
		f.recoverNetwork(evicted, authority.RecoveryOptions{IsForced: true})
		isPartitioned = true
		f.sleep(3 * f.networkFile.DepartureTimeout())
		written := f.createRecordInGroup()
		f.requireReads(leased[0], written.Key, 0, api.ErrNotFound)
		f.callThrough(evicted[0], f.writeRecord, written)
		f.require(written.savedAt == 0, "the new generation has saved %.8s, for which the old one answers \"not found\"", written.Key)
		f.callThrough(leased[0], f.writeRecord, written)
		f.require(written.savedAt != 0, "the old generation has not saved %.8s", written.Key)
		f.removeFilters()
		f.requireReads(evicted[0], written.Key, 2*f.networkFile.DepartureTimeout(), nil, api.ErrUnavailable)
		f.checkConvergence()
		f.require(identity.ExtractGeneration(leased[0].getIncarnation()) > 0, "%v is still in generation 0", leased[0])
	})
}

// restartEarlierGeneration recovers a network with the members that had left it, while the others are stopped. It saves a record,
// and starts those others with their tables. It returns one of them. isDropped selects packets from the new generation to the old.
func (f *guardFixture) restartEarlierGeneration(isDropped func(*simnet.Packet) bool) (returned *member, saved *trackedRecord) {
	leavers, stopped := f.members[:groupSize], f.members[groupSize:]
	f.askToLeave(leavers)
	f.checkConvergence()
	f.sleep(2 * f.networkFile.LeaseDuration()) // Every table is then saved with the departures.
	for _, m := range stopped {
		f.stopNode(m, false)
		m.hasNoBootstrap = true
	}
	for _, m := range leavers {
		f.wipeDisk(m)
		m.isRetired, m.isLeaving, m.hasNoBootstrap = false, false, true
	}
	f.recoverNetwork(leavers, assumeStopped)
	f.startAndWaitForVotes(leavers)
	saved = f.createRecordInGroup()
	f.callThrough(leavers[0], f.writeRecord, saved)
	f.require(saved.savedAt != 0, "the new generation has not saved %.8s", saved.Key)
	delete(f.recordsByKey, saved.Key) // checkAbsentVote would end the run before the generations meet.
	f.dropPackets(func(packet *simnet.Packet, sender, receiver *member) bool {
		return slices.Contains(leavers, sender) && slices.Contains(stopped, receiver) && isDropped(packet)
	})
	for _, m := range stopped {
		f.startNode(m)
	}
	return stopped[0], saved
}

func TestRecoveryReachesMembersThatStartWithOldTables(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*groupSize+1, func(f *guardFixture) {
		returned, saved := f.restartEarlierGeneration(func(*simnet.Packet) bool { return false })
		f.dropRequests(wire.MethodCompareMembers, func(sender, receiver *member) bool { // The old side's own probes would hide a lack of the others.
			return identity.ExtractGeneration(sender.getIncarnation()) < identity.ExtractGeneration(receiver.getIncarnation())
		})
		f.sleep(f.networkFile.DepartureTimeout())
		f.requireReads(returned, saved.Key, 0, nil)
	})
}

// The new generation's probes do not arrive, as if it lacked the addresses.
func TestEarlierGenerationDialsMembersThatHaveLeft(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 2*groupSize+1, func(f *guardFixture) {
		returned, saved := f.restartEarlierGeneration(func(packet *simnet.Packet) bool {
			return packet.Request == nil && getMethod(packet) == wire.MethodGossip
		})
		f.require(f.waitUntil(time.Minute, time.Millisecond, returned.isServing), "%v has not started", returned)
		f.requireReads(returned, saved.Key, f.networkFile.DepartureTimeout(), nil, api.ErrUnavailable)
		f.requireReads(returned, saved.Key, 0, nil)
	})
}

// See journal/bugs/earlier-generation-restarts.md.
func TestKnownBugEarlierGenerationRestarts(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "earlier-generation-restarts", 2*groupSize+1, func(f *guardFixture) error {
		returned, saved := f.restartEarlierGeneration(func(*simnet.Packet) bool { return true })
		f.sleep(f.networkFile.DepartureTimeout())
		if err := f.readThrough(returned, saved.Key); errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("the read of a record of the new generation through %v returned: %w", returned, err)
		}
		return nil
	})
}
