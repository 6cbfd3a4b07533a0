package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

const (
	peakSeconds        = 20
	printedMethodCount = 6
)

// usage is a sum of intervals, each weighted by its part in a time span.
type usage struct {
	// seconds is summed over the machines.
	seconds float64
	counts  map[string]float64
	// gauges are multiplied by seconds.
	gauges map[string]float64
	// sampledSeconds is the part of seconds in which a node's size was sampled.
	sampledSeconds float64
}

func newUsage() usage { return usage{counts: map[string]float64{}, gauges: map[string]float64{}} }

func (u *usage) addIntervals(intervals []*results.Interval, from, until float64) {
	for _, interval := range intervals {
		seconds, weight := min(interval.End, until)-max(interval.Start, from), 1.0
		if seconds < 0 {
			continue
		} else if interval.End > interval.Start {
			weight = seconds / (interval.End - interval.Start)
		}
		if u.seconds += seconds; interval.Gauges[results.SocketCount] > 0 {
			u.sampledSeconds += seconds
		}
		for name, count := range interval.Counts {
			u.counts[name] += weight * float64(count)
		}
		for name, value := range interval.Gauges {
			u.gauges[name] += seconds * float64(value)
		}
	}
}

func (m *machine) sumUsage(from, until float64) usage {
	total := newUsage()
	total.addIntervals(m.intervals, from, until)
	return total
}

func (r *run) sumUsage(from, until float64) usage {
	total := newUsage()
	for _, source := range r.machines {
		total.addIntervals(source.intervals, from, until)
	}
	return total
}

// getProcessorPercent returns the share of all cores' time that the counter with name has.
func (u *usage) getProcessorPercent(name string) float64 {
	return 100 * u.counts[name] / (u.counts[results.BusyMilliseconds] + u.counts[results.StolenMilliseconds] + u.counts[results.IdleMilliseconds])
}

// getDiskPercent returns the use of the scarcer of the disk's limits or, if those are unknown, the time for which the device was busy.
func (u *usage) getDiskPercent(limits Limits) float64 {
	if limits.DiskBytesPerSecond == 0 && limits.DiskOperationsPerSecond == 0 {
		return u.counts[results.DiskBusyMilliseconds] / 10 / u.seconds
	}
	return 100 / u.seconds * max(1000*u.counts[results.DiskKilobytes]/cmp.Or(limits.DiskBytesPerSecond, math.Inf(1)),
		u.counts[results.DiskOperationCount]/cmp.Or(limits.DiskOperationsPerSecond, math.Inf(1)))
}

// getLinkPercent returns the use of the busier direction, or NaN without a limit.
func (u *usage) getLinkPercent(limits Limits) float64 {
	return 100 * 1000 * max(u.counts[results.SentKilobytes], u.counts[results.ReceivedKilobytes]) / u.seconds / cmp.Or(limits.LinkBytesPerSecond, math.NaN())
}

func (u *usage) listShares(limits Limits) []float64 {
	return []float64{u.getProcessorPercent(results.BusyMilliseconds), u.getProcessorPercent(results.StolenMilliseconds), u.getDiskPercent(limits), u.getLinkPercent(limits)}
}

// printUsage prints the rows about the machines' resources between from and until.
func (r *reporter) printUsage(current *run, from, until float64) {
	total := current.sumUsage(from, until)
	peaks, busiest := total.listShares(r.limits), total.listShares(r.limits)
	raiseShares := func(shares []float64, part usage) {
		for index, share := range part.listShares(r.limits) {
			if share > shares[index] {
				shares[index] = share
			}
		}
	}
	for start := from; start+peakSeconds <= until; start += peakSeconds / 4 {
		raiseShares(peaks, current.sumUsage(start, start+peakSeconds))
	}
	for _, source := range current.machines {
		raiseShares(busiest, source.sumUsage(from, until))
	}
	r.printRow(fmt.Sprintf("From %.0f to %.0f s: computing; withheld; disks; links, %%", from, until), formatNumbers(total.listShares(r.limits)...))
	r.printRow("In the busiest 20 s of each, %", formatNumbers(peaks...))
	r.printRow("On the busiest machine for each, %", formatNumbers(busiest...))
	r.printRow("Processor time of the nodes; of this driver; idle, %", formatNumbers(total.getProcessorPercent(results.NodeMilliseconds),
		total.getProcessorPercent(results.DriverMilliseconds), total.getProcessorPercent(results.IdleMilliseconds)))
	r.printRow("A machine's disk, MB/s; operations/s; link, Mbit/s out", formatNumbers(total.counts[results.DiskKilobytes]/1000/total.seconds,
		total.counts[results.DiskOperationCount]/total.seconds, total.counts[results.SentKilobytes]/125/total.seconds))
}

// printCosts prints the rows about the mean node between from and until.
func (r *reporter) printCosts(current *run, from, until float64) {
	total, nodeCount := current.sumUsage(from, until), 0.0
	for _, transitions := range current.histories {
		if end := min(until, current.end); transitions.sumTime(results.StateDown, from, end) < end-from {
			nodeCount++
		}
	}
	nodeSeconds := total.gauges[results.ProcessCount]
	r.printRow("Per node: CPU-s; handshakes; sockets; private MiB", formatNumbers(total.counts[results.NodeMilliseconds]/1000/nodeCount,
		total.counts[results.HandshakeCount]/nodeCount, total.gauges[results.SocketCount]/total.sampledSeconds, total.gauges[results.PrivateMebibytes]/total.sampledSeconds))
	r.printRow("Per node and second: probes; polls by this driver", formatNumbers(total.counts[results.CallPrefix+"probe"]/nodeSeconds, total.counts[results.PollCount]/nodeSeconds))
	r.printRow("Calls per node", describeLargest(total.counts, results.CallPrefix, 1/nodeCount, printedMethodCount))
	r.printRow("Returns after an eviction; running members evicted", formatNumbers(math.Round(total.counts[results.ReturnCount]), math.Ceil(total.counts[results.RunningEvictionCount])))
}

// describeLargest lists up to maxCount of the values whose names have prefix, multiplied by factor.
func describeLargest(values map[string]float64, prefix string, factor float64, maxCount int) string {
	var parts []string
	for _, name := range slices.SortedFunc(maps.Keys(values), func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) }) {
		if suffix, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix && values[name]*factor >= 0.05 && len(parts) < maxCount {
			parts = append(parts, suffix+" "+formatNumbers(values[name]*factor))
		}
	}
	return strings.Join(parts, ", ")
}

// printTimeline prints one row for each window of requests.
func (r *reporter) printTimeline(current *run) {
	r.printLine("\n### Timeline")
	r.printHeader("Until, s", "Down; paused; silent", "Joining; unsynchronized; with surplus; blocked", "Surplus, MB", "Computing; withheld; disks; links, %",
		"Free MiB", "p99 of successful reads; uploads; 404s, ms", "Failed", "Nodes with problems")
	latencies := current.mergeLatencies()
	for window := 0; float64(window*results.WindowSeconds) < current.end-1; window++ {
		from := float64(window * results.WindowSeconds)
		until := min(from+results.WindowSeconds, current.end)
		counts, conditions := make([]float64, 7), []results.State{
			results.StateDown, results.StatePaused, results.StateSilent, results.StateJoining, results.StateUnsynchronized, results.StateSurplus, results.StateBlocked,
		}
		for _, transitions := range current.histories {
			for index, condition := range conditions {
				if state := transitions.getState(until); state.HasAny(condition) && (index == 0 || !state.HasAny(results.StateDown)) {
					counts[index]++
				}
			}
		}
		var percentiles, failureCounts []float64
		for _, kind := range requestKinds {
			histogram := latencies[kind][window]
			percentiles, failureCounts = append(percentiles, histogram.WithoutFailures().ComputeLatency(0.99)), append(failureCounts, float64(histogram.CountFailures()))
		}
		total := current.sumUsage(from, until)
		r.printRow(formatNumbers(until), formatNumbers(counts[:3]...), formatNumbers(counts[3:]...), formatNumbers(total.gauges[results.SurplusBytes]/1e6/(until-from)),
			formatNumbers(total.listShares(r.limits)...), formatNumbers(total.gauges[results.AvailableMebibytes]/total.seconds), formatNumbers(percentiles...),
			formatNumbers(failureCounts...), describeLargest(total.gauges, results.ProblemPrefix, 1/(until-from), printedMethodCount))
	}
}
