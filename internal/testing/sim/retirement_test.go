package sim

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

const retirementMemberCount = 24

// evictMembers stops members, and returns once the others have evicted them.
func (f *guardFixture) evictMembers(members ...*member) {
	for _, m := range f.impair(members...) {
		f.stopNode(m, false)
		f.setActive(m, false)
	}
	f.sleep(4 * f.networkFile.DepartureTimeout())
	for _, m := range members {
		f.require(f.getKnownState(f.getFarthest(), m) == identity.StateDeparted, "%v is not evicted", m)
	}
}

// retireDepartures publishes two snapshots, and checks that every running member has forgotten departed.
func (f *guardFixture) retireDepartures(departed ...*member) {
	f.requireSnapshot()
	f.requireSnapshot()
	f.sleep(settleDuration)
	for _, m := range f.nearest {
		f.require(!slices.ContainsFunc(departed, m.knows), "%v still has a record of one of %v", m, departed)
	}
}

// forceSnapshot does what "fenwick network snapshot --force" does.
func (s *simulation) forceSnapshot(entry *member) {
	s.callThrough(entry, func(*member, *trackedRecord) {
		draft, err := entry.run.node.PrepareSnapshot()
		if err == nil {
			err = entry.run.node.PublishStatements([]identity.Statement{s.signDraft(draft)})
		}
		if err != nil {
			s.fail(checkScript, "%v cannot publish a snapshot: %v", entry, err)
		}
	}, nil)
}

func (f *guardFixture) prepareDraft() (draft api.SnapshotDraft) {
	var err error
	f.callThrough(f.getFarthest(), func(entry *member, _ *trackedRecord) { draft, err = entry.run.node.PrepareSnapshot() }, nil)
	f.require(err == nil && draft.IsFinished, "PrepareSnapshot() = %+v, %v, expected a finished draft", draft, err)
	return draft
}

// expectMissingKey checks the answer for the key of tracked, which the checks of a read do not see.
func (f *guardFixture) expectMissingKey(moment string, key record.Key, expected error) {
	var err error
	f.callThrough(f.getFarthest(), func(entry *member, _ *trackedRecord) { _, err = entry.run.node.ReadRecord(key, api.AdmitAll) }, nil)
	f.require(errors.Is(err, expected), "%s, a read of %.8s returns %v, expected %v", moment, key, err, expected)
}

func TestRetiredDeparturesNeedNoAuthority(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "a restart of all, and a return", retirementMemberCount, func(f *guardFixture) {
		departed := slices.Clone(f.nearest[:2])
		f.evictMembers(departed...)
		f.retireDepartures(departed...)
		newcomer := f.joinAtKey()
		f.require(!slices.ContainsFunc(departed, newcomer.knows), "the newcomer still has the retired founders")
		f.restartAndSettle(f.impair(f.nearest...)...)
		f.expectMissingKey("after a restart of all", f.createRecordInGroup().Key, api.ErrNotFound)
		f.restartAfter(0, departed...)
		f.checkConvergence()
		f.require(f.counts[string(exemptRevocation)] == 0, "the network needed the authority")
	})
}

// The record's last copy is on a retired member, which no table names.
func TestLossOfAWholeGroupDoesNotHideRetiredHolders(t *testing.T) {
	t.Parallel()
	for name, loseDisk := range map[string]func(f *guardFixture, m *member, backup *memfs.FS){
		"empty disks": func(f *guardFixture, m *member, _ *memfs.FS) { f.wipeDisk(m) },
		"backups":     func(f *guardFixture, m *member, backup *memfs.FS) { f.restoreSnapshot(m, backup) },
	} {
		runGuardTest(t, name, retirementMemberCount, func(f *guardFixture) {
			backups := map[*member]*memfs.FS{}
			for _, m := range f.members {
				backups[m] = m.disk.fs.CloneDurable()
			}
			holder := f.joinAtKey()
			tracked := f.createRecordInGroup()
			f.callThrough(holder, f.writeRecord, tracked)
			f.checkConvergence()
			f.evictMembers(holder)
			f.retireDepartures(holder)
			group := f.impair(f.getGroup()...)
			for _, m := range group {
				loseDisk(f, m, backups[m])
			}
			f.restartAfter(0, group...)
			f.readRepeatedly([]*trackedRecord{tracked}, 3*f.networkFile.DepartureTimeout(), time.Second)
			alarmed := f.listAlarmedKeys()
			f.require(alarmed.Contains(tracked.Key), "the alarms name %v, expected the key %.8s", alarmed, tracked.Key)
			draft := f.prepareDraft()
			f.require(draft.Uncovered.Contains(tracked.Key), "the draft has the uncovered keys %v, expected %.8s", draft.Uncovered, tracked.Key)
			f.acceptLoss(record.RangeSet{record.Span(f.getFarthest().getKey())})
			f.sleep(settleDuration)
			f.expectMissingKey("after an accepted loss elsewhere", tracked.Key, api.ErrUnavailable)
			tracked.savedAt = 0 // The authority declares it lost.
			f.acceptLoss(alarmed)
			f.expectNoLossAlarm(2 * f.networkFile.DepartureTimeout())
			f.expectMissingKey("after the accepted loss", tracked.Key, api.ErrNotFound)
		})
	}
}

func (m *member) getKey() record.Key { return record.Key(m.certificate.Position) }

func (f *guardFixture) expectNoLossAlarm(timeout time.Duration) {
	isCleared := f.waitUntil(timeout, time.Second, func() bool { return !f.hasLossAlarm() })
	f.require(isCleared, "a possible-loss alarm remains after %v", timeout)
}

func TestSnapshotWaitsForCheckpoints(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.requireSnapshot()
		f.sleep(3 * f.networkFile.DepartureTimeout())
		group := f.getGroup()
		f.replaceReplies(wire.MethodListUncoveredKeys, f.getFarthest(), wire.Encode(wire.StatusOK, &record.RangeSet{record.FullRange}), f.nearest[groupSize-2:]...)
		f.require(f.prepareDraft().Uncovered.Contains(f.saved.Key), "the key is covered with checkpoints on only 2 of %v", group)
		f.removeFilters()
		f.require(f.prepareDraft().UncoveredRangeCount == 0, "a range is uncovered although every member has a checkpoint")
	})
}

func TestRegistrarSignsDueSnapshots(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 8, func(f *guardFixture) {
		const tombstoneCount = 256
		registrar := f.nearest[0]
		for index := range tombstoneCount {
			request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{f.createTombstone(index, false)}})
			f.callHandler(f.nearest[1], registrar, request)
		}
		f.sleep(settleDuration)
		isOverdue := func() bool {
			return strings.Contains(strings.Join(registrar.run.node.GetStatus().Alarms, ""), "snapshot is overdue")
		}
		skipDays := func(count time.Duration) {
			for _, m := range f.nearest {
				m.run.process.StepWallClock(f.networkFile.Scale(count * 24 * time.Hour))
			}
			f.sleep(2 * f.networkFile.Scale(time.Hour))
		}
		f.require(!isOverdue(), "a snapshot is overdue at once")
		skipDays(120)
		f.require(isOverdue(), "no snapshot is overdue after 120 days")
		delegation := identity.Delegation{
			Role: identity.RoleRegistrar, PublicKey: registrar.certificate.PublicKey, IssuedAt: 1, ExpiresAt: 1 << 40, FirstSerial: 1, LastSerial: 1,
		}.Sign(f.authority)
		f.require(f.publishStatements(f.nearest[1], delegation.ToStatement()) == nil, "the delegation was not published")
		skipDays(0)
		f.require(!isOverdue() && len(registrar.run.node.ListMembers()) == 8+tombstoneCount, "the registrar has not signed exactly one snapshot")
		skipDays(30)
		for _, m := range f.nearest {
			f.require(len(m.run.node.ListMembers()) == 8, "%v has %d records, expected 8", m, len(m.run.node.ListMembers()))
		}
	})
}

// None of the newcomers has had a heartbeat from the lost member, and any of them may have replaced a retired one.
func TestNewcomersEvictALostMemberInAnAgedNetwork(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", 9, func(f *guardFixture) {
		f.ageNetwork(4 * waveCount)
		lost := f.members[0]
		f.sleep(f.networkFile.LeaseDuration())
		f.retireAndReplace([]*member{lost}, 0, 20)
	})
	runGuardTest(t, "3 lost members keep 3 grantors on their panels", 12, func(f *guardFixture) {
		f.ageNetwork(4 * waveCount)
		f.sleep(f.networkFile.LeaseDuration())
		f.retireAndReplace(f.members[:3], 0, 11)
	})
}

// loseMemberAndGrantors destroys a member of an aged network, applies removeGrantors to all others, and returns an error unless it is evicted in time.
func (f *guardFixture) loseMemberAndGrantors(removeGrantors func(f *guardFixture, grantors []*member)) error {
	f.ageNetwork(4 * waveCount)
	lost := f.members[0]
	f.destroyMember(lost)
	deadline := f.scheduler.Now() + 3*f.networkFile.DepartureTimeout()
	removeGrantors(f, slices.Clone(f.members[1:]))
	f.sleep(deadline - f.scheduler.Now())
	if f.getKnownState(f.members[len(f.members)-1], lost) == identity.StateActive {
		return fmt.Errorf("%v is active 3 departure timeouts after its loss, expected an eviction", lost)
	}
	return nil
}

// Every member that has had a heartbeat from the lost one goes, or forgets that.
func TestLostMemberIsEvictedWithoutItsGrantors(t *testing.T) {
	t.Parallel()
	for name, removeGrantors := range map[string]func(f *guardFixture, grantors []*member){
		"they leave": func(f *guardFixture, grantors []*member) {
			f.startNewcomers(groupSize + 1)
			f.sleep(settleDuration)
			f.askToLeave(grantors)
		},
		"newcomers displace them": func(f *guardFixture, _ []*member) {
			for point := range byte(panelSize) {
				f.startNode(f.admitMember(sha256.Sum256(append(f.members[0].certificate.Position[:], point+1))))
			}
		},
		"their disks are replaced in turn": func(f *guardFixture, grantors []*member) {
			for _, m := range grantors {
				f.wipeDisk(m)
				f.startNode(m)
				f.sleep(time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runGuardTest(t, "script", 9, func(f *guardFixture) {
				err := f.loseMemberAndGrantors(removeGrantors)
				f.require(err == nil, "%v", err)
				f.checkConvergence()
			})
		})
	}
}

// Only 2 members keep the counts of the lost one, which could then be running behind a partition, with the grants of retired members.
func TestKnownBugLostMemberOutlastsItsGrantors(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "lost-members-stay-active", 9, func(f *guardFixture) error {
		symptom := f.loseMemberAndGrantors(func(f *guardFixture, grantors []*member) {
			for _, m := range grantors[2:] {
				f.wipeDisk(m)
			}
			for _, m := range grantors[2:] {
				f.startNode(m)
			}
		})
		f.sleep(3 * f.networkFile.DepartureTimeout())
		if f.getKnownState(f.members[1], f.members[0]) != identity.StateActive {
			return nil
		}
		f.revokeMembers(f.members[:1])
		f.checkConvergence()
		return symptom
	})
}
