package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// minCoveredFraction of a run must be measured on each machine, apart from its planned outage.
const minCoveredFraction = 0.9

// run is the merged files of one start time.
type run struct {
	results.Header
	// end is when the first machine has stopped, or for a start the last. lastEnd is always that of the last.
	end, lastEnd float64
	machines     map[string]*machine
	// histories has the transitions of each node, by its index.
	histories  map[int]history
	eventNodes [][]int
	// differingHosts have had another plan, or other records.
	differingHosts []string
	// latencies caches mergeLatencies.
	latencies map[results.RequestKind]map[int]results.Histogram
}

// machine is one host's part of a run.
type machine struct {
	results.Header
	intervals []*results.Interval
	// outcome is that of its last process.
	outcome *results.Outcome
}

// mergeRun takes files in ascending order of time.
func mergeRun(files []*results.File) *run {
	merged := &run{Header: files[0].Header, machines: map[string]*machine{}, histories: map[int]history{}, eventNodes: make([][]int, len(files[0].Plan.Events))}
	for _, file := range files {
		if !reflect.DeepEqual(file.Plan, merged.Plan) || file.Preload != merged.Preload || len(file.EventNodes) != len(merged.eventNodes) {
			merged.differingHosts = append(merged.differingHosts, file.Host)
			continue
		}
		current := merged.machines[file.Host]
		if current == nil {
			current = &machine{Header: file.Header}
			merged.machines[file.Host] = current
			for index, nodes := range file.EventNodes {
				merged.eventNodes[index] = append(merged.eventNodes[index], nodes...)
			}
		} else if current.outcome == nil && len(current.intervals) > 0 {
			merged.addPowerLoss(current, file)
		}
		current.intervals, current.outcome = append(current.intervals, file.Intervals...), file.Outcome
		for _, interval := range file.Intervals {
			for _, transition := range interval.Transitions {
				merged.histories[transition.GetNodeIndex()] = append(merged.histories[transition.GetNodeIndex()], transition)
			}
		}
	}
	merged.findEnd()
	return merged
}

// addPowerLoss dates the stop of each node that next finds stopped to the last interval of the process before it.
func (r *run) addPowerLoss(previous *machine, next *results.File) {
	if len(next.Intervals) == 0 {
		return
	}
	for _, transition := range next.Intervals[0].Transitions {
		if index := transition.GetNodeIndex(); transition.GetState().HasAny(results.StateDown) {
			r.histories[index] = append(r.histories[index], results.NewTransition(index, transition.GetState(), previous.getEnd(), 0))
		}
	}
}

// getEnd returns the end of the machine's last regular interval.
func (m *machine) getEnd() (end float64) {
	for _, interval := range m.intervals {
		if !interval.IsFinal {
			end = max(end, interval.End)
		}
	}
	return end
}

// isComplete reports whether the machine has measured enough of a run that ends at end. A planned power loss excuses a gap, but not an early end.
func (m *machine) isComplete(end float64) bool {
	if m.LosesEntries {
		return m.getEnd() >= minCoveredFraction*end
	}
	return m.sumUsage(0, end).seconds >= minCoveredFraction*end
}

// findEnd prefers the machines that have finished, so that a crashed one does not shorten the run.
func (r *run) findEnd() {
	first, last := math.Inf(1), 0.0
	for _, current := range r.machines {
		if last = max(last, current.getEnd()); current.outcome != nil {
			first = min(first, current.getEnd())
		}
	}
	if r.end, r.lastEnd = min(first, last, r.Plan.Duration.Seconds()), min(last, r.Plan.Duration.Seconds()); r.Command == results.CommandStart {
		r.end = last
	}
}

func (r *reporter) reportRun(current *run) {
	plan := &current.Plan
	r.printLine("\n## %s at %d (%s), for %.0f s", strings.ToUpper(string(current.Command[:1]))+string(current.Command[1:]), plan.StartAt, plan.GetStartTime().UTC().Format(time.TimeOnly), current.end)
	firstViolation := len(r.violations)
	r.checkMachines(current)
	if current.Command == results.CommandStart {
		r.reportStart(current)
	} else {
		r.printLine("\nPlanned: %g reads/s of %d records, %g uploads/s and %g unwritten keys/s; %g%% paused for up to %v; %g%% churn an hour; seed %d.",
			plan.ReadRate, current.Preload.RecordCount, plan.UploadRate, plan.MissingRate, 100*plan.PausedFraction, plan.MaxPause, 100*plan.ChurnFraction, plan.Seed)
		r.reportEvents(current)
		r.printLine("\n### The whole run")
		r.printHeader("Figure", "Value")
		r.printUsage(current, 0, current.end)
		r.printCosts(current, 0, math.Inf(1))
		r.printRow("Longest surplus of a node, s", formatNumbers(current.findLongestSurplus()))
		r.reportRequests(current)
	}
	r.printTimeline(current)
	for index := firstViolation; index < len(r.violations); index++ {
		r.violations[index] = fmt.Sprintf("%s at %d: %s", current.Command, plan.StartAt, r.violations[index])
	}
}

// checkMachines requires complete results without violations from every host.
func (r *reporter) checkMachines(current *run) {
	var missing, unfinished, incomplete []string
	for _, host := range r.Roster.Hosts {
		source := current.machines[host]
		if source == nil {
			missing = append(missing, host)
			continue
		}
		violations := slices.Clone(cmp.Or(source.outcome, &results.Outcome{}).Violations)
		for _, interval := range source.intervals {
			violations = append(violations, interval.Violations...)
		}
		if len(violations) > 0 {
			r.addViolation("%s has %d violations, first: %s", host, len(violations), violations[0])
		}
		if source.outcome == nil {
			unfinished = append(unfinished, host)
		} else if current.Command == results.CommandRun && !source.isComplete(current.lastEnd) {
			incomplete = append(incomplete, host)
		}
	}
	causes := map[string][]string{
		"there are no results from %s": missing, "the results are unfinished on %s": unfinished,
		"over a tenth of the run was not measured on %s": incomplete, "the flags or the preloaded records differ on %s": current.differingHosts,
	}
	for _, format := range slices.Sorted(maps.Keys(causes)) {
		if len(causes[format]) > 0 {
			r.addViolation(format, describeHosts(causes[format]))
		}
	}
	if count := current.sumUsage(math.Inf(-1), math.Inf(1)).counts[results.RunningEvictionCount]; count > 0 {
		r.addViolation("%.0f running members were evicted", count)
	}
}

func (r *run) findLongestSurplus() (longest float64) {
	for _, transitions := range r.histories {
		for _, next := range transitions.listEpisodes(results.StateSurplus) {
			longest = max(longest, min(next.end, r.end)-next.start)
		}
	}
	return longest
}
