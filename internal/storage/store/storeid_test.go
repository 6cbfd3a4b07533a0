package store

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func TestBackupOfAReplacedStoreIsALoss(t *testing.T) {
	// Either store may have the greater ID.
	for _, delay := range []time.Duration{1, 2, 3, 4, 5, 6, 7, 8} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 12, 1000)
			for index := range records {
				f.putEach(records[index : index+1])
				f.check(f.FlushCatalog())
			}
			backup := f.fs.CloneDurable()
			f.kill()
			f.fs = memfs.New(1)
			f.check(f.open())
			f.sleep(delay * time.Second)
			f.restart()
			f.putEach(makeEqualRecords(2, 1, 1000))
			f.check(f.FlushCatalog())
			f.options.MinGeneration = f.GetGeneration()
			f.restart()
			f.checkLoss("new store", false)
			f.kill()
			f.fs = backup
			f.check(f.open())
			f.checkLoss("backup of the replaced store", true)
		})
	}
}

// removeGenerations leaves the log as version 2 would have written it.
func (f *fixture) removeGenerations() {
	f.modifyFile(catalog.TombstoneLogName, func(file vfs.File) error {
		const segmentRecordKind, completeRecordKind = 1, 2
		var encoded []byte
		for logged := range slices.Chunk(f.readFile(catalog.TombstoneLogName), catalog.TombstoneSize) {
			if owner := segment.Salt(binary.LittleEndian.Uint64(logged[8:])); owner.HasValidChecksum(logged, segmentRecordKind) || owner.HasValidChecksum(logged, completeRecordKind) {
				encoded = append(encoded, logged...)
			}
		}
		f.check(file.Truncate(0))
		_, err := file.WriteAt(encoded, 0)
		return err
	})
}

func TestBackupFromBeforeAnUpgradeIsALoss(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		f.putEach(makeEqualRecords(1, 2, 1000))
		f.restart() // The segment is sealed, so no later start changes the catalog.
		f.sleep(settleTime)
		f.kill()
		f.removeGenerations()
		f.check(f.fs.Rename(catalog.FormatMarkerName(catalog.FormatVersion), catalog.FormatMarkerName(catalog.GaplessVersion)))
		f.check(f.fs.SyncDirectory(disk.DirectoryName))
		backup := f.fs.CloneDurable()
		f.check(f.open())
		f.checkLoss("upgrade", false)
		f.check(f.FlushCatalog())
		f.options.MinGeneration = f.GetGeneration()
		f.restart()
		f.checkLoss("upgraded store", false)
		f.kill()
		f.fs = backup
		f.check(f.open())
		f.checkLoss("backup", true)
	})
}
