package replication

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// estimateShareBytes returns the size of the uncopied pieces, but no more than the median piece implies,
// so that one member's false sizes cannot keep a newcomer out.
func (p *joinPlan) estimateShareBytes() int64 {
	pieces := slices.Concat(p.queued, p.running)
	if len(pieces) == 0 {
		return 0
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.bytes, b.bytes) })
	totalBytes, _ := sumPieces(pieces)
	return min(totalBytes, pieces[(len(pieces)-1)/2].bytes*int64(len(pieces)))
}

// checkFit reports whether the join may go on. In a network that states no standard capacity, a node whose measured share exceeds
// its capacity enters no group: it could never become active, and would refuse every write in the groups that it had entered.
// A node for which mayJoinFull holds is exempt, whatever has made it join again.
func (j *join) checkFit(self *identity.Member, now sched.Instant) bool {
	s := j.service
	if s.Network.StandardCapacityBytes > 0 || j.hasCheckedFit || len(self.Reach) > 0 || j.view == nil {
		return j.restartAt == 0
	}
	if len(j.measuring) > 0 { // A finished piece would be missing from the estimate, and a step would skip the check.
		return false
	}
	text := ""
	if j.hasUnansweredPiece { // A lower bound cannot show that the share has become small enough.
		text = s.getAlarm(alarmTooSmall)
	}
	if shareBytes := j.plan.estimateShareBytes(); shareBytes > s.CapacityBytes && !j.mayJoinFull() {
		text = fmt.Sprintf(`capacity of %s is too small for the node's certificate, whose share of the archive is %s: raise the capacity, or have a new key admitted with "fenwick admit --capacity"`,
			humanize.Bytes(uint64(s.CapacityBytes)), humanize.Bytes(uint64(shareBytes)))
	}
	if text != "" {
		j.restartAt = now.Add(s.Network.LeaseDuration()) // Further newcomers make the share smaller.
	}
	s.setAlarm(alarmTooSmall, text)
	j.hasCheckedFit = true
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

// isJoinBlocked reports whether the node is joining, and is too small, full or unreachable for that.
func (s *Service) isJoinBlocked(standing *membership.Standing) bool {
	if standing.Self.GetState() != identity.StateJoining {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.IsTooSmall || s.alarms[alarmTooSmall]+s.alarms[alarmFull]+s.alarms[alarmUnreachable] != ""
}
