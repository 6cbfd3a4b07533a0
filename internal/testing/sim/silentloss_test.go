package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/cli/authority"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// recoverWithLedger runs "fenwick network recover" through entry with a ledger of admitted, and returns the snapshot.
func (f *guardFixture) recoverWithLedger(entry *member, admitted []*member, options authority.RecoveryOptions) *identity.Snapshot {
	content, err := f.signRecovery(entry, admitted, options)
	f.require(err == nil && f.deliverSnapshot(entry, content) == nil, "the recovery has failed: %v", err)
	snapshot, err := identity.ParseSnapshot(content, f.authority.Public())
	requireSuccess(err)
	return snapshot
}

// acceptSilentLoss runs "fenwick network accept-loss" for targets through entry.
func (f *guardFixture) acceptSilentLoss(entry *member, snapshot *identity.Snapshot, targets ...placement.Position) {
	var err error
	f.callThrough(entry, func(*member, *trackedRecord) { err = f.publishSilentLoss(entry, snapshot, targets) }, nil)
	f.require(err == nil, "the declaration has failed: %v", err)
}

func (f *guardFixture) requireAnyAlarm(members []*member, text string) {
	hasAlarm := func(m *member) bool { return strings.Contains(strings.Join(m.run.node.GetStatus().Alarms, ""), text) }
	f.require(slices.ContainsFunc(members, hasAlarm), "no alarm has %q", text)
}

func TestRecoveryFromAnOldLedgerWaitsForUnlistedHolders(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		founders := slices.Clone(f.members)
		holders := f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		f.removeMemberTables(f.members)
		f.restartAndSettle(founders...)
		snapshot := f.recoverWithLedger(founders[0], founders, authority.RecoveryOptions{})
		f.startAndWaitForVotes(founders)
		f.requireReads(founders[0], saved.Key, 2*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
		f.requireAnyAlarm(founders, "accept-loss --unlisted")
		f.startAndWaitForVotes(holders)
		f.requireReads(founders[0], saved.Key, 0, nil)
		f.acceptSilentLoss(founders[0], snapshot, identity.UnlistedPosition)
		f.waitForNotFound(founders[0])
	})
}

// Tables that survive also name the silent members as former holders.
func TestSilentLossEndsTheWaitAndExcludesNobody(t *testing.T) {
	t.Parallel()
	for name, areTablesLost := range map[string]bool{"lost tables": true, "surviving tables": false} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			founders, unwritten := slices.Clone(f.members), record.Key{denseKeyPrefix}
			silent := f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
			saved := f.saveDenseRecords()[0]
			var positions []placement.Position
			for _, m := range silent {
				f.stopNode(m, false)
				positions = append(positions, m.certificate.Position)
			}
			if areTablesLost {
				f.removeMemberTables(founders)
			}
			f.restartAndSettle(founders...)
			snapshot := f.recoverWithLedger(founders[0], f.members, authority.RecoveryOptions{AssumesStopped: true, IsForced: true})
			f.startAndWaitForVotes(founders)
			f.acceptSilentLoss(founders[0], snapshot, positions[1:]...)
			f.requireReads(founders[0], unwritten, 2*f.networkFile.DepartureTimeout(), api.ErrUnavailable)
			f.requireAnyAlarm(founders, positions[0].String())
			f.acceptSilentLoss(founders[0], snapshot, positions[0])
			f.waitForNotFound(founders[0])
			f.restartAndSettle(founders...)
			f.waitForNotFound(founders[0])
			f.startAndWaitForVotes(silent)
			f.checkConvergence()
			f.requireReads(founders[0], saved.Key, 0, nil)
		})
	}
}

// Both snapshots omit the first record that a node signs without its table.
func TestRecoveryFindsMembersThatJoinedAfterASnapshot(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		f.requireSnapshot()
		f.joinAtOffsets(0, groupSize, defaultCapacityBytes)
		saved := f.saveDenseRecords()[0]
		f.requireSnapshot()
		f.removeMemberTables(f.members)
		f.restartAndSettle(f.members...)
		snapshot := f.recoverWithLedger(f.members[0], f.members, authority.RecoveryOptions{})
		f.require(len(snapshot.Others) == 0, "%d running members are no founders", len(snapshot.Others))
		f.checkConvergence()
		f.requireReads(f.members[0], saved.Key, 0, nil)
	})
}

// The joiner's sample is complete, but its verdict is not, because it still waits for the unlisted members.
func TestJoinerWithoutTheDeclaredLossFinishesItsComparisons(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		f.round.declaresSilentLoss = true
		snapshot := f.recoverWithLedger(f.nearest[0], f.members, authority.RecoveryOptions{IsForced: true})
		f.sleep(f.networkFile.LeaseDuration())
		f.acceptSilentLoss(f.nearest[0], snapshot, identity.UnlistedPosition)
		f.checkConvergence()
		newcomer := f.admitAtKey()
		f.replaceReplies(wire.MethodFetchStatements, newcomer, wire.Encode(wire.StatusOK, &wire.FetchStatementsReply{}))
		f.startNode(newcomer)
		f.sleep(f.networkFile.DepartureTimeout())
		f.removeFilters()
		f.checkConvergence()
	})
}
