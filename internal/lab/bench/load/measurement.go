package load

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Measurement holds the outcome of every request of one loop. Read it only after the loop has returned.
type Measurement struct {
	// Elapsed runs from the start of the loop to the end of its last request.
	Elapsed    time.Duration
	ErrorCount int
	// FirstError is the first error of one of the loop's workers.
	FirstError error

	mutex   sync.Mutex
	samples []sample
}

// sample describes one request in milliseconds. A failed request has infinite latency.
type sample struct {
	scheduledAt float32 // from the start of the loop
	startDelay  float32 // from the scheduled to the actual start
	latency     float32 // from the scheduled start
	size        int32   // of the record in bytes, if the loop knows it
}

func toMilliseconds(duration time.Duration) float32 { return float32(duration.Seconds() * 1000) }

func (m *Measurement) addSample(scheduledAt, startDelay, latency time.Duration, size int, err error) {
	added := sample{toMilliseconds(scheduledAt), toMilliseconds(startDelay), toMilliseconds(latency), int32(size)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err != nil {
		added.latency = float32(math.Inf(1))
		if m.ErrorCount++; m.FirstError == nil {
			m.FirstError = err
		}
	}
	m.samples = append(m.samples, added)
}

// Combine returns the requests of m and other, which ran at the same time.
func (m *Measurement) Combine(other *Measurement) *Measurement {
	combined := &Measurement{Elapsed: max(m.Elapsed, other.Elapsed)}
	combined.merge(m)
	combined.merge(other)
	return combined
}

// merge adds the samples of part. Each worker of a loop has its own part, so that requests share no mutex.
func (m *Measurement) merge(part *Measurement) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples, m.ErrorCount, m.FirstError = append(m.samples, part.samples...), m.ErrorCount+part.ErrorCount, cmp.Or(m.FirstError, part.FirstError)
}

// SkipStart returns the measurement without the requests that were scheduled in the first duration.
func (m *Measurement) SkipStart(duration time.Duration) *Measurement {
	part := m.selectSamples(func(request sample) bool { return request.scheduledAt >= toMilliseconds(duration) })
	part.Elapsed -= duration
	for index := range part.samples {
		part.samples[index].scheduledAt -= toMilliseconds(duration)
	}
	return part
}

// SplitBySize returns the requests for records of at most size bytes, and the others.
func (m *Measurement) SplitBySize(size int32) (small, large *Measurement) {
	return m.selectSamples(func(request sample) bool { return request.size <= size }), m.selectSamples(func(request sample) bool { return request.size > size })
}

// SplitByOutcome returns the requests that have succeeded, and the others.
func (m *Measurement) SplitByOutcome() (successes, failures *Measurement) {
	return m.selectSamples(func(request sample) bool { return !request.hasFailed() }), m.selectSamples(sample.hasFailed)
}

func (s sample) hasFailed() bool { return math.IsInf(float64(s.latency), 1) }

func (m *Measurement) selectSamples(isSelected func(sample) bool) *Measurement {
	part := &Measurement{Elapsed: m.Elapsed, FirstError: m.FirstError}
	for _, request := range m.samples {
		if !isSelected(request) {
			continue
		}
		if part.samples = append(part.samples, request); request.hasFailed() {
			part.ErrorCount++
		}
	}
	return part
}

// GetRequestCount returns the number of requests, failed ones included.
func (m *Measurement) GetRequestCount() int { return len(m.samples) }

// ComputeRate returns the successful requests per second.
func (m *Measurement) ComputeRate() float64 {
	return float64(len(m.samples)-m.ErrorCount) / m.Elapsed.Seconds()
}

// ComputeLatency returns the given quantile of the latencies in milliseconds.
func (m *Measurement) ComputeLatency(quantile float64) float64 {
	return computeQuantile(m.samples, quantile, getLatency)
}

// ComputeStartDelay returns the given quantile of the load generator's own lateness in milliseconds, which latencies include.
func (m *Measurement) ComputeStartDelay(quantile float64) float64 {
	return computeQuantile(m.samples, quantile, func(request sample) float32 { return request.startDelay })
}

// ComputeScheduledTime returns the given quantile of the times at which the requests were due, in milliseconds from the start of the loop.
func (m *Measurement) ComputeScheduledTime(quantile float64) float64 {
	return computeQuantile(m.samples, quantile, func(request sample) float32 { return request.scheduledAt })
}

// FindSlowestTime returns the time at which the slowest request was due, in milliseconds from the start of the loop. There must be a request.
func (m *Measurement) FindSlowestTime() float64 {
	return float64(slices.MaxFunc(m.samples, func(a, b sample) int { return cmp.Compare(a.latency, b.latency) }).scheduledAt)
}

// ComputeWorstLatency splits the schedule into equal intervals, each at least window long unless the
// whole schedule is shorter, and returns the highest value that the quantile has in any of them, or NaN for no samples.
func (m *Measurement) ComputeWorstLatency(quantile float64, window time.Duration) (worst float64) {
	if len(m.samples) == 0 {
		return math.NaN()
	}
	end := m.ComputeScheduledTime(1) + 1
	intervals := make([][]sample, max(1, int(end/float64(toMilliseconds(window)))))
	for _, request := range m.samples {
		index := int(float64(request.scheduledAt) / end * float64(len(intervals)))
		intervals[index] = append(intervals[index], request)
	}
	for _, interval := range intervals {
		worst = max(worst, computeQuantile(interval, quantile, getLatency))
	}
	return worst
}

func getLatency(request sample) float32 { return request.latency }

// computeQuantile uses the nearest-rank method, and returns 0 for no samples.
func computeQuantile(samples []sample, quantile float64, getValue func(sample) float32) float64 {
	if len(samples) == 0 {
		return 0
	}
	values := make([]float32, len(samples))
	for index, request := range samples {
		values[index] = getValue(request)
	}
	slices.Sort(values)
	return float64(values[max(1, int(math.Ceil(quantile*float64(len(values)))))-1])
}
