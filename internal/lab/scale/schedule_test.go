package scale

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

func newRoster(hostCount, founderCount, spareCount int) *devnet.Roster {
	roster := &devnet.Roster{FounderCount: founderCount, SpareCount: spareCount, DomainCount: 10, Hour: 10 * time.Minute}
	for index := range hostCount {
		roster.Hosts = append(roster.Hosts, fmt.Sprint("host-", index))
	}
	return roster
}

// buildAllSchedules returns the union of the hosts' schedules.
func buildAllSchedules(t *testing.T, plan results.Plan, roster *devnet.Roster) *schedule {
	t.Helper()
	all := &schedule{Outages: map[int][]outage{}, EventNodes: make([][]int, len(plan.Events))}
	for hostIndex, host := range roster.Hosts {
		spares := slices.DeleteFunc(roster.ListNodeIndexes(host), func(index int) bool { return index < roster.FounderCount })
		part, err := buildSchedule(plan, roster, hostIndex, nil, spares)
		if err != nil {
			t.Fatal(err)
		}
		for index, outages := range part.Outages {
			if all.Outages[index] = outages; roster.GetHost(index) != host {
				t.Fatalf("%s schedules node %d of another host", host, index)
			}
		}
		for index, nodes := range part.EventNodes {
			all.EventNodes[index] = append(all.EventNodes[index], nodes...)
		}
	}
	return all
}

func TestHostsTogetherApplyThePlannedFaults(t *testing.T) {
	for _, founderCount := range []int{1030, 10_000} {
		roster := newRoster(100, founderCount, 250)
		plan := results.Plan{
			Duration: 20 * time.Minute, Seed: 7, EntryCount: 1, PausedFraction: 0.05, MaxPause: 80 * time.Second, ChurnFraction: 0.05, ReturningFraction: 1,
			Events: []results.Event{
				{Kind: results.EventLoss, At: time.Minute, Duration: 200 * time.Second, Fraction: 0.1}, {Kind: results.EventJoin, At: 10 * time.Minute, Count: 250},
			},
		}
		all := buildAllSchedules(t, plan, roster)
		if !reflect.DeepEqual(all, buildAllSchedules(t, plan, roster)) {
			t.Error("one seed gives two schedules")
		}
		if lost, joined := len(all.EventNodes[0]), len(all.EventNodes[1]); lost != founderCount/10 || joined != 250 {
			t.Errorf("%d of %d nodes are lost and %d join, expected a tenth and 250", lost, founderCount, joined)
		}
		departureCount, pausedCounts := -founderCount/10, map[bool]float64{}
		for index, outages := range all.Outages {
			for rank, next := range outages {
				if index < 100 || next.Until <= next.From || rank > 0 && next.From < outages[rank-1].Until || next.Process == devnet.ProcessPaused && next.Until-next.From > plan.MaxPause {
					t.Fatalf("node %d has the outages %v", index, outages)
				} else if next.Process == devnet.ProcessStopped && next.From >= 0 {
					departureCount++
				}
			}
			for offset := time.Duration(0); offset < plan.Duration; offset += time.Minute {
				if state, _ := all.findState(index, offset); state == devnet.ProcessPaused {
					pausedCounts[offset == 0]++
				}
			}
		}
		// The run lasts 2 scaled hours.
		expected := 0.05 * float64(founderCount)
		if math.Abs(pausedCounts[false]/19/expected-1) > 0.1 || math.Abs(pausedCounts[true]/expected-1) > 0.25 || math.Abs(float64(departureCount)/2/expected-1) > 0.25 {
			t.Errorf("%.0f nodes are paused at the start and %.0f later, and %d depart in an hour, expected %.0f of each", pausedCounts[true], pausedCounts[false]/19, departureCount/2, expected)
		}
	}
}

func TestLossOfADomainIncludesItsEntriesButStartsNoSpare(t *testing.T) {
	plan := results.Plan{Duration: time.Hour, EntryCount: 1, Events: []results.Event{{Kind: results.EventLoss, At: time.Minute, Duration: time.Minute, Domain: 3}}}
	all := buildAllSchedules(t, plan, newRoster(20, 40, 20))
	if slices.Sort(all.EventNodes[0]); !slices.Equal(all.EventNodes[0], []int{3, 13, 23, 33}) {
		t.Errorf("the loss affects the nodes %v", all.EventNodes[0])
	}
	for offset, expected := range map[time.Duration]devnet.ProcessState{0: devnet.ProcessRunning, time.Minute: devnet.ProcessStopped, 2 * time.Minute: devnet.ProcessRunning} {
		founder, _ := all.findState(3, offset)
		if spare, _ := all.findState(43, offset); founder != expected || spare != devnet.ProcessStopped {
			t.Errorf("after %v, node 3 is %s and a spare is %s", offset, founder, spare)
		}
	}
}

func TestMistakenPlansAreRefused(t *testing.T) {
	roster := newRoster(10, 100, 0)
	for expected, change := range map[string]func(*results.Plan){
		"need a finished":   func(plan *results.Plan) { plan.ReadRate = 1 },
		"rate is negative":  func(plan *results.Plan) { plan.UploadRate = math.NaN() },
		"--entries":         func(plan *results.Plan) { plan.EntryCount = 11 },
		"--paused":          func(plan *results.Plan) { plan.PausedFraction = 5 },
		"departure timeout": func(plan *results.Plan) { plan.PausedFraction, plan.MaxPause = 0.05, 100*time.Second },
		"lasts until": func(plan *results.Plan) {
			plan.Events = []results.Event{{Kind: results.EventLoss, Duration: time.Hour}}
		},
		"10 domains": func(plan *results.Plan) { plan.Events = []results.Event{{Kind: results.EventLoss, Domain: 10}} },
		"has 0 left": func(plan *results.Plan) { plan.Events = []results.Event{{Kind: results.EventJoin, Count: 1}} },
	} {
		plan := results.Plan{Duration: time.Hour, EntryCount: 1}
		change(&plan)
		err := validatePlan(&plan, roster, results.Preload{})
		if err == nil {
			_, err = buildSchedule(plan, roster, 0, nil, nil)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got the error %v, expected %q", err, expected)
		}
	}
}

func TestStoppedNodesStartEvenlyOverTheSpread(t *testing.T) {
	part, err := buildSchedule(results.Plan{Duration: time.Hour, Spread: 3 * time.Second}, newRoster(10, 30, 0), 0, []int{0, 10, 20}, nil)
	if state, until := part.findState(20, 0); err != nil || state != devnet.ProcessStopped || until != 2*time.Second {
		t.Errorf("the last node is %s until %v, with the error %v, expected a start after 2s", state, until, err)
	}
}
