package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

const (
	// minSentFraction of the planned requests must have been sent.
	minSentFraction = 0.95
	// maxFailedFraction of the requests of a kind may fail. Uploads and 404s do with 3 of their group down.
	maxFailedFraction = 0.5
	// A member that has been stopped for evictionDelayFactor departure timeouts has been evicted.
	evictionDelayFactor = 1.7
	// outageMargin widens a failed read, for the error of the clocks and the time that a resumed member needs to answer.
	outageMargin = 1
)

var requestKinds = []results.RequestKind{results.KindRead, results.KindUpload, results.KindMissing}

// mergeLatencies returns the requests by kind and window, through the machines that were never down.
func (r *run) mergeLatencies() map[results.RequestKind]map[int]results.Histogram {
	if r.latencies != nil {
		return r.latencies
	}
	r.latencies = map[results.RequestKind]map[int]results.Histogram{}
	for _, kind := range requestKinds {
		r.latencies[kind] = map[int]results.Histogram{}
	}
	for _, source := range r.machines {
		for _, interval := range source.intervals {
			for _, part := range interval.Requests {
				if windows := r.latencies[part.Kind]; windows != nil && !source.LosesEntries {
					if windows[part.Window] == nil {
						windows[part.Window] = results.Histogram{}
					}
					windows[part.Window].Merge(part.Latencies)
				}
			}
		}
	}
	return r.latencies
}

// sumRequests returns the requests of kind in the windows that overlap from to until, the seconds of those, and their worst p99.
func (r *run) sumRequests(kind results.RequestKind, from, until float64) (total results.Histogram, seconds, worstLatency float64) {
	total = results.Histogram{}
	for window := int(from) / results.WindowSeconds; float64(window*results.WindowSeconds) < until; window++ {
		histogram := r.mergeLatencies()[kind][window]
		total.Merge(histogram)
		seconds += min(results.WindowSeconds, r.end-float64(window*results.WindowSeconds))
		worstLatency = max(worstLatency, histogram.ComputeLatency(0.99))
	}
	return total, seconds, worstLatency
}

func (r *reporter) printRequests(current *run, from, until float64) {
	for _, kind := range requestKinds {
		total, seconds, worstLatency := current.sumRequests(kind, from, until)
		if total.CountRequests() == 0 {
			continue
		}
		successes := total.WithoutFailures()
		r.printRow(fmt.Sprintf("Each %s that succeeded: per second; p50; p99, ms", kind),
			formatNumbers(float64(successes.CountRequests())/seconds, successes.ComputeLatency(0.5), successes.ComputeLatency(0.99))+
				fmt.Sprintf(", and %d of %d failed", total.CountFailures(), total.CountRequests()))
		if kind == results.KindRead {
			r.printRow("**Worst read p99 of 10 s**, ms", formatNumbers(worstLatency))
		}
	}
}

// reportRequests prints and judges the requests of the whole run.
func (r *reporter) reportRequests(current *run) {
	r.printRequests(current, 0, current.end)
	steadyCount := len(r.Roster.Hosts)
	for _, source := range current.machines {
		if source.LosesEntries {
			steadyCount--
		}
	}
	r.printRow("Machines that were never down, to which all figures of requests refer", fmt.Sprint(steadyCount))
	if steadyCount == 0 {
		r.addViolation("every machine has lost an entry node, so no request was judged; use a number of hosts that is a multiple of the number of domains")
	}
	r.printRow("Requests that this driver has sent over 100 ms late", formatNumbers(current.sumUsage(0, math.Inf(1)).counts[results.LateRequestCount]))
	plan := &current.Plan
	plannedCounts := map[results.RequestKind]float64{
		results.KindRead: plan.ReadRate * current.end, results.KindUpload: plan.UploadRate * current.end, results.KindMissing: plan.MissingRate * current.end,
	}
	for _, event := range plan.Events {
		plannedCounts[results.KindUpload] += event.Rate * max(min(event.Duration.Seconds(), current.end-event.At.Seconds()), 0)
	}
	for _, kind := range requestKinds {
		total, _, worstLatency := current.sumRequests(kind, 0, current.lastEnd)
		if float64(total.CountFailures()) > maxFailedFraction*float64(total.CountRequests()) {
			r.addViolation("%d of %d requests of the kind %s have failed", total.CountFailures(), total.CountRequests(), kind)
		}
		// Each machine may be one request behind.
		if planned := (plannedCounts[kind]/float64(len(r.Roster.Hosts)) - 1) * float64(steadyCount); float64(total.CountRequests()) < minSentFraction*planned {
			r.addViolation("only %d of %.0f planned requests of the kind %s were sent", total.CountRequests(), planned, kind)
		}
		if bound := r.limits.MaxReadLatency.Seconds() * 1000; kind == results.KindRead && worstLatency > bound {
			r.addViolation("the worst read p99 of 10 s is %.0f ms, expected at most %.0f", worstLatency, bound)
		}
	}
	r.reportFailures(current)
}

// reportFailures prints one failure of each kind, and requires 3 absent members for each failed read.
func (r *reporter) reportFailures(current *run) {
	var failures []results.Failure
	for _, host := range r.Roster.Hosts {
		if source := current.machines[host]; source != nil && !source.LosesEntries {
			for _, interval := range source.intervals {
				failures = append(failures, interval.Failures...)
			}
		}
	}
	reads, _, _ := current.sumRequests(results.KindRead, 0, math.Ceil(current.lastEnd)+results.WindowSeconds)
	unexplainedCount, example := reads.CountFailures(), "none is listed"
	for _, failure := range failures {
		if failure.Kind != results.KindRead {
			continue
		} else if r.countAbsentHolders(current, &failure) > quorum.MaxMissing {
			unexplainedCount--
		} else {
			example = fmt.Sprintf("at %.0f s: %s", failure.Start, failure.Error)
		}
	}
	if r.printRow("Failed reads with at most 2 of the group down", fmt.Sprint(unexplainedCount)); unexplainedCount > 0 {
		r.addViolation("%d reads have failed with at most 2 of their group down; %s", unexplainedCount, example)
	}
	for _, kind := range requestKinds {
		if index := slices.IndexFunc(failures, func(failure results.Failure) bool { return failure.Kind == kind }); index >= 0 {
			r.printLine("\nA failed %s at %.0f s: %s", kind, failures[index].Start, failures[index].Error)
		}
	}
}

// countAbsentHolders returns how many members of the key's group were stopped, paused or starting at some time during failure.
// An eviction replaces a stopped member, so the group extends to the 7th member that was not stopped, and omits those that must have been evicted.
func (r *reporter) countAbsentHolders(current *run, failure *results.Failure) (absentCount int) {
	if r.ring == nil {
		holders := make([]placement.Holder, len(r.Nodes))
		r.nodeIndexes = map[placement.Position]int{}
		for index, node := range r.Nodes {
			holders[index], r.nodeIndexes[node.Position] = placement.Holder{Position: node.Position, Prefixes: node.RingPositions.GetPrefixes()}, index
		}
		r.ring = placement.NewRings(holders[0].Prefixes.GetRingCount(), holders)
	}
	from, until, presentCount := failure.Start-outageMargin, failure.End+outageMargin, 0
	for position := range r.ring.WalkNearest(failure.Key) {
		transitions := current.histories[r.nodeIndexes[position]]
		stoppedAt := from - evictionDelayFactor*r.Roster.GetDepartureTimeout().Seconds()
		if isSpare := r.nodeIndexes[position] >= r.Roster.FounderCount; (isSpare || stoppedAt >= 0) && transitions.isDownThroughout(stoppedAt, until) {
			continue
		}
		if transitions.sumTime(results.StateDown|results.StatePaused, from, until)+transitions.sumTimeWithin(results.StateJoining, results.StateSilent, from, until) > 0 {
			absentCount++
		}
		if !transitions.wasDown(from, until) {
			presentCount++
		}
		if presentCount == quorum.GroupSize {
			break
		}
	}
	return absentCount
}
