package population

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestVicinityHasDistantNeighborsByIdentity(t *testing.T) {
	p := &Population{config: Config{RingCount: 2}}
	p.authority = p.deriveKey(0)
	members := p.admitMembers(4000)
	slices.SortFunc(members, func(a, b *identity.Member) int { return a.Position().Compare(b.Position()) })
	// The gap on each side of the node is about 20 times the mean.
	node, active := &members[100].Certificate, slices.Concat(members[:80], members[121:])
	near := newVicinity(nil, node, active, p.config.RingCount)
	for _, neighbor := range []placement.Position{active[79].Position(), active[80].Position()} {
		if !near.isAnyNear(near.panelPoints, neighbor) {
			t.Errorf("the neighbor at %s is outside the vicinity of %s", neighbor, node.Position)
		}
	}
}
