package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// ComputeRepairDelay returns how long self defers a cell that it gains by an eviction. A delay that would end before the second poll is zero.
func (s *Service) ComputeRepairDelay(self *identity.Member) time.Duration {
	if s.getStoredBytes == nil || self.GetState() != identity.StateActive {
		return 0
	}
	standardBytes := s.getStoredBytes() * int64(s.network.GetRingCount()) / int64(max(self.Certificate.RingPrefixes.CountAssigned(), 1))
	if delay := s.network.Scale(voting.ComputeRepairDelay(standardBytes, s.network.GetRepairDelayBytes())); delay > s.network.LeaseDuration() {
		return delay
	}
	return 0
}

type plannedDeferral struct {
	keys     record.Range
	repairAt sched.Instant
}

// DeferOnEntry makes a joining node defer keys until repairAt once it takes them over. formerHolders are those of the member that it displaces.
func (s *Service) DeferOnEntry(keys record.Range, repairAt sched.Instant, formerHolders []voting.NamedHolder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.plannedDeferrals = append(s.plannedDeferrals, plannedDeferral{keys, repairAt})
	s.changeLedger(func(ledger *voting.Ledger) {
		for _, named := range formerHolders {
			s.addFormerHolder(ledger, named.Tenure, record.RangeSet{named.Keys})
		}
	})
}

// applyPlannedDeferrals makes ledger gain the planned keys that next gives the node. The caller holds mutex.
func (s *Service) applyPlannedDeferrals(ledger *voting.Ledger, next *View) {
	s.plannedDeferrals = slices.DeleteFunc(s.plannedDeferrals, func(planned plannedDeferral) bool {
		if next.Responsibility.Overlaps(planned.keys) {
			responsibility := ledger.ListKeys(voting.StateOutside).Complement().Add(planned.keys).Intersect(next.Responsibility)
			ledger.SetResponsibility(responsibility, record.RangeSet{planned.keys}, planned.repairAt)
		}
		return next.Responsibility.Covers(planned.keys) || !next.Retained.Overlaps(planned.keys) || next.Self.GetState() != identity.StateJoining
	})
}

// EndDeferral makes the copy of those of keys that are deferred due now.
func (s *Service) EndDeferral(keys record.Range) { s.ShortenDeferral(keys, 0) }

// ShortenDeferral makes the copy of those of keys that are deferred due after delay at the latest.
func (s *Service) ShortenDeferral(keys record.Range, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changeLedger(func(ledger *voting.Ledger) { ledger.EndDeferral(record.RangeSet{keys}, s.runtime.Now().Add(delay)) })
}
