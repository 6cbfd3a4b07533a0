package results

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	bucketsPerDoubling = 16
	failureBucket      = 999
)

// Histogram counts latencies in buckets that are 4.4% wide. A failure has an infinite latency.
type Histogram map[int]int64

// AddRequest counts one request.
func (h Histogram) AddRequest(latency time.Duration, hasFailed bool) {
	if hasFailed {
		h[failureBucket]++
	} else {
		h[int(math.Ceil(bucketsPerDoubling*math.Log2(max(latency.Seconds()*1000, 1))))]++
	}
}

// Merge adds the requests of other.
func (h Histogram) Merge(other Histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// CountRequests includes the failures.
func (h Histogram) CountRequests() (total int64) {
	for _, count := range h {
		total += count
	}
	return total
}

// CountFailures returns the number of failed requests.
func (h Histogram) CountFailures() int64 { return h[failureBucket] }

// ComputeLatency returns the upper end of the bucket of quantile, in milliseconds, or 0 without requests.
func (h Histogram) ComputeLatency(quantile float64) float64 {
	rank := int64(math.Ceil(quantile * float64(h.CountRequests())))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if rank -= h[bucket]; rank <= 0 && bucket == failureBucket {
			return math.Inf(1)
		} else if rank <= 0 {
			return math.Exp2(float64(bucket) / bucketsPerDoubling)
		}
	}
	return 0
}

// WithoutFailures returns a copy of h with only the successes.
func (h Histogram) WithoutFailures() Histogram {
	successes := maps.Clone(h)
	delete(successes, failureBucket)
	return successes
}
