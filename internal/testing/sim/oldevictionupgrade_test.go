package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// evictAndRepairMember destroys m, and returns once the others have evicted it and converged.
func (f *guardFixture) evictAndRepairMember(m *member) {
	f.destroyMember(m)
	f.setActive(m, false)
	f.waitForEvictions(f.getFarthest(), []*member{m})
	f.sleep(settleDuration)
	f.checkConvergence()
}

// restartAfterGroupTurnover evicts and repairs a member that is not a founder. 7 newcomers then replace its group, 4 founders leave, and all restart.
// Without shouldPullTombstones, the newcomers lack the tombstone at the restart, as in an upgrade from release 42cce5c.
func (f *guardFixture) restartAfterGroupTurnover(shouldPullTombstones bool) error {
	timeout, founders := f.networkFile.DepartureTimeout(), f.nearest
	// A member that restarts with an empty store has no history, which would raise the same alarm.
	for range 40 {
		f.callThrough(f.nearest[0], f.writeRecord, f.createRecord())
	}
	destroyed := f.joinAtKey()
	f.sleep(settleDuration)
	f.evictAndRepairMember(destroyed)
	f.sleep(4 * timeout)
	if !shouldPullTombstones {
		f.dropAllRequests(wire.MethodCompareTombstones)
	}
	for range groupSize {
		f.joinAtKey()
	}
	f.sleep(settleDuration)
	f.askToLeave(founders[:4])
	for _, leaver := range founders[:4] {
		f.requireDeparture(leaver, 5*time.Minute, true)
		f.setActive(leaver, false)
	}
	f.sleep(4 * timeout)
	for _, m := range f.getGroup() {
		hasTombstone := f.getKnownState(m, destroyed) == identity.StateDeparted
		f.require(hasTombstone == shouldPullTombstones, "%v has the tombstone of %v: %t, expected %t", m, destroyed, hasTombstone, shouldPullTombstones)
	}
	err := f.describeUndecidedRead(destroyed)
	f.require(err == nil, "before the restart: %v", err)
	f.removeFilters()
	f.restartAndSettle(f.nearest...)
	return f.describeUndecidedRead(destroyed)
}

func TestRestartOfNewcomersWithAnOldTombstoneRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize, func(f *guardFixture) {
		err := f.restartAfterGroupTurnover(true)
		f.require(err == nil, "%v", err)
	})
}

func TestKnownBugUpgradedNewcomersLackAnOldTombstone(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "upgraded-newcomers-lack-a-tombstone", groupSize, func(f *guardFixture) error { return f.restartAfterGroupTurnover(false) })
}

// tableVersion is the format of membership/ in an earlier release.
type tableVersion byte

const (
	versionWithoutGeneration tableVersion = 2 // edc7aa7
	versionWithGeneration    tableVersion = 4 // a6acd1e
)

const savedTableName, savedLogName = membershipDirectory + "/table", membershipDirectory + "/log"

// readSavedTable returns the encoded members and the latest ledger on disk.
func readSavedTable(disk *memfs.FS) (members []cbor.RawMessage, ledger voting.Saved) {
	const logLengthSize = 4
	table, err := vfs.ReadFile(disk, savedTableName)
	requireSuccess(err)
	log, err := vfs.ReadFile(disk, savedLogName)
	requireSuccess(err)
	encodedStates := [][]byte{table}
	for len(log) > logLengthSize && binary.BigEndian.Uint32(log) != 0 { // Zeros follow the last entry.
		end := logLengthSize + binary.BigEndian.Uint32(log)
		encodedStates, log = append(encodedStates, log[logLengthSize:end]), log[end:]
	}
	for _, encoded := range encodedStates {
		var state struct {
			Members []cbor.RawMessage `cbor:"1,keyasint"`
			Ledger  voting.Saved      `cbor:"14,keyasint"`
		}
		requireSuccess(cbor.Unmarshal(encoded[1:len(encoded)-crc32.Size], &state))
		members, ledger = append(members, state.Members...), state.Ledger
	}
	return members, ledger
}

// downgradeTable replaces the member table, its log and the checkpoints on the stopped m by a table in version, with the same members and complete keys.
func (f *guardFixture) downgradeTable(m *member, version tableVersion) {
	members, ledger := readSavedTable(m.disk.fs)
	f.writeEarlierTable(m, version, members, ledger)
}

func (f *guardFixture) writeEarlierTable(m *member, version tableVersion, members []cbor.RawMessage, ledger voting.Saved) {
	f.require(len(ledger.PreviouslyComplete) > 0, "%v has saved no complete keys", m)
	const membersField, establishedField, ledgerField = 1, 2, 14
	fields := map[int]any{membersField: members, establishedField: ledger.PreviouslyComplete}
	if version == versionWithGeneration {
		fields = map[int]any{membersField: members, ledgerField: voting.Saved{History: ledger.PreviouslyComplete, StoreGeneration: ledger.StoreGeneration}}
	}
	encoder, err := cbor.CoreDetEncOptions().EncMode()
	requireSuccess(err)
	encoded, err := encoder.Marshal(fields)
	requireSuccess(err)
	content := append([]byte{byte(version)}, encoded...)
	m.removeCheckpoints()
	requireSuccess(m.disk.fs.Remove(savedLogName))
	requireSuccess(vfs.ReplaceFile(m.disk.fs, savedTableName, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))))
}

// upgradeAfterRepairedEviction evicts and repairs a member, and restarts all others with tables in version.
func (f *guardFixture) upgradeAfterRepairedEviction(version tableVersion) error {
	destroyed := f.nearest[0]
	f.evictAndRepairMember(destroyed)
	f.require(!f.hasLossAlarm(), "the eviction of %v alone raised a possible-loss alarm", destroyed)
	for _, m := range f.nearest {
		f.stopNode(m, false)
		f.downgradeTable(m, version)
	}
	f.restartAndSettle(f.nearest...)
	f.sleep(3 * f.networkFile.DepartureTimeout())
	return f.describeUndecidedRead(destroyed)
}

func TestUpgradeAfterASettledEvictionRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize+3, func(f *guardFixture) {
		err := f.upgradeAfterRepairedEviction(versionWithGeneration)
		f.require(err == nil, "%v", err)
	})
}

func TestKnownBugUpgradeWithoutAGenerationRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "upgrade-soon-after-an-eviction", groupSize+3, func(f *guardFixture) error { return f.upgradeAfterRepairedEviction(versionWithoutGeneration) })
}

// upgradeWithOlderStores evicts a holder of tracked, and restarts all others with stores from before its write.
// downgrade replaces the table of each, and gets the disk from which its store has come.
func (f *guardFixture) upgradeWithOlderStores(downgrade func(m *member, snapshot *memfs.FS)) (tracked *trackedRecord, evicted *member) {
	tracked, evicted, timeout := f.createRecordInGroup(), f.nearest[0], f.networkFile.DepartureTimeout()
	f.impair(f.members...)
	snapshots := map[*member]*memfs.FS{}
	for _, m := range f.nearest[1:] {
		for m.run.node.GetStatus().RecordCount == 0 { // An empty store counts as a loss.
			f.callThrough(m, f.writeRecord, f.createRecord())
		}
		snapshots[m] = m.disk.fs.CloneDurable()
	}
	f.callThrough(evicted, f.writeRecord, tracked)
	f.checkConvergence()
	f.stopNode(evicted, false)
	f.sleep(7 * timeout)
	for _, m := range f.nearest[1:] {
		f.restoreStore(m, snapshots[m])
		downgrade(m, snapshots[m])
	}
	f.restartAndSettle(f.nearest[1:]...)
	f.sleep(2 * timeout)
	f.require(len(f.listHolders(tracked.Key)) == 1, "the record is on %v, expected only %v", f.listHolders(tracked.Key), evicted)
	return tracked, evicted
}

// Each table is what a6acd1e saves after such an upgrade: the newer history, with a generation of the older store.
func TestKnownBugEarlierUpgradeHasAcceptedOlderStores(t *testing.T) {
	t.Parallel()
	runKnownBug(t, "upgrade-with-older-stores", groupSize+3, func(f *guardFixture) error {
		tracked, evicted := f.upgradeWithOlderStores(func(m *member, snapshot *memfs.FS) {
			members, ledger := readSavedTable(m.disk.fs)
			_, older := readSavedTable(snapshot)
			ledger.StoreGeneration = older.StoreGeneration
			f.writeEarlierTable(m, versionWithGeneration, members, ledger)
		})
		delete(f.recordsByKey, tracked.Key) // checkAbsentVote would end the run before the read returns.
		if err := f.readThrough(f.getFarthest(), tracked.Key); errors.Is(err, api.ErrNotFound) {
			return fmt.Errorf("a saved record is on %v, and its read returned: %w", evicted, err)
		}
		return nil
	})
}

// The tables of edc7aa7 and 42cce5c have no generation of the store, so an older store/ beside one shows no loss.
func TestUpgradeWithOlderStoresHidesNoEvictedHolder(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", groupSize+3, func(f *guardFixture) {
		tracked, evicted := f.upgradeWithOlderStores(func(m *member, _ *memfs.FS) { f.downgradeTable(m, versionWithoutGeneration) })
		f.requireReads(f.getFarthest(), tracked.Key, 0, api.ErrUnavailable)
		f.startNode(evicted)
		f.checkConvergence()
		f.requireReads(f.getFarthest(), tracked.Key, 0, nil)
		f.requireReads(f.getFarthest(), f.createRecordInGroup().Key, 0, api.ErrNotFound)
	})
}
