package store

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestSegmentThatIsCompletedWhileOpenKeepsItsRecords(t *testing.T) {
	for mode, interceptor := range map[string]memfs.Interceptor{"holes": nil, "no holes": rejectHoles} {
		for name, distance := range map[string]int64{"at an entry boundary": 0, "within an entry": 5000} {
			t.Run(mode+"/"+name, func(t *testing.T) {
				runWithPrunedSegment(t, func(f *fixture, live []record.Record, offsets []int64) {
					damage := f.applyDamage(fileDamage{kind: damageTruncation, name: f.listSegments()[0], start: offsets[1] + distance})
					f.fs.SetInterceptor(interceptor)
					f.check(f.open())
					f.AcknowledgeLosses()
					f.sleep(settleTime)
					f.resumeCopy(damage.name, damage.original)
					f.remove(live[:1])
					f.sleep(settleTime)
					if actual := f.GetStats().UnreclaimedBytes; actual > 0 {
						t.Errorf("UnreclaimedBytes = %d, expected 0", actual)
					}
					f.reopen()
					f.checkContent(live[1:])
				})
			})
		}
	}
}

func TestGapThatIsRestoredWhileOpenKeepsItsRecord(t *testing.T) {
	runWithDamagedSegment(t, func(d damagedSegment) {
		d.flipByte(d.name, 0)
		d.remove(d.records[1:])
		d.sleep(settleTime)
		d.reopen()
		d.checkContent(d.records[:1])
	})
}

func TestGapThatIsRestoredAfterItsSalvageKeepsItsRecord(t *testing.T) {
	runWithDamagedSegment(t, func(d damagedSegment) {
		d.fs.SetInterceptor(rejectHoles)
		d.remove(d.records[3:])
		for len(listSalvageFiles(d.fs)) == 0 {
			d.sleep(disk.MinRetryDelay)
		}
		d.flipByte(d.name, 0)
		d.sleep(settleTime)
		d.reopen()
		d.checkContent(d.records[:3])
	})
}

func TestHoleEndsWithTheDataOfATruncatedSegment(t *testing.T) {
	runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
		const sizeBytes = 200_000
		records := makeEqualRecords(1, 3, sizeBytes)
		f.putEach(records)
		f.check(f.FlushCatalog())
		f.kill()
		damage := f.applyDamage(fileDamage{kind: damageTruncation, name: f.listSegments()[0], start: 2 * (segment.EntryHeaderSize + sizeBytes)})
		f.check(f.open())
		f.resumeCopy(damage.name, damage.original)
		f.remove(records[1:2])
		f.sleep(settleTime)
		f.reopen()
		f.checkContent([]record.Record{records[0], records[2]})
	})
}

// reopen restarts the store without a power loss, which could undo an unlink or a hole.
func (f *fixture) reopen() {
	f.kill()
	f.check(f.open())
}

func TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords(t *testing.T) {
	const sizeBytes = 200_000
	for mode, interceptor := range map[string]memfs.Interceptor{"holes": nil, "no holes": rejectHoles} {
		for name, testCase := range map[string]struct{ distance, batchSize int }{"at an entry boundary": {0, 1}, "within an entry": {5000, 1}, "one removal": {0, 2}} {
			t.Run(mode+"/"+name, func(t *testing.T) {
				runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
					records := makeEqualRecords(1, 3, sizeBytes)
					f.putEach(records)
					f.kill()
					damage := f.applyDamage(fileDamage{kind: damageTruncation, name: f.listSegments()[0], start: 2*(segment.EntryHeaderSize+sizeBytes) + int64(testCase.distance)})
					f.removeFile(catalog.TombstoneLogName)
					f.fs.SetInterceptor(interceptor)
					f.acknowledgeTwoStarts()
					f.check(f.open())
					f.modifyFile(damage.name, func(file vfs.File) error {
						_, err := file.WriteAt(damage.original, 0)
						return err
					})
					for removed := range slices.Chunk([]record.Record{records[1], records[0]}, testCase.batchSize) {
						f.remove(sortRecords(removed))
						f.sleep(settleTime)
					}
					if actual := f.GetStats().UnreclaimedBytes; actual > 0 {
						t.Errorf("UnreclaimedBytes = %d, expected 0", actual)
					}
					f.reopen()
					f.checkContent(records[2:])
				})
			})
		}
	}
}
