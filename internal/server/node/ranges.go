package node

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// runRangeUpdates tells the store each change of the keys that the node retains, now and after the running joins.
func (n *Node) runRangeUpdates() {
	previous := &membership.View{}
	for changed := n.membership.Subscribe(); ; changed.Wait(sched.Forever) {
		view := n.membership.GetLocalState().View
		if view == previous {
			continue
		}
		if !slices.Equal(view.Retained, previous.Retained) {
			n.store.SetRanges(view.Retained)
		}
		n.store.SetFutureRanges(func() record.RangeSet {
			return view.GetFutureRing().FindResponsibility(view.Self.Position()).Add(n.prune.ListSpareCandidates(view)...)
		})
		previous = view
	}
}
