package store

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
)

func TestDamagedLogRecordsAreNoLoss(t *testing.T) {
	for name, getDamage := range map[string]func(logSize int64) fileDamage{
		"zeroed tombstone": func(logSize int64) fileDamage {
			return fileDamage{kind: damageZeros, start: logSize - catalog.TombstoneSize, end: logSize}
		},
		"zeroed log":       func(logSize int64) fileDamage { return fileDamage{kind: damageZeros, end: logSize} },
		"unreadable block": func(int64) fileDamage { return fileDamage{kind: damageUnreadableBlock} },
	} {
		t.Run(name, func(t *testing.T) {
			runWithStore(t, Options{ArrivalOrder: true}, testCapacityBytes, func(f *fixture) {
				records := makeEqualRecords(1, 3, 100_000)
				f.putEach(records)
				f.restart()
				f.remove(records[:1])
				f.sleep(settleTime)
				f.kill()
				damage := getDamage(f.catalog.GetLogSize())
				damage.name = catalog.TombstoneLogName
				f.applyDamage(damage)
				f.modifyFile(catalog.MirrorName, vfs.File.Sync) // The kernel writes it back within 30 s.
				for _, stage := range []string{"first start", "second start"} {
					f.restart()
					f.checkContent(records[1:])
					f.checkLoss(stage, false)
					f.sleep(settleTime)
				}
			})
		})
	}
}
