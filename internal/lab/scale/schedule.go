package scale

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

const (
	// A departure under churn lasts from minAbsenceFactor to maxAbsenceFactor departure timeouts, so it ends in an eviction.
	minAbsenceFactor, maxAbsenceFactor = 1.2, 2.0
	// never ends an outage that outlasts the run.
	never = time.Duration(math.MaxInt64 / 2)
)

// outage is a time during which a node is stopped or paused, counted from the start of the run.
type outage struct {
	From    time.Duration       `json:"from"`
	Until   time.Duration       `json:"until"`
	Process devnet.ProcessState `json:"process"`
}

// schedule is one host's part of a plan. It gives the state of each node at any time, so a restarted process can continue it.
type schedule struct {
	Plan results.Plan `json:"plan"`
	// Outages has, by node index, those of every node of the host. A node's ascend, and do not overlap.
	Outages    map[int][]outage `json:"outages"`
	EventNodes [][]int          `json:"event_nodes"`
}

// findState returns the state of the node with index at offset, and the time at which that ends.
func (s *schedule) findState(index int, offset time.Duration) (devnet.ProcessState, time.Duration) {
	for _, next := range s.Outages[index] {
		if offset < next.From {
			return devnet.ProcessRunning, next.From
		} else if offset < next.Until {
			return next.Process, next.Until
		}
	}
	return devnet.ProcessRunning, never
}

// stopsNode reports whether the node with index is stopped after the start.
func (s *schedule) stopsNode(index int) bool {
	return slices.ContainsFunc(s.Outages[index], func(planned outage) bool { return planned.From >= 0 && planned.Process == devnet.ProcessStopped })
}

// scheduler derives a schedule. It performs no I/O.
type scheduler struct {
	schedule
	roster *devnet.Roster
	random *rand.Rand
	// hostIndex is in roster.Hosts. nodes has the host's nodes, and spares those that no run has started.
	hostIndex     int
	nodes, spares []int
}

// buildSchedule returns the part of plan for the host with hostIndex. stopped has its nodes that the run must start first.
func buildSchedule(plan results.Plan, roster *devnet.Roster, hostIndex int, stopped, spares []int) (*schedule, error) {
	s := &scheduler{
		schedule: schedule{Plan: plan, Outages: map[int][]outage{}, EventNodes: make([][]int, len(plan.Events))}, roster: roster,
		random: rand.New(rand.NewPCG(plan.Seed, uint64(hostIndex)+1)), hostIndex: hostIndex, nodes: roster.ListNodeIndexes(roster.Hosts[hostIndex]), spares: spares,
	}
	for _, index := range spares {
		s.Outages[index] = []outage{{-never, never, devnet.ProcessStopped}}
	}
	for rank, index := range stopped {
		delay := cmp.Or(plan.Spread*time.Duration(rank)/time.Duration(len(stopped)), s.getStartDelay(rank, len(stopped)))
		s.Outages[index] = []outage{{-never, delay, devnet.ProcessStopped}}
	}
	for eventIndex, event := range plan.Events {
		if err := s.addEvent(eventIndex, event); err != nil {
			return nil, err
		}
	}
	s.addChurn()
	s.addPauses()
	return &s.schedule, nil
}

func (s *scheduler) getStartDelay(rank, count int) time.Duration {
	return s.roster.SelectSpread(count) * time.Duration(rank) / time.Duration(count)
}

// isExempt reports whether the node with index is an entry node or a notary, which only the loss of its domain affects.
func (s *scheduler) isExempt(index int) bool {
	return index < s.Plan.EntryCount*len(s.roster.Hosts) || devnet.HasRole(index)
}

// tryAddOutage adds added to the node with index, unless another outage is within margin of it.
func (s *scheduler) tryAddOutage(index int, added outage, margin time.Duration) bool {
	if slices.ContainsFunc(s.Outages[index], func(other outage) bool { return added.From < other.Until+margin && other.From < added.Until+margin }) {
		return false
	}
	s.Outages[index] = append(s.Outages[index], added)
	slices.SortFunc(s.Outages[index], func(a, b outage) int { return cmp.Compare(a.From, b.From) })
	return true
}

func (s *scheduler) addEvent(eventIndex int, event results.Event) error {
	switch event.Kind {
	case results.EventLoss:
		victims := s.listVictims(eventIndex, event)
		for rank, index := range victims {
			if s.tryAddOutage(index, outage{event.At, event.At + event.Duration + s.getStartDelay(rank, len(victims)), devnet.ProcessStopped}, 0) {
				s.EventNodes[eventIndex] = append(s.EventNodes[eventIndex], index)
			}
		}
	case results.EventJoin:
		// The spares are dealt to the hosts in turn, and so are the joins.
		hostCount := len(s.roster.Hosts)
		count := (event.Count + hostCount - 1 - (s.hostIndex-s.roster.FounderCount%hostCount+hostCount)%hostCount) / hostCount
		if count > len(s.spares) {
			return fmt.Errorf("a join of %d nodes needs %d spares on this host, which has %d left", event.Count, count, len(s.spares))
		}
		for rank := range count {
			s.EventNodes[eventIndex] = append(s.EventNodes[eventIndex], s.startSpare(event.At+s.getStartDelay(rank, count)))
		}
	case results.EventBurst:
	}
	return nil
}

// listVictims returns the host's nodes that the loss affects. Every host draws the same fraction of all founders.
func (s *scheduler) listVictims(eventIndex int, loss results.Event) []int {
	if loss.Fraction == 0 {
		return slices.DeleteFunc(slices.Clone(s.nodes), func(index int) bool { return index%s.roster.DomainCount != loss.Domain })
	}
	founders := slices.DeleteFunc(rand.New(rand.NewPCG(s.Plan.Seed, ^uint64(eventIndex))).Perm(s.roster.FounderCount), s.isExempt)
	founders = founders[:min(len(founders), int(math.Round(loss.Fraction*float64(s.roster.FounderCount))))]
	return slices.DeleteFunc(founders, func(index int) bool { return index%len(s.roster.Hosts) != s.hostIndex })
}

func (s *scheduler) startSpare(at time.Duration) (index int) {
	index, s.spares = s.spares[0], s.spares[1:]
	s.Outages[index][0].Until = at
	return index
}

// tryAddToRandomNode is tryAddOutage for the first node, in random order, that is not exempt and has room for added.
func (s *scheduler) tryAddToRandomNode(added outage, margin time.Duration) bool {
	return slices.ContainsFunc(s.random.Perm(len(s.nodes)), func(rank int) bool {
		return !s.isExempt(s.nodes[rank]) && s.tryAddOutage(s.nodes[rank], added, margin)
	})
}

func (s *scheduler) drawDuration(low, high float64, unit time.Duration) time.Duration {
	return time.Duration((low + (high-low)*s.random.Float64()) * float64(unit))
}

// getMeanNodeCount returns the founders per host.
func (s *scheduler) getMeanNodeCount() float64 {
	return float64(s.roster.FounderCount) / float64(len(s.roster.Hosts))
}

// addChurn draws departures as a Poisson process. A spare, if one is left, replaces a node that does not return.
func (s *scheduler) addChurn() {
	if s.Plan.ChurnFraction == 0 {
		return
	}
	meanGap, timeout := float64(s.roster.Hour)/s.Plan.ChurnFraction/s.getMeanNodeCount(), s.roster.GetDepartureTimeout()
	for offset := meanGap * s.random.ExpFloat64(); offset < float64(s.Plan.Duration); offset += meanGap * s.random.ExpFloat64() {
		departure := outage{time.Duration(offset), never, devnet.ProcessStopped}
		if s.random.Float64() < s.Plan.ReturningFraction {
			departure.Until = departure.From + s.drawDuration(minAbsenceFactor, maxAbsenceFactor, timeout)
		}
		if s.tryAddToRandomNode(departure, timeout/2) && departure.Until == never && len(s.spares) > 0 {
			s.startSpare(departure.From)
		}
	}
}

// addPauses keeps the planned fraction paused on average, from the start on. Each slot alternates between a pause and a gap.
func (s *scheduler) addPauses() {
	pausedCount := s.Plan.PausedFraction * s.getMeanNodeCount()
	slotCount := math.Ceil(pausedCount)
	for range int(slotCount) {
		for from := -s.drawDuration(1, 3, s.Plan.MaxPause) * time.Duration(math.Ceil(slotCount/pausedCount)); from < s.Plan.Duration; {
			length := s.drawDuration(1.0/8, 1, s.Plan.MaxPause)
			// The margin lets a node send heartbeats between two pauses, which together could exceed the departure timeout.
			if from+length > 0 {
				s.tryAddToRandomNode(outage{max(from, 0), from + length, devnet.ProcessPaused}, s.Plan.MaxPause/4)
			}
			from += time.Duration(float64(length) * slotCount / pausedCount)
		}
	}
}

// validatePlan checks plan against the devnet, and the records that it has.
func validatePlan(plan *results.Plan, roster *devnet.Roster, preload results.Preload) error {
	isWithin := func(value, limit float64) bool { return value >= 0 && value <= limit }
	switch timeout := roster.GetDepartureTimeout(); {
	case plan.Duration <= 0:
		return fmt.Errorf("--duration is %v, expected a positive one", plan.Duration)
	case plan.Spread < 0 || plan.Spread >= plan.Duration:
		return fmt.Errorf("--spread is %v, expected less than the --timeout of %v", plan.Spread, plan.Duration)
	case !isWithin(plan.ReadRate, 1e7) || !isWithin(plan.UploadRate, 1e7) || !isWithin(plan.MissingRate, 1e7):
		return errors.New("a rate is negative, or above 10 million per second")
	case plan.ReadRate > 0 && preload.RecordCount == 0:
		return errors.New(`reads need a finished "fenwick scale preload" on this host`)
	case plan.EntryCount < 1 || plan.EntryCount*len(roster.Hosts) > roster.FounderCount:
		return fmt.Errorf("--entries is %d, expected 1 to %d", plan.EntryCount, roster.FounderCount/len(roster.Hosts))
	case !isWithin(plan.PausedFraction, 0.5) || !isWithin(plan.ChurnFraction, 10) || !isWithin(plan.ReturningFraction, 1):
		return errors.New("expected --paused from 0 to 0.5, --churn from 0 to 10, and --returning from 0 to 1")
	case plan.PausedFraction > 0 && (plan.MaxPause < 100*time.Millisecond || plan.MaxPause >= timeout):
		return fmt.Errorf("--max-pause is %v, expected at least 100ms and less than the departure timeout of %v", plan.MaxPause, timeout)
	}
	for _, event := range plan.Events {
		if event.At+event.Duration >= plan.Duration {
			return fmt.Errorf("a %s lasts until %v, expected less than the --duration of %v", event.Kind, event.At+event.Duration, plan.Duration)
		} else if event.Kind == results.EventLoss && event.Fraction == 0 && (event.Domain < 0 || event.Domain >= roster.DomainCount) {
			return fmt.Errorf("a loss names domain %d, but the devnet has %d domains, numbered from 0", event.Domain, roster.DomainCount)
		}
	}
	return nil
}
