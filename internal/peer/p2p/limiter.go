package p2p

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	// limiterBurst is the unused transmission time that the limiter saves up. It absorbs late timers.
	limiterBurst = 20 * time.Millisecond
	// limiterChunkTime is the transmission time of one chunk at the upload limit.
	limiterChunkTime = 2 * time.Millisecond
	minChunkSize     = 512
	// Whatever its priority, a lane gets the upload limit divided by these.
	guaranteeDivisor      = 128
	auditGuaranteeDivisor = 16
	// The tunnel carries the heartbeats of circuits, behind their other bytes.
	tunnelGuaranteeDivisor = 3
)

// uploadLimiter is a token bucket, shared by all connections, that each lane may overdraw by one chunk more than the
// next less urgent lane. So a backlogged lane keeps the bucket empty for less urgent lanes, and never delays more urgent ones.
type uploadLimiter struct {
	bytesPerSecond int64
	chunkSize      int

	mutex sync.Mutex
	// drainedAt is when a link of the limit's rate would have transmitted everything charged so far.
	drainedAt instant
	// guaranteedAt is when each lane may next send regardless of drainedAt.
	guaranteedAt [laneCount]instant
}

func newUploadLimiter(bytesPerSecond int64) *uploadLimiter {
	chunkSize := min(max(bytesPerSecond/int64(time.Second/limiterChunkTime), minChunkSize), maxChunkSize)
	return &uploadLimiter{bytesPerSecond: bytesPerSecond, chunkSize: int(chunkSize)}
}

func (u *uploadLimiter) computeDuration(size int) time.Duration {
	return time.Duration(int64(size) * int64(time.Second) / u.bytesPerSecond)
}

// acquire charges size bytes to l and returns 0, or returns the delay after which l may try again.
func (u *uploadLimiter) acquire(now instant, l lane, size int) time.Duration {
	rank, divisor := l, time.Duration(guaranteeDivisor)
	if l == tunnelLane {
		rank, divisor = selectLane(l.getClass(), maxMediumSize), tunnelGuaranteeDivisor
	} else if l.getClass() == transport.ClassAudit {
		divisor = auditGuaranteeDivisor
	}
	overdraft := u.computeDuration(int(messageLaneCount-1-rank) * (u.chunkSize + frameHeaderSize))
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if delay := min(u.drainedAt-overdraft, u.guaranteedAt[l]) - now; delay > 0 {
		return delay
	}
	duration := u.computeDuration(size)
	u.drainedAt = max(u.drainedAt, now-limiterBurst) + duration
	u.guaranteedAt[l] = now + duration*divisor
	return 0
}
