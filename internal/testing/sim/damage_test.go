package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// damageCopy flips a bit of the copy of tracked on m, and has m notice that.
func (f *guardFixture) damageCopy(m *member, tracked *trackedRecord) {
	f.destroyData(m, func() {
		for _, name := range listFiles(m.disk.fs, storeDirectory) {
			f.flipBit(m, name, func(content []byte) int { return bytes.Index(content, tracked.Data) })
		}
	})
	f.callHandler(m, m, wire.Encode(wire.MethodRead, &wire.Read{Key: tracked.Key, LastResort: true}))
	f.require(m.run.node.GetStatus().DamagedCount == 1, "%v has not found its damaged copy", m)
}

// storeOnlyCopy returns a record whose write has failed, and that only m has.
func (f *guardFixture) storeOnlyCopy(m *member) *trackedRecord {
	tracked := f.createRecordInGroup()
	f.callHandler(f.getFarthest(), m, f.buildWrite(tracked.Record))
	return tracked
}

// countReads returns a function that gives the number of times that m has since asked for a record.
func (f *guardFixture) countReads(m *member) func() int {
	count := 0
	f.addFilter(wire.MethodRead, func(packet *simnet.Packet, sender, _ *member) {
		if packet.Request == nil && sender == m {
			count++
		}
	})
	return func() int { return count }
}

func TestFullNodePrunesADamagedCopy(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "quota", guardMemberCount, func(f *guardFixture) {
		pruner := f.displaceHolder()
		const capacityBytes = 1 << 20 // Its reserve has room for the prune log.
		for pruner.run.node.GetStatus().RecordBytes < capacityBytes {
			data := make([]byte, 3*guardRecordSize)
			f.operator.FillRandom(data)
			f.callThrough(f.getFarthest(), f.writeRecord, f.trackRecord(record.New(data)))
		}
		f.setCapacity([]*member{pruner}, capacityBytes)
		f.sleep(settleDuration)
		f.damageCopy(pruner, f.saved)
		f.sleep(settleDuration)
		f.require(pruner.run.node.GetStatus().DamagedCount == 1, "%v has lost its damaged copy without proofs", pruner)
		f.removeFilters()
		f.sleep(settleDuration)
		status := pruner.run.node.GetStatus()
		f.require(status.SurplusCount == 0 && status.PrunedCount == 1, "%v has %d deletions and blocked cells %v, expected 1 and none", pruner, status.PrunedCount, status.BlockedCells)
		f.checkLog(pruner)
	})
}

func TestCorruptLastCopyDoesNotBlockALeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "wrong bytes", guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		tracked := f.storeOnlyCopy(leaver)
		f.damageCopy(leaver, tracked)
		f.askToLeave([]*member{leaver})
		f.require(f.waitUntil(f.networkFile.Scale(30*time.Minute), time.Second, func() bool { return leaver.isRetired }), "%v has not finished its leave", leaver)
		f.require(len(leaver.disk.intents[tracked.Key]) == 0, "%v has logged a deletion of a record that nobody can prove", leaver)
	})
}

func TestUnreadableLastCopyBlocksALeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "read errors", guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		tracked := f.storeOnlyCopy(leaver)
		leaver.disk.fs.SetReadErrorRate(1)
		leaver.disk.fs.DropPageCache()
		f.askToLeave([]*member{leaver})
		f.sleep(6 * f.networkFile.DepartureTimeout())
		f.require(!leaver.isRetired, "%v has left with a copy that it could not read", leaver)
		f.requireAlarm(leaver, tracked.Key.String(), true)
		leaver.disk.fs.SetReadErrorRate(0)
		f.checkConvergence()
		f.require(len(f.listHolders(tracked.Key)) == groupSize, "the record is on %v, expected %d members", f.listHolders(tracked.Key), groupSize)
	})
}

// No member has given a receipt for the record but the leaver, so its copy is of no saved record.
func TestUnreadableCopyOfAFailedWriteDoesNotBlockALeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "read errors", guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		tracked := f.storeOnlyCopy(leaver)
		leaver.disk.fs.SetReadErrorRate(1)
		leaver.disk.fs.DropPageCache()
		f.askToLeave([]*member{leaver})
		f.require(f.waitUntil(f.networkFile.Scale(2*time.Hour), time.Second, func() bool { return leaver.isRetired }), "%v is still leaving after 2 scaled hours", leaver)
		f.require(len(leaver.disk.intents[tracked.Key]) == 0, "%v has logged a deletion of a record that nobody can prove", leaver)
	})
}

func TestUnreadableLastCopyOfASavedRecordBlocksALeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "read errors", 2*guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		f.impair(f.members...)
		leaver.disk.fs.SetReadErrorRate(1)
		leaver.disk.fs.DropPageCache()
		f.emptyOtherDisks()
		f.askToLeave([]*member{leaver})
		f.sleep(f.networkFile.Scale(2 * time.Hour))
		f.require(!leaver.isRetired, "%v has left with the last copy of a saved record", leaver)
		leaver.disk.fs.SetReadErrorRate(0)
		f.checkConvergence()
	})
}

func TestNodeDownloadsNoReplacementThatItCannotStore(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(*guardFixture, *member){
		"failed disk": (*guardFixture).failStore,
		"full quota":  func(f *guardFixture, m *member) { fillers["quota"](f, m) },
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			holder := f.nearest[0]
			impair(f, holder)
			getCount := f.countReads(holder)
			f.damageCopy(holder, f.saved)
			f.sleep(time.Minute)
			f.require(getCount() == 0, "%v has sent %d reads, expected none", holder, getCount())
		})
	}
}

func TestFileOfACorruptCopyDoesNotBlockALeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "no holes", guardMemberCount, func(f *guardFixture) {
		leaver := f.nearest[0]
		for range 8 {
			f.callThrough(f.getFarthest(), f.writeRecord, f.createRecordInGroup())
		}
		f.damageCopy(leaver, f.storeOnlyCopy(leaver))
		leaver.disk.fs.SetInterceptor(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationPunchHole {
				return errors.ErrUnsupported
			}
			return nil
		})
		f.askToLeave([]*member{leaver})
		f.require(f.waitUntil(f.networkFile.Scale(30*time.Minute), time.Second, func() bool { return leaver.isRetired }), "%v has not finished its leave", leaver)
	})
}
