package store

import (
	"slices"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// resumeCopy appends the part of original that follows the end of the file name, as rsync --append does.
func (f *fixture) resumeCopy(name string, original []byte) {
	size := min(len(f.readFile(name)), len(original))
	f.modifyFile(name, func(file vfs.File) error {
		_, err := file.WriteAt(original[size:], int64(size))
		return err
	})
}

// acknowledgeTwoStarts opens the store twice, and requires a loss only at the first start.
func (f *fixture) acknowledgeTwoStarts() {
	for _, stage := range []string{"first start", "second start"} {
		f.check(f.open())
		f.checkLoss(stage, stage == "first start")
		f.AcknowledgeLosses()
		f.sleep(settleTime)
		f.kill()
	}
}

// runWithPrunedSegment calls body with a stopped store whose only segment has holes, the live records, and the offsets of all entries.
func runWithPrunedSegment(t *testing.T, body func(f *fixture, live []record.Record, offsets []int64)) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := sortRecords(makeEqualRecords(1, 8, 100_000))
		f.check(f.Put(quota.PriorityRepair, records))
		f.restart()
		var offsets []int64
		for _, stored := range records {
			entry, _ := f.catalog.FindCopy(stored.Key)
			offsets = append(offsets, int64(entry.Offset))
		}
		f.remove([]record.Record{records[2], records[5]})
		f.sleep(settleTime)
		f.kill()
		body(f, slices.Concat(records[:2], records[3:5], records[6:]), offsets)
	})
}

func TestResumedCopyOfATruncatedSegmentIsComplete(t *testing.T) {
	for name, testCase := range map[string]struct{ entryIndex, distance int64 }{
		"at an entry boundary":    {1, 0},
		"within an entry":         {1, 5000},
		"within a removed record": {2, 50_000},
		"after a removed record":  {3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPrunedSegment(t, func(f *fixture, live []record.Record, offsets []int64) {
				damage := f.applyDamage(fileDamage{kind: damageTruncation, name: f.listSegments()[0], start: offsets[testCase.entryIndex] + testCase.distance})
				f.acknowledgeTwoStarts()
				f.resumeCopy(damage.name, damage.original)
				f.check(f.open())
				f.checkLoss("resumed copy", false)
				f.checkContent(live)
			})
		})
	}
}

func TestCheckpointKeepsTombstonesBeyondTheEndOfAFile(t *testing.T) {
	runWithPrunedSegment(t, func(f *fixture, live []record.Record, offsets []int64) {
		damage := f.applyDamage(fileDamage{kind: damageTruncation, name: f.listSegments()[0], start: offsets[1] + 5000})
		f.acknowledgeTwoStarts()
		f.restoreFile(damage, false)
		f.check(f.open())
		f.checkContent(live)
		f.sleep(settleTime)
		f.kill()
		f.applyDamage(damage)
		f.check(f.open())
		f.checkLoss("second truncation", true)
	})
}

func TestCatalogUpdateAfterACheckpointIsNoLoss(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 4, 100_000)
		f.putEach(records)
		f.check(f.Remove(getKeys(records[3:])).Commit())
		f.kill()
		f.fs.SetInterceptor(func(operation memfs.Operation, name string) error {
			if operation == memfs.OperationWrite && name == catalog.TombstoneLogName {
				return syscall.ENOSPC
			}
			return nil
		})
		f.check(f.open()) // It truncates the dead tail, and cannot log that.
		f.fs.SetInterceptor(nil)
		f.forceCheckpoint()
		recovered := f.catalog.GetSegments()[0]
		checkpointed := recovered.GetCataloged()
		if f.check(f.FlushCatalog()); checkpointed.IsRecovered || !recovered.GetCataloged().IsRecovered {
			t.Errorf("the catalog has %+v after the checkpoint and %+v after the flush, expected only the latter to be recovered", checkpointed, recovered.GetCataloged())
		}
		f.restart()
		f.checkLoss("update after a checkpoint", false)
		f.checkContent(records[:3])
	})
}

func TestFileThatIsPutBackListsNoRemovedRecord(t *testing.T) {
	runWithPrunedSegment(t, func(f *fixture, live []record.Record, _ []int64) {
		damage := f.applyDamage(fileDamage{kind: damageMissingFile, name: f.listSegments()[0]})
		f.acknowledgeTwoStarts()
		f.restoreFile(damage, false)
		f.check(f.open())
		f.checkContent(live)
	})
}

func TestTruncatedFileThatOpensLateIsOneLoss(t *testing.T) {
	runWithPrunedSegment(t, func(f *fixture, live []record.Record, offsets []int64) {
		name := f.listSegments()[0]
		f.truncateFile(name, offsets[7])
		f.damageInode(name)
		f.check(f.open())
		f.fs.SetInterceptor(nil)
		f.sleep(settleTime)
		f.AcknowledgeLosses()
		f.sleep(settleTime)
		f.restart()
		f.checkLoss("acknowledged", false)
		f.checkContent(live[:5])
	})
}
