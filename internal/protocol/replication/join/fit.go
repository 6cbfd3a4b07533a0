package join

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/alarm"
)

// selectSize returns the size of a cell that one false answer cannot inflate: the median of 3, or the smaller of 2.
// isDecided reports that a further answer could not change it by more than a factor of 2. answers is not empty.
func selectSize(answers []wire.Summary) (size wire.Summary, isDecided bool) {
	answers = slices.SortedFunc(slices.Values(answers), func(a, b wire.Summary) int { return cmp.Compare(a.Bytes, b.Bytes) })
	return answers[(len(answers)-1)/2], len(answers) > 2 || len(answers) == 2 && answers[0].Bytes >= answers[1].Bytes/2
}

// estimateShareBytes returns the size of the uncopied pieces, of which unansweredCount have no size and count as average ones.
// It returns false if those are the majority.
func (p *joinPlan) estimateShareBytes(unansweredCount int) (shareBytes float64, isKnown bool) {
	pieces := slices.Concat(p.queued, p.running)
	if 2*unansweredCount > len(pieces) {
		return 0, false
	}
	for _, planned := range pieces {
		shareBytes += float64(planned.bytes) * float64(len(pieces)) / float64(len(pieces)-unansweredCount)
	}
	return shareBytes, true
}

// isClearFit reports whether the share fits into capacityBytes with a margin, without waiting for the last pendingCount pieces.
// Some members are always paused. Those pieces must be few, and count as twice the average.
func (p *joinPlan) isClearFit(unansweredCount, pendingCount int, capacityBytes int64) bool {
	const maxPendingDivisor = 8
	pieceCount := len(p.queued) + len(p.running)
	if maxPendingDivisor*pendingCount > pieceCount {
		return false
	}
	shareBytes, isKnown := p.estimateShareBytes(unansweredCount)
	return isKnown && shareBytes*float64(pieceCount+2*pendingCount) <= float64(capacityBytes)*float64(pieceCount)
}

// checkFit reports whether the join may go on. In a network that states no standard capacity, a node whose measured share exceeds
// its capacity enters no group: it could never become active, and would refuse every write in the groups that it had entered.
// A node for which mayJoinFull holds is exempt, whatever has made it join again.
func (j *join) checkFit(self *identity.Member, now sched.Instant) bool {
	s := j.service
	if s.Network.StandardCapacityBytes > 0 || j.hasCheckedFit || len(self.Reach) > 0 || j.view == nil {
		return j.restartAt == 0
	}
	// A finished piece would be missing from the estimate, and a step would skip the check.
	if len(j.measuring) > 0 && !j.plan.isClearFit(j.unansweredCount, j.measuringCount, s.CapacityBytes) {
		return false
	}
	j.hasCheckedFit = true
	shareBytes, isKnown := j.plan.estimateShareBytes(j.unansweredCount)
	if !isKnown {
		j.restartAt = now.Add(s.Network.MaxRetryDelay())
		return false
	}
	text := ""
	if shareBytes > float64(s.CapacityBytes) && !j.mayJoinFull() {
		text = fmt.Sprintf(`capacity of %s is too small for the node's certificate, whose share of the archive is %s: raise the capacity, or have a new key admitted with "fenwick admit --capacity"`,
			humanize.Bytes(uint64(s.CapacityBytes)), humanize.Bytes(uint64(shareBytes)))
		j.restartAt = now.Add(s.Network.LeaseDuration()) // Further newcomers make the share smaller.
	}
	s.Alarms.SetAlarm(alarm.KindTooSmall, text)
	return text == ""
}

// mayJoinFull reports whether the node may take over the cells that it has no space to complete. With half of its share it does, and is then like
// any other full member. Otherwise it would keep copies that nobody reads or prunes. With less, it would displace holders for little.
func (j *join) mayJoinFull() bool {
	countBytes := func(keys record.RangeSet) (totalBytes int64) {
		for _, part := range keys {
			_, bytes := j.service.Store.CountRange(part)
			totalBytes += bytes
		}
		return totalBytes
	}
	return len(j.future.Subtract(j.copied).Subtract(j.measured)) == 0 && countBytes(j.view.Retained) >= j.measuredBytes-countBytes(j.measured)
}
