package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

func TestCleanStopCatalogsTheLastUpload(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "holder", guardMemberCount, func(f *guardFixture) {
		holder, uploaded := f.nearest[0], f.createRecordInGroup()
		f.sleep(time.Minute) // Every earlier record is cataloged.
		f.callThrough(holder, f.writeRecord, uploaded)
		f.sleep(time.Second)
		f.callThrough(holder, func(m *member, _ *trackedRecord) {
			f.require(m.run.node.SaveState() == nil, "SaveState of %v failed", m)
		}, nil)
		f.stopNode(holder, true)
		f.destroyData(holder, func() {
			name, offset := findDurableData(holder, uploaded.Data)
			f.require(name != "", "%v has no copy of the upload", holder)
			holder.disk.fs.LoseTail(name, offset)
			holder.disk.fs.LoseFile(storeDirectory + "/ends") // It is not fsynced.
		})
		f.dropAllRequests(wire.MethodSummarize)
		f.startNode(holder)
		f.require(f.waitUntil(time.Minute, time.Millisecond, holder.isServing), "%v has not started", holder)
		f.requireAlarm(holder, "the store has lost records", true)
	})
}

// findDurableData returns the segment of m that contains data and the offset in it, or an empty name.
func findDurableData(m *member, data []byte) (name string, offset int64) {
	durable := m.disk.fs.CloneDurable()
	for _, name := range listSegments(m) {
		if content, _ := vfs.ReadFile(durable, name); bytes.Contains(content, data) {
			return name, int64(bytes.Index(content, data))
		}
	}
	return "", 0
}
