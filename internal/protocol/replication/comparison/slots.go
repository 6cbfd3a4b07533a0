package comparison

import (
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/intake"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// The ranks of transfers. That of a cell with fewer than quorum.Proof holders is their number.
const (
	// rankSmall is for up to SmallDifferenceBytes, which delay no other transfer by much.
	rankSmall = intake.RankSmall
	// SmallDifferenceBytes is the largest difference that one source supplies as fast as several.
	SmallDifferenceBytes = 1 << 20
	// rankUpdate is for a cell that a returner has to update before it may take it over. Surplus waits for that, but not for a catch-up.
	rankUpdate  = quorum.Proof
	rankCatchUp = rankUpdate + 1
	rankRepair  = rankCatchUp + 1
	rankCopy    = rankRepair + 1
)

// admitComparison blocks until the comparison of a cell in state may start. Cells that have not been compared yet go first, and complete ones last.
func (s *Service) admitComparison(state voting.State) (release func()) {
	return s.Scheduler.Admit(qos.Work{Class: qos.WorkComparison, Rank: int(max(state, voting.StateFetching))})
}

// acquireSlot waits until the cell may transfer the difference between remote and local, and sets the rank of that transfer.
func (c *comparison) acquireSlot(remote, local wire.Summary) (release func()) {
	class, rank, holderCount := qos.WorkBulkTransfer, rankRepair, c.estimateHolderCount()
	switch {
	case c.isCopy && 2*local.Bytes >= remote.Bytes:
		rank = rankUpdate
	case c.isCopy:
		rank = rankCopy
	case holderCount < quorum.Proof:
		class, rank = qos.WorkUrgentTransfer, holderCount
	case c.localState.Ledger.GetState(c.cell.Range) == voting.StateCatchingUp:
		class, rank = qos.WorkUrgentTransfer, rankCatchUp
	}
	if remote.Count-local.Count <= listThreshold {
		if class = qos.WorkSmallTransfer; remote.Bytes-local.Bytes <= SmallDifferenceBytes {
			rank = rankSmall
		}
	}
	c.fetcher.rank = rank
	return c.service.Scheduler.Admit(qos.Work{Class: class, Rank: rank})
}

// estimateHolderCount returns the other responsive members of the group, less those that have replaced a departed member.
func (c *comparison) estimateHolderCount() int {
	departedCount := 0
	for _, named := range c.ownReport.FormerHolders {
		if c.localState.GetMember(named.Tenure.Position) == nil {
			departedCount++
		}
	}
	return c.service.Client.CountResponsive(c.fetcher.sources) - max(departedCount-1, 0)
}
