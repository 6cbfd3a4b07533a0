package scale

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

const (
	// An interval has at most so many failed reads, other failed requests, and violations.
	maxReadFailureCount, maxOtherFailureCount, maxViolationCount = 20, 1, 3
	// maxFailureCount bounds the failures of a whole run, so that a collapse does not make the results too large to fetch.
	maxFailureCount = 400
)

// recorder collects the current interval. It is safe for concurrent use.
type recorder struct {
	start time.Time

	mutex                        sync.Mutex // protects the fields below
	interval                     *results.Interval
	failureCount, violationCount int
}

func newRecorder(start time.Time) *recorder {
	r := &recorder{start: start}
	r.takeInterval(time.Now())
	return r
}

// getOffset returns the seconds from the start of the run until instant, to a hundredth.
func (r *recorder) getOffset(instant time.Time) float64 {
	return float64(instant.Sub(r.start).Milliseconds()/10) / 100
}

// takeInterval ends the current interval at end, and returns it.
func (r *recorder) takeInterval(end time.Time) *results.Interval {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ended := r.interval
	if r.interval = (&results.Interval{Start: r.getOffset(end), Counts: map[string]int64{}, Gauges: map[string]int64{}}); ended != nil {
		ended.End = r.interval.Start
	}
	return ended
}

func (r *recorder) addCount(name string, increase int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if increase > 0 {
		r.interval.Counts[name] += increase
	}
}

func (r *recorder) addToGauge(name string, value int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.interval.Gauges[name] += value
}

func (r *recorder) addTransition(nodeIndex int, state results.State, uncertainty time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.interval.Transitions = append(r.interval.Transitions, results.NewTransition(nodeIndex, state, r.getOffset(time.Now()), uncertainty.Seconds()))
}

// addViolation makes the run void unless err is nil.
func (r *recorder) addViolation(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		return
	}
	if r.violationCount++; len(r.interval.Violations) < maxViolationCount && r.violationCount <= maxFailureCount {
		r.interval.Violations = append(r.interval.Violations, abbreviateError(err))
	}
}

func (r *recorder) countViolations() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.violationCount
}

// addRequest counts a request that was due at scheduledAt, and has just ended. key is zero unless it is a read that has failed.
func (r *recorder) addRequest(kind results.RequestKind, scheduledAt time.Time, key record.Key, err error) {
	now := time.Now()
	window := int(scheduledAt.Sub(r.start).Seconds()) / results.WindowSeconds
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.interval.Requests, func(part *results.Requests) bool { return part.Kind == kind && part.Window == window })
	if index < 0 {
		index, r.interval.Requests = len(r.interval.Requests), append(r.interval.Requests, &results.Requests{Kind: kind, Window: window, Latencies: results.Histogram{}})
	}
	latencies := r.interval.Requests[index].Latencies
	latencies.AddRequest(now.Sub(scheduledAt), err != nil)
	if err == nil {
		return
	}
	isRead := kind == results.KindRead
	if count := latencies.CountFailures(); isRead && count <= maxReadFailureCount && r.failureCount < maxFailureCount || count <= maxOtherFailureCount && r.failureCount < maxFailureCount/20 {
		r.interval.Failures = append(r.interval.Failures, results.Failure{Kind: kind, Key: key, Start: r.getOffset(scheduledAt), End: r.getOffset(now), Error: abbreviateError(err)})
		r.failureCount++
	}
}
