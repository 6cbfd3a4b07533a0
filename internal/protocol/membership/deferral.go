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
func (u *ledgerUpdater) ComputeRepairDelay(self *identity.Member) time.Duration {
	if u.getStoredBytes == nil || self.GetState() != identity.StateActive {
		return 0
	}
	standardBytes := u.getStoredBytes() * int64(u.network.GetRingCount()) / int64(max(self.Certificate.RingPrefixes.CountAssigned(), 1))
	if delay := u.network.Scale(voting.ComputeRepairDelay(standardBytes, u.network.GetRepairDelayBytes())); delay > u.network.LeaseDuration() {
		return delay
	}
	return 0
}

type plannedDeferral struct {
	keys     record.Range
	repairAt sched.Instant
}

// DeferOnEntry makes a joining node defer keys until repairAt once it takes them over. formerHolders are those of the member that it displaces.
func (u *ledgerUpdater) DeferOnEntry(keys record.Range, repairAt sched.Instant, formerHolders []voting.NamedHolder) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.plannedDeferrals = append(u.plannedDeferrals, plannedDeferral{keys, repairAt})
	u.publisher.changeLedger(func(ledger *voting.Ledger) {
		for _, named := range formerHolders {
			u.addFormerHolder(ledger, named.Tenure, record.RangeSet{named.Keys})
		}
	})
}

// applyPlannedDeferrals makes ledger gain the planned keys that next gives the node. The caller holds mutex.
func (u *ledgerUpdater) applyPlannedDeferrals(ledger *voting.Ledger, next *View) {
	u.plannedDeferrals = slices.DeleteFunc(u.plannedDeferrals, func(planned plannedDeferral) bool {
		if next.Responsibility.Overlaps(planned.keys) {
			responsibility := ledger.ListKeys(voting.StateOutside).Complement().Add(planned.keys).Intersect(next.Responsibility)
			ledger.SetResponsibility(responsibility, record.RangeSet{planned.keys}, planned.repairAt)
		}
		return next.Responsibility.Covers(planned.keys) || !next.Retained.Overlaps(planned.keys) || next.Self.GetState() != identity.StateJoining
	})
}

// EndDeferral makes the copy of those of keys that are deferred due now.
func (u *ledgerUpdater) EndDeferral(keys record.Range) { u.ShortenDeferral(keys, 0) }

// ShortenDeferral makes the copy of those of keys that are deferred due after delay at the latest.
func (u *ledgerUpdater) ShortenDeferral(keys record.Range, delay time.Duration) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.publisher.changeLedger(func(ledger *voting.Ledger) { ledger.EndDeferral(record.RangeSet{keys}, u.runtime.Now().Add(delay)) })
}
