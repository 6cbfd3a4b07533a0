package sim

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func (m *member) hasCheckpoints() bool {
	_, err := m.disk.fs.CloneDurable().Stat(checkpointlog.FileName)
	return !errors.Is(err, fs.ErrNotExist)
}

func (m *member) removeCheckpoints() {
	if m.hasCheckpoints() {
		m.disk.fs.LoseFile(checkpointlog.FileName)
	}
}

// evictAndCheckpoint destroys the member nearest to the saved record, and returns it once the group has checkpoints of that eviction.
func (f *guardFixture) evictAndCheckpoint() (destroyed *member) {
	destroyed = f.nearest[0]
	f.evictAndRepairMember(destroyed)
	f.sleep(4 * f.networkFile.DepartureTimeout())
	for _, m := range f.getGroup() {
		f.require(m.hasCheckpoints(), "%v has no checkpoints", m)
	}
	return destroyed
}

// stopUntilEvicted stops members, and starts them with their disks once they are evicted.
func (f *guardFixture) stopUntilEvicted(members []*member) {
	for _, m := range members {
		f.stopNode(m, true)
	}
	f.waitForEvictions(f.getFarthest(), members)
	f.restartAndSettle(members...)
}

func (f *guardFixture) requireDecidedRead(destroyed *member) {
	err := f.describeUndecidedRead(destroyed)
	f.require(err == nil, "%v", err)
}

func TestOutageAfterAnOldDepartureRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*guardFixture){
		"founders": func(*guardFixture) {},
		"writes after the checkpoint": func(f *guardFixture) {
			f.callThrough(f.nearest[0], f.writeRecord, f.createRecordInGroup())
		},
		"the whole group has joined since": func(f *guardFixture) {
			for range groupSize {
				f.joinAtKey()
			}
		},
		"upgrade from a release without checkpoints": func(f *guardFixture) {
			f.writeRandomRecords(60, 100) // An empty store has no history, which the first start relies on.
			for _, m := range f.nearest {
				f.stopNode(m, false)
				f.downgradeTable(m, versionWithGeneration)
			}
			f.restartAndSettle(f.nearest...)
		},
	} {
		runGuardTest(t, name, 20, func(f *guardFixture) {
			destroyed := f.evictAndCheckpoint()
			prepare(f)
			f.sleep(4 * f.networkFile.DepartureTimeout())
			f.stopUntilEvicted(slices.Clone(f.nearest[:writeQuorum]))
			f.requireDecidedRead(destroyed)
		})
	}
}

func TestFullMembersSaveCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 20, func(f *guardFixture) {
		for _, m := range f.getGroup() {
			m.disk.fs.SetLimit(m.disk.fs.GetAllocatedBytes())
		}
		destroyed := f.evictAndCheckpoint()
		f.stopUntilEvicted(slices.Clone(f.nearest[:writeQuorum]))
		f.requireDecidedRead(destroyed)
	})
}

// The other members of the group get no summaries, so none of them completes the cell first.
func TestEmptyDiskReliesOnTheCheckpointsOfItsGroup(t *testing.T) {
	t.Parallel()
	for name, keptCount := range map[string]int{"3 checkpoints": 3, "2 checkpoints": 2} {
		runGuardTest(t, name, 2*groupSize, func(f *guardFixture) {
			f.evictAndCheckpoint()
			group := f.getGroup()
			for index, m := range group {
				f.stopNode(m, false)
				if index > keptCount {
					m.removeCheckpoints()
				}
				if index > 0 {
					f.limitResponders(wire.MethodSummarize, m)
				}
			}
			f.wipeDisk(group[0])
			f.restartAndSettle(group...)
			f.sleep(f.networkFile.DepartureTimeout())
			isComplete := f.requestSummary(group[0], f.saved.Key).Report.Disk == voting.DiskComplete
			f.require(isComplete == (keptCount == 3), "%v is complete: %t", group[0], isComplete)
		})
	}
}

func TestLostTableDiscardsCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.evictAndCheckpoint()
		lost, intact := f.nearest[0], f.nearest[1]
		f.removeMemberTables([]*member{lost})
		f.limitResponders(wire.MethodSummarize, lost) // It would save new checkpoints at the end of its catch-up.
		f.restartMembers([]*member{lost, intact})
		f.require(!lost.hasCheckpoints() && intact.hasCheckpoints(), "expected checkpoints on %v, and none on %v", intact, lost)
	})
}

// The power fails as soon as most of a group has no checkpoint from before.
func TestNewGroupSurvivesAnImmediatePowerLoss(t *testing.T) {
	t.Parallel()
	waitUntilSynchronized := func(f *guardFixture, m *member) {
		isSynchronized := func() bool { return m.isServing() && m.run.node.GetStatus().Synchronized }
		f.require(f.waitUntil(time.Minute, time.Millisecond, isSynchronized), "%v is not synchronized", m)
	}
	for name, replaceGroup := range map[string]func(*guardFixture){
		"disks replaced in turn": func(f *guardFixture) {
			for _, m := range f.getGroup() {
				f.wipeDisk(m)
				f.startNode(m)
				waitUntilSynchronized(f, m)
			}
		},
		"take-overs": func(f *guardFixture) {
			f.addFilter(wire.MethodCompareTombstones, func(packet *simnet.Packet, _, _ *member) { packet.Delay += time.Second })
			var newcomers []*member
			for range writeQuorum {
				newcomers = append(newcomers, f.admitAtKey())
			}
			for _, m := range newcomers {
				f.startNode(m)
				f.setActive(m, true)
			}
			f.require(f.waitUntil(time.Minute, time.Millisecond, func() bool {
				return !slices.ContainsFunc(newcomers, func(m *member) bool {
					return !m.isServing() || !m.run.node.GetStatus().Responsibility.Contains(f.saved.Key)
				})
			}), "not all of %v have taken the key over", newcomers)
			for _, m := range newcomers {
				f.require(m.hasCheckpoints(), "%v has taken a key over without a checkpoint", m)
				for _, known := range f.members[0].run.node.ListMembers() {
					evicted := f.oldEvictions[known.PublicKey]
					f.require(evicted == nil || m.knows(evicted), "%v has taken a key over without the tombstone of %v", m, evicted)
				}
			}
		},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			f.ageNetwork(4 * waveCount)
			replaceGroup(f)
			for _, m := range f.nearest {
				f.stopNode(m, true)
			}
			f.restartAfter(0, f.nearest...)
			f.checkConvergence()
			f.expectMissingKey("after the power loss", f.createRecordInGroup().Key, api.ErrNotFound)
		})
	}
}

// stallNearOldDepartures stops a member of the saved record's group, and crashes the others before its eviction. It returns that member.
func (f *guardFixture) stallNearOldDepartures() *member {
	f.ageNetwork(4 * waveCount)
	stopped := f.nearest[0]
	f.stopNode(stopped, true)
	f.setActive(stopped, false)
	f.restartAndSettle(f.nearest...)
	f.waitForEvictions(f.getFarthest(), []*member{stopped})
	f.expectLossAlarm("after the eviction", 2*f.networkFile.DepartureTimeout(), true)
	return stopped
}

// No newcomer completes a comparison, and they displace every member that had a checkpoint.
func TestStalledCellKeepsItsCheckpointsThroughJoins(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "newcomers without support", guardMemberCount, func(f *guardFixture) {
		stopped := f.stallNearOldDepartures()
		f.addFilter(wire.MethodHeartbeat, func(packet *simnet.Packet, _, receiver *member) {
			if reply, err := wire.Decode[wire.HeartbeatReply](packet.Message); packet.Request != nil && receiver.index >= guardMemberCount && err == nil {
				reply.Leased = false
				packet.Message = wire.Encode(wire.StatusOK, reply)
			}
		})
		for range groupSize {
			f.startNode(f.admitAtKey())
		}
		f.sleep(2 * settleDuration)
		f.removeFilters()
		f.sleep(2 * settleDuration)
		f.startNode(stopped)
		f.checkConvergence()
		f.require(f.counts[string(exemptRevocation)] == 0, "the network needed the authority")
	})
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		stopped := f.stallNearOldDepartures()
		for range groupSize {
			f.joinAtKey()
			f.sleep(settleDuration)
		}
		f.expectMissingKey("before the return", f.createRecordInGroup().Key, api.ErrUnavailable)
		f.startNode(stopped)
		f.setActive(stopped, true)
		f.checkConvergence()
		f.require(f.counts[string(exemptRevocation)] == 0, "the network needed the authority")
	})
}

// The successor has space for a checkpoint, but not for the records that those of its group list.
func TestFullMemberInheritsNoCheckpoint(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.stallNearOldDepartures()
		full, leaver := f.nearest[groupSize], f.nearest[0]
		full.disk.fs.SetLimit(full.disk.fs.GetAllocatedBytes())
		f.askToLeave([]*member{leaver})
		f.sleep(2 * f.networkFile.DepartureTimeout())
		f.require(full.run.node.GetStatus().Responsibility.Contains(f.saved.Key) && !full.disk.keys[f.saved.Key], "%v is no full successor", full)
		request := wire.Encode(wire.MethodVerifyCheckpoints, &wire.VerifyCheckpoints{Range: record.Span(f.saved.Key)})
		coverage := decodeReply[wire.VerifiedCheckpoints](f, f.callHandler(f.nearest[1], full, request)).Coverage
		f.require(len(coverage) == 0, "%v claims %v without the record", full, coverage)
	})
}

func TestOlderStoreIsReportedAsALoss(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		restored := f.nearest[0]
		snapshot := restored.disk.fs.CloneDurable()
		f.stopNode(restored, false)
		f.callThrough(f.nearest[1], f.writeRecord, f.createRecordInGroup())
		f.restartAndSettle(restored)
		f.restoreStore(restored, snapshot)
		f.limitResponders(wire.MethodSummarize, restored)
		f.restartAndSettle(restored)
		alarms := strings.Join(restored.run.node.GetStatus().Alarms, "")
		f.require(strings.Contains(alarms, "lost"), "the alarms are %q, expected one for lost records", alarms)
	})
}

func TestCleanStopSavesTheDueCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		destroyed, holder := f.nearest[0], f.nearest[1]
		f.destroyMember(destroyed)
		f.require(f.waitUntil(time.Minute, 5*time.Millisecond, func() bool {
			return f.getKnownState(holder, destroyed) == identity.StateDeparted && len(f.requestSummary(holder, f.saved.Key).Report.FormerHolders) == 0
		}), "%v has not resolved the eviction", holder)
		f.require(!holder.hasCheckpoints(), "%v has saved checkpoints without a delay", holder)
		f.stopCleanly(holder)
		f.require(holder.hasCheckpoints(), "%v has stopped without checkpoints", holder)
	})
}
