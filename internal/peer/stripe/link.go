package stripe

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A rate counts as measured after minRateInterval. Half of its samples are forgotten after each maxRateInterval.
	minRateInterval = time.Second
	maxRateInterval = 8 * time.Second
	// A transfer that one estimate has accepted may overrun its timeout by this fraction, so that noise causes no late refusal.
	graceDivisor = 5
	// recheckInterval is the time between two estimates of a waiting transfer's end.
	recheckInterval = 250 * time.Millisecond
	// The link is backlogged once a transfer waits, or minBacklogCount are in progress.
	minBacklogCount = 4
	// Beyond minActiveBytes, the bytes in progress are at most maxGrowthFactor times those of a recent interval.
	maxGrowthFactor = 2
	// Below this fraction of minActiveBytes, the link does not count as saturated.
	saturationDivisor = 4
	// maxBacklogDelay is also the delay at an unknown rate.
	maxBacklogDelay = 4 * time.Second
	// Suspended transfers make room for at most maxSuspendedFactor times minActiveBytes.
	maxSuspendedFactor = 32
	// Large ones make room for at most maxSuspendedSeconds at the confirmed rate, because so many would outlast their timeouts on disks that are full.
	maxSuspendedSeconds = 3
	// For measurementLifetime after a measurement, a large transfer starts only if those in progress need less than maxOverlapSeconds.
	// It delays them by about as long, which must fit into the margin between an accepted estimate and a request's timeout.
	maxOverlapSeconds   = 3
	measurementLifetime = 30 * time.Second
	// ToleratedCongestion covers a full queue in a usual router. Above it, minActiveBytes shrinks in inverse proportion to the congestion.
	ToleratedCongestion = 150 * time.Millisecond
)

// LinkQueue admits transfers to one direction of a node's link, in order of arrival. Without it, a burst shares the link
// until every transfer times out. It measures the link's rate only while transfers wait, when the link is the limit.
type LinkQueue struct {
	runtime sched.Runtime
	// A transfer starts while fewer bytes than minActiveBytes, or than the link carries in a second, are in progress.
	minActiveBytes int
	// GetCongestion, if set before the first use, is rpc.Client.GetCongestion.
	GetCongestion func() time.Duration
	// HasLargeTransfers, if set before the first use, selects maxSuspendedSeconds and maxOverlapSeconds.
	HasLargeTransfers bool

	mutex       sync.Mutex // protects the fields below and those of each Reservation
	activeBytes int
	waiters     []*Reservation
	// suspendedBytes is the part of activeBytes that belongs to suspended transfers.
	suspendedBytes int
	// diskBoundAt is the last time at which that was the larger part.
	diskBoundAt sched.Instant
	// measuredSince is zero, or the time of the first progress since a transfer had to wait. measuredBytes is the progress since.
	measuredSince  sched.Instant
	measuredBytes  int
	bytesPerSecond float64
	// rateExpiresAt is the time until which bytesPerSecond counts as the link's rate, and not only as a lower bound.
	rateExpiresAt sched.Instant
	// recentBytes is the progress since recentSince, which gives a lower bound of the rate while no transfer waits.
	recentSince sched.Instant
	recentBytes int
	// previousBytes is the progress in the interval before that.
	previousBytes int
	// activeCount counts the admitted transfers with remaining bytes. isBacklogged lasts until there is none.
	activeCount  int
	isBacklogged bool
}

// Reservation is the bytes that an admitted transfer has yet to move. Its methods never block.
type Reservation struct {
	queue          *LinkQueue
	remainingBytes int
	copyCount      int
	admitted       sched.Signal
	isAccepted     bool
	isSuspended    bool
}

// NewLinkQueue returns a queue that always admits transfers up to minActiveBytes.
func NewLinkQueue(runtime sched.Runtime, minActiveBytes int) *LinkQueue {
	return &LinkQueue{runtime: runtime, minActiveBytes: minActiveBytes}
}

// Reserve waits for the turn of a transfer of byteCount bytes. It fails as soon as the transfer is not expected to end within timeout.
// Each byte crosses copyCount links, which may be as slow as this one, so copyCount divides minActiveBytes. The caller must call Release.
func (q *LinkQueue) Reserve(byteCount, copyCount int, timeout time.Duration) (*Reservation, error) {
	reservation := &Reservation{queue: q, remainingBytes: byteCount, copyCount: copyCount}
	q.mutex.Lock()
	if len(q.waiters) == 0 && q.hasRoomLocked(reservation) {
		q.admitLocked(reservation)
		q.measuredSince = 0
		q.mutex.Unlock()
		return reservation, nil
	}
	reservation.admitted = q.runtime.NewSignal()
	q.waiters, q.isBacklogged = append(q.waiters, reservation), true
	q.mutex.Unlock()
	for deadline := q.runtime.Now().Add(timeout); ; {
		if err := q.checkWaiter(reservation, deadline, timeout/graceDivisor); err != nil {
			return nil, err
		}
		if reservation.admitted.Wait(recheckInterval) {
			return reservation, nil
		}
	}
}

// GetActiveBytes returns the bytes that the admitted transfers have yet to move.
func (q *LinkQueue) GetActiveBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.activeBytes
}

// IsSaturated reports whether a transfer that is late is more likely queued behind others than lost: the link has carried bytes recently,
// and those in progress need more than a second at its rate.
func (q *LinkQueue) IsSaturated() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.advanceIntervalLocked(q.runtime.Now())
	recentBytes := max(q.recentBytes, q.previousBytes)
	return recentBytes > 0 && q.activeBytes > max(recentBytes, q.computeMinActiveBytes()/saturationDivisor)
}

// GetRate returns the latest estimate of the bytes that transfers move in a second, or zero.
func (q *LinkQueue) GetRate() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return int(q.bytesPerSecond)
}

// IsMeasuredBelow reports whether the link has been measured within measurementLifetime, and carries less than bytesPerSecond.
func (q *LinkQueue) IsMeasuredBelow(bytesPerSecond int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.runtime.Now() < q.rateExpiresAt && int(q.bytesPerSecond) < bytesPerSecond
}

// GetBacklogDelay returns the time that the bytes in progress need while the link is backlogged, and otherwise zero.
// Unlike a measured latency, it is known before the first reply of a burst.
func (q *LinkQueue) GetBacklogDelay() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isBacklogged {
		return 0
	}
	// Without recent progress, a repeated request would probably wait for a disk as well.
	queuedBytes := q.activeBytes
	if q.advanceIntervalLocked(q.runtime.Now()); q.recentBytes+q.previousBytes > 0 {
		queuedBytes -= q.suspendedBytes
	}
	return time.Duration(min(float64(queuedBytes)/max(q.bytesPerSecond, 1), maxBacklogDelay.Seconds()) * float64(time.Second))
}

func (q *LinkQueue) admitLocked(reservation *Reservation) {
	if q.activeBytes += reservation.remainingBytes; reservation.remainingBytes > 0 {
		q.activeCount++
	}
	q.isBacklogged = q.isBacklogged || q.activeCount >= minBacklogCount
}

func (q *LinkQueue) hasRoomLocked(next *Reservation) bool {
	// The rate falls only while transfers wait, so a rate that recent progress does not confirm admits nothing.
	q.advanceIntervalLocked(q.runtime.Now())
	confirmedBytes := min(int(q.bytesPerSecond), maxGrowthFactor*max(q.recentBytes, q.previousBytes))
	minActiveBytes := q.computeMinActiveBytes()
	maxSuspendedBytes := maxSuspendedFactor * minActiveBytes
	if q.HasLargeTransfers {
		maxSuspendedBytes = maxSuspendedSeconds * confirmedBytes
		if q.runtime.Now() < q.rateExpiresAt {
			minActiveBytes = min(minActiveBytes, int(maxOverlapSeconds*q.bytesPerSecond))
		}
	}
	return q.activeBytes-min(q.suspendedBytes, maxSuspendedBytes) < max(minActiveBytes/next.copyCount, confirmedBytes, 1)
}

// computeMinActiveBytes follows the congestion, because minActiveBytes assumes a link of the node's own.
// On one that is slower, or shared by many nodes, that many bytes outlast the timeouts of all transfers.
func (q *LinkQueue) computeMinActiveBytes() int {
	if q.GetCongestion == nil {
		return q.minActiveBytes
	}
	return int(time.Duration(q.minActiveBytes) * ToleratedCongestion / max(q.GetCongestion(), ToleratedCongestion))
}

func (q *LinkQueue) advanceIntervalLocked(now sched.Instant) {
	if age := now.Sub(q.recentSince); age > 2*minRateInterval {
		q.recentSince, q.recentBytes, q.previousBytes = now, 0, 0
	} else if age > minRateInterval {
		q.recentSince, q.recentBytes, q.previousBytes = now, 0, q.recentBytes
	}
}

// checkWaiter removes waiter from the queue and returns an error if it would end after deadline.
func (q *LinkQueue) checkWaiter(waiter *Reservation, deadline sched.Instant, gracePeriod time.Duration) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.waiters, waiter)
	if index < 0 {
		return nil
	}
	now, backlogBytes := q.runtime.Now(), q.activeBytes
	for _, earlier := range q.waiters[:index+1] {
		backlogBytes += earlier.remainingBytes
	}
	if waiter.isAccepted {
		deadline = deadline.Add(gracePeriod)
	}
	// While most bytes wait for disks, the rate is not that of the link.
	isDiskBound := q.updateDiskBoundLocked(now)
	if isDiskBound && q.HasLargeTransfers {
		deadline = deadline.Add(-maxBacklogDelay) // Those in progress need that long.
	}
	isMeasured := q.updateRateLocked(now) && !isDiskBound
	if isMeasured {
		q.rateExpiresAt = now.Add(measurementLifetime)
	} else if isDiskBound {
		q.rateExpiresAt = 0
	}
	if now < deadline && (!isMeasured || float64(backlogBytes) <= q.bytesPerSecond*deadline.Sub(now).Seconds()) {
		waiter.isAccepted = waiter.isAccepted || isMeasured
		return nil
	}
	q.waiters = slices.Delete(q.waiters, index, index+1)
	return fmt.Errorf("%d bytes wait for a link that carries %.0f bytes/s", backlogBytes, q.bytesPerSecond)
}

// updateDiskBoundLocked reports whether most bytes in progress have waited for disks within minRateInterval, which spans the gap between two rounds of requests.
func (q *LinkQueue) updateDiskBoundLocked(now sched.Instant) (isDiskBound bool) {
	if 2*q.suspendedBytes > q.activeBytes {
		q.diskBoundAt = now
	}
	return q.diskBoundAt != 0 && now.Sub(q.diskBoundAt) < minRateInterval
}

// updateRateLocked reports whether the current measurement is long enough. A shorter one gives only a lower bound.
func (q *LinkQueue) updateRateLocked(now sched.Instant) (isMeasured bool) {
	elapsed := now.Sub(q.measuredSince)
	switch {
	case q.measuredSince == 0:
		return false
	case elapsed < minRateInterval:
		q.bytesPerSecond = max(q.bytesPerSecond, float64(q.measuredBytes)/minRateInterval.Seconds())
		return false
	}
	q.bytesPerSecond = float64(q.measuredBytes) / elapsed.Seconds()
	if elapsed > maxRateInterval {
		q.measuredSince, q.measuredBytes = now.Add(-elapsed/2), q.measuredBytes/2
	}
	return true
}

// AddProgress reports that byteCount more bytes have crossed the link.
func (r *Reservation) AddProgress(byteCount int) {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	r.addProgressLocked(byteCount)
}

// Complete reports that the remaining bytes have crossed the link. It may be called repeatedly.
func (r *Reservation) Complete() {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	if r.remainingBytes > 0 {
		r.addProgressLocked(r.remainingBytes)
	}
}

func (r *Reservation) addProgressLocked(byteCount int) {
	q := r.queue
	q.advanceIntervalLocked(q.runtime.Now())
	if q.recentBytes += byteCount; q.measuredSince == 0 {
		q.bytesPerSecond = max(q.bytesPerSecond, float64(q.recentBytes)/minRateInterval.Seconds())
	}
	if q.measuredSince == 0 && len(q.waiters) > 0 {
		q.measuredSince, q.measuredBytes = q.runtime.Now(), 0
	}
	if q.measuredSince != 0 {
		q.measuredBytes += byteCount
		q.updateRateLocked(q.runtime.Now())
	}
	r.releaseLocked(min(byteCount, r.remainingBytes))
}

// SetSuspended reports whether the transfer waits for a peer's disk. Meanwhile it needs no link, so others are admitted instead.
func (r *Reservation) SetSuspended(isSuspended bool) {
	q := r.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if r.isSuspended {
		q.suspendedBytes -= r.remainingBytes
	}
	if r.isSuspended = isSuspended; isSuspended {
		q.suspendedBytes += r.remainingBytes
	}
	q.admitWaitersLocked()
}

// Release gives up the remaining bytes. It may be called repeatedly.
func (r *Reservation) Release() {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	r.releaseLocked(r.remainingBytes)
}

func (r *Reservation) releaseLocked(byteCount int) {
	q := r.queue
	if r.remainingBytes -= byteCount; byteCount > 0 && r.remainingBytes == 0 {
		q.activeCount--
		q.isBacklogged = q.isBacklogged && q.activeCount+len(q.waiters) > 0
	}
	if q.activeBytes -= byteCount; r.isSuspended {
		q.suspendedBytes -= byteCount
	}
	q.admitWaitersLocked()
}

func (q *LinkQueue) admitWaitersLocked() {
	for ; len(q.waiters) > 0 && q.hasRoomLocked(q.waiters[0]); q.waiters = q.waiters[1:] {
		q.admitLocked(q.waiters[0])
		q.waiters[0].admitted.Notify()
	}
}
