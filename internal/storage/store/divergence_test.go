package store

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
)

func TestBackupFromBeforeARollbackIsALoss(t *testing.T) {
	for _, rollback := range []string{"truncated log", "older store", "older data directory"} {
		runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
			records := makeEqualRecords(1, 20, 1000)
			f.putEach(records[:1])
			f.check(f.FlushCatalog())
			firstBackup, firstGeneration := f.fs.CloneDurable(), f.GetGeneration()
			for index := 1; index < len(records); index++ {
				f.putEach(records[index : index+1])
				f.check(f.FlushCatalog())
			}
			secondBackup := f.fs.CloneDurable()
			f.options.MinGeneration = f.GetGeneration()
			f.kill()
			switch rollback {
			case "truncated log":
				f.modifyFile(catalog.TombstoneLogName, func(file vfs.File) error { return file.Truncate(4 * catalog.TombstoneSize) })
			case "older store":
				f.fs = firstBackup
			default:
				f.fs, f.options.MinGeneration = firstBackup, firstGeneration
			}
			f.check(f.open())
			f.checkLoss(rollback, rollback != "older data directory")
			f.AcknowledgeLosses()
			f.sleep(settleTime)
			f.putEach(makeEqualRecords(2, 1, 1000))
			f.check(f.FlushCatalog())
			f.options.MinGeneration = f.GetGeneration()
			f.restart()
			f.checkLoss("current store after: "+rollback, false)
			f.kill()
			f.fs = secondBackup
			f.check(f.open())
			f.checkLoss("backup from before: "+rollback, true)
		})
	}
}

func TestMinGenerationSurvivesRestartsAndRewrites(t *testing.T) {
	runWithStore(t, Options{}, testCapacityBytes, func(f *fixture) {
		records := makeEqualRecords(1, 40, 1000)
		for index := range records {
			f.putEach(records[index : index+1])
			f.check(f.FlushCatalog())
			if index == 0 {
				f.options.MinGeneration = f.GetGeneration()
			}
			previous := f.GetGeneration()
			f.forceCheckpoint()
			f.restart()
			f.checkLoss("restart after a rewrite", false)
			if current := f.GetGeneration(); current <= previous {
				t.Errorf("generation is %#x after the restart, expected more than %#x", current, previous)
			}
		}
	})
}
