package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

func TestLeaverHandsOverARestoredSegment(t *testing.T) {
	t.Parallel()
	for testName, isMissing := range map[string]bool{"truncated": false, "missing": true} {
		t.Run(testName, func(t *testing.T) {
			runSimpleScript(t, func(s *simulation) {
				s.startNetworkAt(placement.SpreadPositions(9), time.Hour)
				f := &guardFixture{simulation: s, saved: s.saveLargeRecord()}
				f.nearest = s.listNearest(f.saved.Key, s.members)
				leaver, lost := f.nearest[0], f.createRecordInGroup()
				f.callThrough(f.getFarthest(), f.writeRecord, lost)
				f.sleep(settleDuration)
				f.restartAndSettle(leaver)
				f.stopNode(leaver, true)
				fs := leaver.disk.fs
				name, offset := findDurableData(leaver, lost.Data)
				original, err := vfs.ReadFile(fs.Clone(), name)
				f.require(err == nil, "read %s: %v", name, err)
				openFile := fs.Open
				f.destroyData(leaver, func() {
					if fs.LoseTail(name, offset); isMissing {
						fs.LoseFile(name)
						openFile = fs.Create
					}
				})
				f.restartAndSettle(leaver)
				file, err := openFile(name)
				f.require(err == nil, "open %s: %v", name, err)
				_, err = file.WriteAt(original, 0)
				f.require(errors.Join(err, file.Sync(), file.Close(), fs.SyncDirectory(storeDirectory)) == nil, "cannot restore %s", name)
				f.askToLeave([]*member{leaver})
				f.requireDeparture(leaver, 5*time.Minute, false)
				f.requireAlarm(leaver, "restart the node", true)
				f.restartMembers([]*member{leaver})
				f.requireDeparture(leaver, 30*time.Minute, true)
			})
		})
	}
}
