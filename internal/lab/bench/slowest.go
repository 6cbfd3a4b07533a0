package bench

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// faultWindow is about the time for which the failure of a machine delays requests. The p99 of a whole run hides it.
const faultWindow = 5 * time.Second

// addSlowestRequests reports the slowest and the failed requests of a loop, and the seconds from its start at which they were due.
func (r *Report) addSlowestRequests(prefix string, measurement *load.Measurement) {
	successes, failures := measurement.SplitByOutcome()
	if successes.GetRequestCount() > 0 {
		r.Add(prefix+"_success_p999_ms", successes.ComputeLatency(0.999))
		r.Add(prefix+"_success_worst_window_p99_ms", successes.ComputeWorstLatency(0.99, faultWindow))
		r.AddHeadline(prefix+"_success_max_ms", successes.ComputeLatency(1))
		r.Add(prefix+"_success_max_at_seconds", successes.FindSlowestTime()/1000)
	}
	if failures.GetRequestCount() > 0 {
		r.Add(prefix+"_first_error_at_seconds", failures.ComputeScheduledTime(0)/1000)
		r.Add(prefix+"_last_error_at_seconds", failures.ComputeScheduledTime(1)/1000)
	}
}
