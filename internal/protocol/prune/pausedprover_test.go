package prune

import (
	"testing"
	"time"
)

// The capacity model relies on this: no audit commits much work to a slow disk while a faster member is paused.
func TestResumedMemberReplacesASlowDisk(t *testing.T) {
	const recordCount, pauseDuration = 400, time.Minute
	n := startTestNetwork(t, 1, 8, 1)
	n.addCellSurplus(recordCount)
	paused, slow := n.nodes[0], n.nodes[1]
	slow.disk.bytesPerSecond /= 50
	paused.process.Pause()
	n.startPruning()
	n.scheduler.RunFor(pauseDuration)
	if count := n.countSurplus(); count == recordCount || count < recordCount/2 {
		t.Fatalf("%d of %d records remain after the pause, expected the slow disk to have proved a few", count, recordCount)
	}
	paused.process.Resume()
	elapsed := n.waitForSurplus(0, 2*computeReadTime(recordCount*modeledRecordSize, diskBytesPerSecond))
	t.Logf("%v after the pause; the slow disk has read %d records", elapsed, slow.disk.readCount)
}
