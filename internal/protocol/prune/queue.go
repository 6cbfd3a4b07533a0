package prune

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// maxJobsPerPeer covers the audits of an honest peer, and several checks of copies.
	maxJobsPerPeer = 2*maxAuditCount + 2*maxChallengeBytes/seekBytes
	// One peer gets 1/peerShareDivisor of any limit on the delay, so that it cannot keep the others out of the queue.
	peerShareDivisor = 3
	// seekBytes is what a hard disk reads in the time of one seek. Each job is charged that much more.
	seekBytes = 1 << 20
	// Above parallelBytesPerSecond, which no hard disk reaches, hashing limits a job and a second one runs beside it.
	parallelBytesPerSecond = 400e6

	// A speedMeter forgets by a factor of e in speedMemory, and then tends to assumedBytesPerSecond, which weighs as much as assumedBusyTime.
	speedMemory           = 4 * time.Second
	assumedBytesPerSecond = 100e6
	assumedBusyTime       = 50 * time.Millisecond
)

// speedMeter estimates the bytes that the jobs read per second in which one is running, whatever else the disk does meanwhile.
type speedMeter struct {
	byteCount, busySeconds float64
	updatedAt              sched.Instant
}

// addSample accounts for the time since the previous sample.
func (m *speedMeter) addSample(now sched.Instant, byteCount int, wasBusy bool) {
	elapsed := now.Sub(m.updatedAt).Seconds()
	decay := math.Exp(-elapsed / speedMemory.Seconds())
	m.byteCount, m.busySeconds, m.updatedAt = m.byteCount*decay+float64(byteCount), m.busySeconds*decay, now
	if wasBusy {
		m.busySeconds += elapsed
	}
}

func (m *speedMeter) getBytesPerSecond() uint64 {
	return 1 + uint64((m.byteCount+assumedBytesPerSecond*assumedBusyTime.Seconds())/(m.busySeconds+assumedBusyTime.Seconds()))
}

// readRequest describes the reads for one challenge.
type readRequest struct {
	peer  placement.Position
	nonce proof.Nonce
	// firstKey tells the challenges of one check of copies apart, which share a nonce.
	firstKey  record.Key
	byteCount int
	// isProof is false for the digests that a pruner computes for itself.
	isProof bool
}

// readJob is a request in the queue. The queue's mutex protects the fields after signal.
type readJob struct {
	readRequest
	queuedAt, deadline sched.Instant
	// signal is notified when the job starts or is canceled.
	signal sched.Signal

	remainingBytes        int
	isRunning, isCanceled bool
}

func (j *readJob) matches(request readRequest) bool {
	return j.peer == request.peer && j.nonce == request.nonce && j.firstKey == request.firstKey
}

// readLane is the jobs of one size class, in the order of their arrival.
type readLane struct{ jobs []*readJob }

// readQueue reads for one challenge after another, because a hard disk that alternates between them spends its time seeking.
// Challenges of at most one turn of the governor have their own lane, so that they never wait for a large one.
type readQueue struct {
	runtime  sched.Runtime
	governor *qos.Governor
	// timeout is the age at which a job's result is useless.
	timeout time.Duration

	mutex        sync.Mutex // protects the fields below
	small, large readLane
	meter        speedMeter
	heldQueries  []heldQuery
}

func (q *readQueue) getLane(request readRequest) *readLane {
	if request.byteCount <= qos.TurnBytes {
		return &q.small
	}
	return &q.large
}

func (l *readLane) listJobsOf(peer placement.Position) []*readJob {
	return selectItems(l.jobs, func(index int) bool { return l.jobs[index].peer == peer })
}

// estimateAdmissionDelay returns the delay that counts for a new job. The caller holds the mutex.
func (q *readQueue) estimateAdmissionDelay(request readRequest) time.Duration {
	lane := q.getLane(request)
	return max(q.estimateDelay(lane.jobs), peerShareDivisor*q.estimateDelay(lane.listJobsOf(request.peer)))
}

// estimateDelay returns the time until the jobs ahead have finished. It grows while no job progresses. The caller holds the mutex.
func (q *readQueue) estimateDelay(ahead []*readJob) time.Duration {
	now := q.runtime.Now()
	if len(q.small.jobs)+len(q.large.jobs) == 0 {
		q.meter.addSample(now, 0, false)
	}
	byteCount := 0
	for _, job := range ahead {
		byteCount += job.remainingBytes + seekBytes
	}
	return computeReadTime(byteCount, q.meter.getBytesPerSecond()) + now.Sub(q.meter.updatedAt)
}

// getStatus returns the estimates for request, whether or not it is in the queue.
func (q *readQueue) getStatus(request readRequest) wire.ProverStatus {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, lane := range []*readLane{&q.small, &q.large} {
		if index := slices.IndexFunc(lane.jobs, func(job *readJob) bool { return job.matches(request) }); index >= 0 {
			delay, remainingBytes := q.estimateDelay(lane.jobs[:index]), uint32(lane.jobs[index].remainingBytes)
			return wire.ProverStatus{
				HasChallenge: true, Delay: delay, RemainingBytes: remainingBytes, BytesPerSecond: q.meter.getBytesPerSecond(), Backlog: q.estimateDelay(lane.jobs),
			}
		}
	}
	return wire.ProverStatus{Delay: q.estimateAdmissionDelay(request), RemainingBytes: uint32(request.byteCount), BytesPerSecond: q.meter.getBytesPerSecond()}
}

// enqueue returns a job, which the caller must run, or nil if its peer has too many or it would wait for over maxDelay.
func (q *readQueue) enqueue(request readRequest, maxDelay time.Duration) *readJob {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lane := q.getLane(request)
	if q.estimateAdmissionDelay(request) > maxDelay || request.isProof && len(lane.listJobsOf(request.peer)) >= maxJobsPerPeer {
		return nil
	}
	job := &readJob{readRequest: request, queuedAt: q.runtime.Now(), deadline: q.runtime.Now().Add(q.timeout), signal: q.runtime.NewSignal(), remainingBytes: request.byteCount}
	lane.jobs = append(lane.jobs, job)
	q.notifyHeldQueries()
	q.startJobs(lane)
	return job
}

// enqueueLocal is enqueue for the node's own audits, which it never refuses.
func (q *readQueue) enqueueLocal(request readRequest) *readJob {
	return q.enqueue(request, sched.Forever)
}

// startJobs starts the jobs at the head of lane. The caller holds the mutex.
func (q *readQueue) startJobs(lane *readLane) {
	readerCount := 1
	if q.meter.getBytesPerSecond() > parallelBytesPerSecond {
		readerCount = 2
	}
	for _, job := range lane.jobs[:min(readerCount, len(lane.jobs))] {
		if !job.isRunning {
			job.isRunning = true
			job.signal.Notify()
		}
	}
}

// cancel stops the jobs of request, at their next progress if they are running.
func (q *readQueue) cancel(request readRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, job := range slices.Concat(q.small.jobs, q.large.jobs) {
		if job.matches(request) {
			job.isCanceled = true
			job.signal.Notify()
		}
	}
}

// run calls read in the turn of job. read reports its progress, and stops once that returns false.
// run returns false if the job was canceled or ran out of time.
func (q *readQueue) run(job *readJob, read func(addProgress func(byteCount int) bool)) (isFinished bool) {
	hasRead := false
	if job.signal.Wait(job.deadline.Sub(q.runtime.Now())) && q.addProgress(job, 0) {
		q.governor.RunInTurnsWithYieldLimit(qos.ClassAudit, job.byteCount, q.computeYieldLimit(job), func(chargeBytes func(int)) {
			hasRead, isFinished = true, true
			read(func(byteCount int) bool {
				if isFinished = q.addProgress(job, byteCount); isFinished {
					chargeBytes(byteCount)
				}
				return isFinished
			})
		})
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if hasRead {
		q.meter.addSample(q.runtime.Now(), seekBytes, true)
	}
	lane := q.getLane(job.readRequest)
	q.notifyHeldQueries()
	lane.jobs = slices.DeleteFunc(lane.jobs, func(other *readJob) bool { return other == job })
	q.startJobs(lane)
	return isFinished
}

// computeYieldLimit returns for how long job may still wait for a scarce processor. Large batches shrink with the members' speed.
// Small ones keep arriving at the pruners' least window, so lasting waits would let all of them expire. They yield only up to the age
// at which a pruner stops widening that window.
func (q *readQueue) computeYieldLimit(job *readJob) time.Duration {
	if q.getLane(job.readRequest) == &q.large {
		return sched.Forever
	}
	return job.queuedAt.Add(q.timeout / 8).Sub(q.runtime.Now())
}

// addProgress reports whether job should go on.
func (q *readQueue) addProgress(job *readJob, byteCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.runtime.Now()
	if byteCount > 0 {
		q.meter.addSample(now, byteCount, true)
	}
	job.remainingBytes = max(job.remainingBytes-byteCount, 0)
	return !job.isCanceled && now < job.deadline
}
