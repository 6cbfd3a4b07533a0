package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

const (
	// surplusDelay is the time after an event's last activation in which new surplus still counts as that event's.
	surplusDelay = 30
	// resumptionDelay is the time in which a resumed node is expected to be synchronized.
	resumptionDelay = 10
	// listedNodeCount of the last nodes are named.
	listedNodeCount = 5
	// A condition explains a late node if it has lasted for causeFraction of that node's time.
	causeFraction = 0.25
	// A machine with less than minIdlePercent was short of processors.
	minIdlePercent = 15
)

// finish is when a node has ended a phase, in seconds from the start of the run.
type finish struct {
	nodeIndex int
	time      float64
}

// phase is a job of many nodes that begins at start.
type phase struct {
	name       string
	conditions results.State
	start      float64
	// finishes ascend by time.
	finishes []finish
}

// measurePhase finds when each of nodes has last had conditions, in an episode that starts before its cutoff.
func (r *run) measurePhase(name string, conditions results.State, start float64, nodes []int, getCutoff func(nodeIndex int) float64) *phase {
	measured := &phase{name: name, conditions: conditions, start: start}
	for _, index := range nodes {
		if end, isFound := r.histories[index].findEnd(conditions, start, getCutoff(index)); isFound {
			measured.finishes = append(measured.finishes, finish{index, end})
		}
	}
	slices.SortFunc(measured.finishes, func(a, b finish) int { return cmp.Or(cmp.Compare(a.time, b.time), a.nodeIndex-b.nodeIndex) })
	return measured
}

// getTime returns when quantile of the nodes had finished, or start if there are none.
func (p *phase) getTime(quantile float64) float64 {
	if len(p.finishes) == 0 {
		return p.start
	}
	return p.finishes[int(math.Ceil(quantile*float64(len(p.finishes))))-1].time
}

func (r *reporter) printPhases(phases ...*phase) {
	r.printHeader("Phase", "Nodes", "Half; 90%; last, s", "Unfinished")
	for _, next := range phases {
		unfinished := slices.DeleteFunc(slices.Clone(next.finishes), func(node finish) bool { return !math.IsInf(node.time, 1) })
		times := formatNumbers(next.getTime(0.5)-next.start, next.getTime(0.9)-next.start, next.getTime(1)-next.start)
		if len(next.finishes) == 0 {
			times = "not observed"
		}
		r.printRow(next.name, fmt.Sprint(len(next.finishes)), times, fmt.Sprint(len(unfinished)))
	}
}

func newFixedCutoff(cutoff float64) func(int) float64 { return func(int) float64 { return cutoff } }

func (r *run) listNodes() []int { return slices.Sorted(maps.Keys(r.histories)) }

func (r *reporter) reportStart(current *run) {
	nodes, cutoff := current.listNodes(), newFixedCutoff(current.end)
	synchronized := current.measurePhase("**Synchronized**", results.StateUnsynchronized, 0, nodes, cutoff)
	r.printPhases(current.measurePhase("Voting", results.StateNotVoting, 0, nodes, cutoff), synchronized)
	r.printHeader("Figure", "Value")
	total, coreCount := current.sumUsage(0, math.Inf(1)), 0
	for _, source := range current.machines {
		coreCount += source.CoreCount
	}
	r.printRow("The nodes' processor time over all cores, s", formatNumbers(total.counts[results.NodeMilliseconds]/1000/float64(coreCount)))
	r.printWork(current, synchronized, math.Inf(1))
}

// reportEvents reports each loss, return and join until the next one.
func (r *reporter) reportEvents(current *run) {
	var starts []float64
	for _, event := range current.Plan.Events {
		if event.Kind != results.EventBurst {
			starts = append(starts, event.At.Seconds(), (event.At + event.Duration).Seconds())
		}
	}
	findNextStart := func(start float64) float64 {
		return slices.Min(append(slices.DeleteFunc(slices.Clone(starts), func(other float64) bool { return other <= start }), current.end))
	}
	for index, event := range current.Plan.Events {
		nodes, from, until := current.eventNodes[index], event.At.Seconds(), (event.At + event.Duration).Seconds()
		if until >= current.end {
			r.addViolation("the run has ended after %.0f s, before its %s from %.0f to %.0f s", current.end, event.Kind, from, until)
			continue
		}
		switch event.Kind {
		case results.EventLoss:
			r.printLine("\n### %d nodes stop at %.0f s", len(nodes), from)
			// A node is also unsynchronized after its own pause or start, at any time, which would hide the end of the repair.
			others := slices.DeleteFunc(current.listNodes(), func(index int) bool {
				return current.histories[index].sumTime(results.StateDown|results.StatePaused, from-resumptionDelay, findNextStart(from)) > 0
			})
			repaired := current.measurePhase("**Others synchronized again**", results.StateUnsynchronized, from, others, newFixedCutoff(findNextStart(from)))
			r.printPhases(repaired)
			r.printHeader("Figure", "Value")
			r.printWork(current, repaired, findNextStart(from))
			r.printLine("\n### %d nodes return at %.0f s", len(nodes), until)
			r.reportArrivals(current, nodes, until, findNextStart(until))
		case results.EventJoin:
			r.printLine("\n### %d nodes join at %.0f s", len(nodes), from)
			r.reportArrivals(current, nodes, from, findNextStart(from))
		case results.EventBurst:
			r.printLine("\n### %g more uploads/s from %.0f to %.0f s", event.Rate, from, until)
			r.printHeader("Figure", "Value")
			r.printUsage(current, from, until)
			r.printCosts(current, from, until)
			if first := math.Ceil(from/results.WindowSeconds) * results.WindowSeconds; first+results.WindowSeconds <= until {
				from, until = first, math.Floor(until/results.WindowSeconds)*results.WindowSeconds // Partial windows would lower the rate.
			}
			r.printRequests(current, from, until)
		}
	}
}

// reportArrivals reports the main job: nodes arrive at start, and the others free their surplus. The next event is at until.
func (r *reporter) reportArrivals(current *run, nodes []int, start, until float64) {
	active, activeAt := current.measurePhase("Arrivals active", results.StateJoining, start, nodes, newFixedCutoff(until)), map[int]float64{}
	for _, node := range active.finishes {
		activeAt[node.nodeIndex] = node.time
	}
	synchronized := current.measurePhase("Arrivals synchronized", results.StateUnsynchronized, start, nodes, func(index int) float64 { return min(activeAt[index]+surplusDelay, until) })
	cutoff := until
	if current.Plan.ChurnFraction > 0 {
		cutoff = min(active.getTime(1)+surplusDelay, until)
	}
	freed := current.measurePhase("**Surplus freed**", results.StateSurplus, start, current.listNodes(), newFixedCutoff(cutoff))
	r.printPhases(active, synchronized, freed)
	if end := max(active.getTime(1), freed.getTime(1)); math.IsInf(end, 1) {
		r.addViolation("the arrivals at %.0f s were not all active, or their surplus not freed, when the run ended after %.0f s", start, current.end)
	} else {
		until = min(until, end+surplusDelay)
	}
	if until >= current.end {
		until = math.Inf(1) // The final polls have the rest of the counters.
	}
	counts, machineCount := current.sumUsage(start, until).counts, float64(len(r.Roster.Hosts))
	freedBytes, fetchedBytes := counts[results.PrunedBytes], counts[results.FetchedBytes]
	r.printHeader("Figure", "Value")
	r.printRow("Freed; fetched; proved, MB", formatNumbers(freedBytes/1e6, fetchedBytes/1e6, counts[results.ProvedBytes]/1e6))
	r.printRow("Limit of the disks (7 reads of each freed byte, 2 transfers of each fetched one); of the links, s", formatNumbers(
		(quorum.GroupSize*freedBytes+2*fetchedBytes)/machineCount/cmp.Or(r.limits.DiskBytesPerSecond, math.NaN()), fetchedBytes/machineCount/cmp.Or(r.limits.LinkBytesPerSecond, math.NaN())))
	r.printRow("Audits; failed", formatNumbers(counts[results.AuditCount], counts[results.FailedAuditCount]))
	r.printWork(current, freed, until)
}

// printWork prints the rows that say where the time of measured went, and the costs from its start to until.
func (r *reporter) printWork(current *run, measured *phase, until float64) {
	mostAt := min(measured.getTime(0.9), until, current.end)
	if mostAt <= measured.start {
		mostAt = min(until, current.end)
	}
	r.printUsage(current, measured.start, mostAt)
	conditions, seconds := []results.State{results.StatePaused, results.StateSilent, results.StateBlocked, measured.conditions}, make([]float64, 4)
	for _, node := range measured.finishes {
		for index, condition := range conditions {
			seconds[index] += current.histories[node.nodeIndex].sumTimeWithin(measured.conditions, condition, measured.start, min(node.time, mostAt))
		}
	}
	r.printRow("Unfinished nodes meanwhile: paused; silent; waiting for provers, %", formatNumbers(100*seconds[0]/seconds[3], 100*seconds[1]/seconds[3], 100*seconds[2]/seconds[3]))
	r.printCosts(current, measured.start, until)
	if current.Command == results.CommandRun {
		r.printRequests(current, measured.start, min(until, current.end))
	}
	last, causeCounts := measured.finishes[len(measured.finishes)*9/10:], map[string]float64{}
	for _, node := range last {
		cause, _ := r.explainFinish(current, measured, node)
		causeCounts[cause]++
	}
	r.printRow("Why the last tenth was last", describeLargest(causeCounts, "", 1, len(causeCounts)))
	for _, node := range slices.Backward(last[max(len(last)-listedNodeCount, 0):]) {
		cause, details := r.explainFinish(current, measured, node)
		r.printRow(fmt.Sprintf("%s on %s, after %s s", devnet.FormatNodeName(node.nodeIndex), r.Roster.GetHost(node.nodeIndex), formatNumbers(node.time-measured.start)), cause+": "+details)
	}
}

// explainFinish names the first cause that applies to the time from the median finish until that of node.
func (r *reporter) explainFinish(current *run, measured *phase, node finish) (cause, details string) {
	transitions, until := current.histories[node.nodeIndex], min(node.time, current.end)
	from := measured.getTime(0.5)
	if from >= until {
		from = measured.start
	}
	sumTime := func(condition results.State) float64 {
		return transitions.sumTimeWithin(measured.conditions, condition, from, until)
	}
	pausedSeconds, blockedSeconds, busySeconds := transitions.sumTime(results.StatePaused, from, until), sumTime(results.StateBlocked), sumTime(measured.conditions)
	machine := newUsage()
	if source := current.machines[r.Roster.GetHost(node.nodeIndex)]; source != nil {
		machine = source.sumUsage(from, until)
	}
	switch threshold := causeFraction * (until - from); {
	case pausedSeconds > threshold:
		cause = "paused"
	case blockedSeconds > threshold:
		cause = "waited for provers"
	case busySeconds < (until-from)/2:
		cause = "got its work late"
	case machine.getProcessorPercent(results.IdleMilliseconds) < minIdlePercent || machine.getDiskPercent(r.limits) > 100-minIdlePercent || machine.getLinkPercent(r.limits) > 100-minIdlePercent:
		cause = "busy machine"
	default:
		cause = "worked or waited on an idle machine"
	}
	return cause, fmt.Sprintf("in its last %.0f s it had work for %.0f, was paused for %.0f and blocked for %.0f; its machine's shares were %s",
		until-from, busySeconds, pausedSeconds, blockedSeconds, formatNumbers(machine.listShares(r.limits)...))
}
