package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// MayGiveReceipt reports whether the node's copy of any record in keys counts towards the write quorum at now.
func (s *Standing) MayGiveReceipt(now sched.Instant, keys record.Range) bool {
	return s.MayVote(now, keys) && !slices.ContainsFunc(s.Unconfirmed, func(unconfirmed record.Range) bool {
		_, overlaps := unconfirmed.Intersect(keys)
		return overlaps
	})
}
