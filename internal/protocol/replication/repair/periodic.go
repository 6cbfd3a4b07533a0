package repair

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// checkTimeoutCount is the period in departure timeouts. A missed write must be repaired within 3, jitter included.
const checkTimeoutCount = 2

// A check waits for checkDelayFactor times the congestion. With an unscaled hour, maxCheckDelay keeps the repair within those 3 departure timeouts.
const (
	checkDelayFactor = 2048
	maxCheckDelay    = 4 * time.Minute
)

// RunPeriodicChecks checks the changed cells once per period, and every cell after a pause of the process.
func (s *Service) RunPeriodicChecks() {
	period := checkTimeoutCount * s.Network.DepartureTimeout()
	// Only the first delay has to spread the members. The others stay close to the longest, which saves 18% of the checks.
	for delay := sched.AddJitter(s.Runtime, period); ; delay = sched.AddLateJitter(s.Runtime, period) {
		if s.Triggers.pauseSignal.Wait(delay - MaintenanceInterval) {
			s.Comparisons.TakeAgreements() // Those of the catch-up that may follow the pause remain.
		}
		sched.Sleep(s.Runtime, MaintenanceInterval) // The writes that arrived during a pause are stored first.
		s.waitForCongestion()
		agreed := s.Comparisons.TakeAgreements()
		if s.Triggers.pauseSignal.Wait(0) {
			agreed = nil
		}
		stalled, _ := s.stalls.listStalled(s.Membership.GetLocalState(), s.Runtime.Now()) // Each of their retries asks the whole group.
		s.Comparisons.CheckCells(agreed, stalled)
	}
}

// waitForCongestion returns after checkDelayFactor times the current congestion. A check in an overloaded network finds few complete followers,
// and so asks all of them, and a process that waits for the CPU takes that for a pause.
func (s *Service) waitForCongestion() {
	startedAt := s.Runtime.Now()
	for s.Runtime.Now().Sub(startedAt) < min(checkDelayFactor*s.Client.GetCongestion(), maxCheckDelay) {
		sched.Sleep(s.Runtime, MaintenanceInterval)
	}
	for s.Runtime.Now().Sub(startedAt) < MaxPostponement && s.Client.Scheduler.IsOverloaded() {
		sched.Sleep(s.Runtime, MaintenanceInterval)
	}
}
