package coordinator

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/revocation"
	"github.com/fenwick-commons/fenwick/internal/rules/writequorum"
)

// 4 members have given receipts, and 2 are down. With 3 unaware revoked members the fifth completes no quorum, so it justifies no wait and no 429.
func TestFifthMemberIsAwaitedOnlyIfItCompletesTheQuorum(t *testing.T) {
	for revokedCount, isExpected := range map[int]bool{2: true, 3: false} {
		failed := attempt{group: placement.SpreadPositions(quorum.GroupSize)}
		failed.receipts = writequorum.NewReceiptTally(failed.group, slices.Repeat(revocation.Holders{{State: identity.StateRevoked}}, revokedCount))
		copy(failed.statuses[:], slices.Repeat([]wire.Status{wire.StatusOK}, 4))
		if failed.statuses[4] = wire.StatusNotVoting; failed.isAwaitingCatchUp() != isExpected {
			t.Errorf("with %d revoked members, isAwaitingCatchUp = %t", revokedCount, !isExpected)
		}
		if failed.statuses[4] = wire.StatusBusy; failed.hasResponsiveQuorum(nil) != isExpected {
			t.Errorf("with %d revoked members, hasResponsiveQuorum = %t", revokedCount, !isExpected)
		}
	}
}
