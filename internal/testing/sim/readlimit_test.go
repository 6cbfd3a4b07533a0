package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// In a real process, each disk call in progress holds a thread.
func TestRequestsBehindBlockedReadsAreBoundedAndAnsweredBusy(t *testing.T) {
	t.Parallel()
	const requestCount, backgroundCallCount = 400, 4
	for name, testCase := range map[string]struct {
		maxCallCount int
		buildRequest func(*guardFixture) transport.Message
	}{
		"duplicate": {64, func(f *guardFixture) transport.Message {
			request := wire.Encode(wire.MethodWrite, &wire.Write{Key: f.saved.Key, Group: f.computeGroupID()})
			request.Body = f.saved.Data
			return request
		}},
		"record": {256, func(f *guardFixture) transport.Message {
			return wire.Encode(wire.MethodRead, &wire.Read{Key: f.saved.Key, Group: f.computeGroupID()})
		}},
		"absent": {64, func(f *guardFixture) transport.Message {
			return wire.Encode(wire.MethodRead, &wire.Read{Key: record.ComputeKey(nil), Group: f.computeGroupID()})
		}},
		"part": {32, func(f *guardFixture) transport.Message {
			return wire.Encode(wire.MethodReadPart, &wire.ReadPart{Key: f.saved.Key, Size: guardRecordSize, Length: guardRecordSize})
		}},
		"digests": {16, func(f *guardFixture) transport.Message {
			return wire.Encode(wire.MethodDigestParts, &wire.DigestParts{Key: f.saved.Key, Size: guardRecordSize, PartSize: guardRecordSize})
		}},
		"log": {32, func(*guardFixture) transport.Message { return wire.Encode(wire.MethodListLog, &wire.ListLog{}) }},
	} {
		runGuardTest(t, name, groupSize, func(f *guardFixture) {
			sender, slow := f.members[0], f.members[1]
			idleStatus := wire.Status(f.callHandler(sender, slow, testCase.buildRequest(f)).Kind)
			f.require(idleStatus == wire.StatusOK || idleStatus == wire.StatusAbsent, "an idle disk gives status %q", idleStatus)
			blockedCount, blockedUntil := 0, f.scheduler.Now()+diskhealth.ReadQueueTimeout+time.Second
			slow.disk.trigger = func(operation memfs.Operation, _ string) {
				isRead := operation == memfs.OperationRead || operation == memfs.OperationStat || operation == memfs.OperationList
				if isRead && f.scheduler.Now() < blockedUntil {
					blockedCount++
					f.sleep(blockedUntil - f.scheduler.Now())
				}
			}
			var awaitReplies []func() transport.Message
			for range requestCount {
				awaitReplies = append(awaitReplies, f.startRequest(sender, slow, testCase.buildRequest(f)))
			}
			statusCounts := map[wire.Status]int{}
			for _, awaitReply := range awaitReplies {
				statusCounts[wire.Status(awaitReply().Kind)]++
			}
			maxCount := testCase.maxCallCount + backgroundCallCount
			f.require(blockedCount <= maxCount, "%d calls were blocked at once, expected at most %d", blockedCount, maxCount)
			expectedCount := requestCount - testCase.maxCallCount
			f.require(statusCounts[wire.StatusBusy] == expectedCount, "the statuses are %v, expected %d times busy", statusCounts, expectedCount)
		})
	}
}
