package node

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

// runRangeUpdates tells the store each change of the keys that the node retains.
func (n *Node) runRangeUpdates() {
	var retained record.RangeSet
	for changed := n.membership.Subscribe(); ; changed.Wait(sched.Forever) {
		if current := n.membership.GetStanding().Retained; !slices.Equal(current, retained) {
			retained = current
			n.store.SetRanges(retained)
		}
	}
}
