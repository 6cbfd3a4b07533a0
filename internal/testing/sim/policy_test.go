package sim

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var policyHours = flag.Int("sim.policy-hours", 0, "scaled hours of churn for which TestRepairPolicies measures each policy")

// measureRepairPolicy stops 5% of 24 members per scaled hour. Of those, 90% return after a lognormal time with a median of 30 minutes,
// and the others after a day with an empty disk. The schedule depends only on scheduleSeed. Transfers take no time.
func (s *simulation) measureRepairPolicy(scheduleSeed uint64, repairDelayBytes int64) string {
	const memberCount, recordCount, hour = 24, 240, 4 * time.Minute
	s.startNetworkAt(placement.SpreadPositions(memberCount), hour)
	s.networkFile.RepairDelayBytes = repairDelayBytes
	for index := range recordCount {
		s.callThrough(s.members[0], s.writeRecord, s.trackRecord(record.New(fmt.Appendf(nil, "%100d", index))))
	}
	s.checkConvergence()
	schedule, returnMinutes := rand.New(rand.NewPCG(scheduleSeed, 0)), map[*member]int{}
	var copyCount, minuteCount int
	var keyMinutes [memberCount + 1]int // by the number of live copies
	previousHolders := map[record.Key][]*member{}
	for ; minuteCount < 60**policyHours; minuteCount++ {
		for _, m := range s.members {
			switch isDeparting, isLost, outage := schedule.Float64() < 0.05/60, schedule.Float64() < 0.1, 30*math.Exp(2*schedule.NormFloat64()); {
			case m.run == nil && returnMinutes[m] <= minuteCount:
				s.startNode(m)
			case m.run != nil && isDeparting && isLost:
				s.wipeDisk(m)
				returnMinutes[m] = minuteCount + 24*60
			case m.run != nil && isDeparting:
				s.stopNode(m, true)
				returnMinutes[m] = minuteCount + 1 + int(outage)
			}
		}
		s.sleep(hour / 60)
		for _, tracked := range s.records {
			holders := s.listHolders(tracked.Key)
			copyCount += len(slices.DeleteFunc(slices.Clone(holders), func(m *member) bool { return minuteCount == 0 || slices.Contains(previousHolders[tracked.Key], m) }))
			keyMinutes[len(slices.DeleteFunc(slices.Clone(holders), func(m *member) bool { return m.run == nil }))]++
			previousHolders[tracked.Key] = holders
		}
	}
	return fmt.Sprintf("%.2f copies made per record; key-minutes by live copies, from 0: %v", float64(copyCount)/recordCount, keyMinutes[:groupSize+1])
}

// TestRepairPolicies is the measurement in journal/decisions/deferred-repair.md. It runs all checks, too.
func TestRepairPolicies(t *testing.T) {
	t.Parallel()
	if *policyHours == 0 {
		t.Skip("-sim.policy-hours is not set")
	}
	for name, repairDelayBytes := range map[string]int64{"immediate": 0, "deferred": 1} {
		for scheduleSeed := range uint64(3) {
			runPlan(t, name, scheduleSeed+1, func(s *simulation, _ struct{}) {
				t.Logf("%s, schedule %d: %s", name, scheduleSeed, s.measureRepairPolicy(scheduleSeed, repairDelayBytes))
			}, struct{}{})
		}
	}
}
