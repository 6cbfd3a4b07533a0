package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// The requests wait for a read permit, and expire meanwhile.
func TestExpiredRequestIsNotReadFromDisk(t *testing.T) {
	t.Parallel()
	const permitCount, backgroundReadCount, requestTimeout = 16, 4, time.Second
	runGuardTest(t, "digests", groupSize, func(f *guardFixture) {
		sender, slow := f.members[0], f.members[1]
		request := wire.Encode(wire.MethodDigestParts, &wire.DigestParts{Key: f.saved.Key, Size: guardRecordSize, PartSize: guardRecordSize})
		countReads := func(expiringCount int) (readCount int) {
			blockedUntil := f.scheduler.Now() + diskhealth.ReadQueueTimeout/2
			slow.disk.trigger = func(operation memfs.Operation, name string) {
				if operation == memfs.OperationRead && strings.HasPrefix(name, "store/") {
					readCount++
					f.sleep(max(blockedUntil-f.scheduler.Now(), 0))
				}
			}
			for range permitCount {
				f.startRequest(sender, slow, request)
			}
			f.sleep(time.Millisecond)
			results := sched.NewQueue[error](f.operator)
			for range expiringCount {
				sender.run.transport.Call(slow.getPeer(), transport.ClassControl, request, requestTimeout, func(_ transport.Message, err error) { results.Push(err) })
			}
			for range expiringCount {
				err, _ := results.Pop(sched.Forever)
				f.require(errors.Is(err, transport.ErrTimeout) && f.scheduler.Now() < blockedUntil, "a request returned %v, expected a timeout behind the blocked reads", err)
			}
			f.sleep(diskhealth.ReadQueueTimeout)
			return readCount
		}
		const maxReadCount = permitCount + backgroundReadCount
		readCount := countReads(0)
		f.require(readCount >= permitCount && readCount <= maxReadCount, "%d requests caused %d reads, expected at most %d", permitCount, readCount, maxReadCount)
		readCount = countReads(permitCount)
		f.require(readCount <= maxReadCount, "%d current and %d expired requests caused %d reads, expected at most %d", permitCount, permitCount, readCount, maxReadCount)
	})
}
