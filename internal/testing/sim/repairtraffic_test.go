package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// fetchTraffic counts the bodies of the replies to wire.MethodFetch and wire.MethodFetchPart.
type fetchTraffic struct{ sentBytes, expiredCount int }

// limitFetchReplies models peers.upload_limit for the records that sender returns, and adds them to traffic. Each connection has a FIFO queue,
// the connections share bytesPerSecond equally, and the remainder of a reply is dropped once its request has timed out. Other messages are not delayed.
func (s *simulation) limitFetchReplies(sender *member, bytesPerSecond int, traffic *fetchTraffic) {
	const chunkSize, requestTimeout = 16 << 10, 30 * time.Second
	var busyUntil time.Duration
	queueTails := map[identity.PublicKey]sched.Signal{}
	sender.double = func(handler transport.Handler, receiver identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
		deadline := s.scheduler.Now() + requestTimeout
		reply := handler(receiver, class, request)
		if method := wire.Method(request.Kind); len(reply.Body) == 0 || method != wire.MethodFetch && method != wire.MethodFetchPart {
			return reply
		}
		previous, sent := queueTails[receiver], s.operator.NewSignal()
		defer sent.Notify()
		if queueTails[receiver] = sent; previous != nil {
			previous.Wait(sched.Forever)
		}
		for offset := 0; offset < len(reply.Body) && s.scheduler.Now() < deadline; offset += chunkSize {
			size := min(chunkSize, len(reply.Body)-offset)
			busyUntil = max(busyUntil, s.scheduler.Now()) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
			s.sleep(busyUntil - s.scheduler.Now())
			traffic.sentBytes += size
		}
		if s.scheduler.Now() >= deadline {
			traffic.expiredCount++
		}
		return reply
	}
}

// repairUnderUploadLimit evicts one of 8 members on one ring, while each sends records at bytesPerSecond.
// It returns an error if the repair sends over twice the bytes that it stores.
func repairUnderUploadLimit(t *testing.T, bytesPerSecond int) (symptom error) {
	const recordCount, recordSize = 300, 40_000
	result := runScript(1, Options{}, func(s *simulation) {
		s.startRingNetwork(1, groupSize+1, time.Minute)
		f, evicted := &guardFixture{simulation: s}, s.members[0]
		f.writeRecordsInBatches(recordCount, recordSize)
		f.checkConvergence()
		var traffic fetchTraffic
		for _, m := range f.members {
			f.limitFetchReplies(m, bytesPerSecond, &traffic)
		}
		repairBytes := len(evicted.disk.keys) * recordSize
		f.stopNode(evicted, false)
		f.require(f.waitUntil(10*time.Minute, time.Second, func() bool {
			return len(f.selectMembers(func(m *member) bool { return m != evicted && len(m.disk.keys) == recordCount })) == groupSize
		}), "the repair has not ended after 10 minutes")
		f.require(traffic.sentBytes >= repairBytes, "sentBytes = %d, expected at least repairBytes = %d", traffic.sentBytes, repairBytes)
		t.Logf("at %d bytes/s, %.2f bytes per byte, and %d expired replies", bytesPerSecond, float64(traffic.sentBytes)/float64(repairBytes), traffic.expiredCount)
		if traffic.sentBytes > 2*repairBytes {
			symptom = fmt.Errorf("a repair of %d bytes sent %d, and %d replies expired in the send queues", repairBytes, traffic.sentBytes, traffic.expiredCount)
		}
	})
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return symptom
}

func TestRepairUnderAnUploadLimitRepeatsFewTransfers(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int{150_000, 1_000_000, 5_000_000} {
		if err := repairUnderUploadLimit(t, bytesPerSecond); err != nil {
			t.Errorf("at %d bytes/s: %v", bytesPerSecond, err)
		}
	}
}
