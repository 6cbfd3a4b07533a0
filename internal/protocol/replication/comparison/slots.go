package comparison

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/intake"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Every cell that needs a comparison starts it at once, because identical cells cost one summary each. Only a cell that differs takes a slot,
// which bounds the lists in memory. The pools are separate, so that no copy of hours delays a catch-up or a record at risk.
const (
	// smallSlotCount is for cells that lack at most listThreshold records. It covers all cells of a node on 32 rings.
	smallSlotCount = 512
	// urgentSlotCount is for cells that the node cannot vote in or that have few copies, and bulkSlotCount for all others.
	urgentSlotCount = 12
	bulkSlotCount   = 12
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

// transferSlots has one pool for each kind of difference.
type transferSlots struct{ small, urgent, bulk *slotPool }

func newTransferSlots(runtime sched.Runtime) transferSlots {
	newPool := func(count int) *slotPool { return &slotPool{runtime: runtime, freeCount: count} }
	return transferSlots{small: newPool(smallSlotCount), urgent: newPool(urgentSlotCount), bulk: newPool(bulkSlotCount)}
}

// acquireSlot waits until the cell may transfer the difference between remote and local, and sets the rank of that transfer.
func (c *comparison) acquireSlot(remote, local wire.Summary) (release func()) {
	slots, holderCount := c.service.slots, c.estimateHolderCount()
	pool, rank := slots.bulk, rankRepair
	switch {
	case c.isCopy && 2*local.Bytes >= remote.Bytes:
		rank = rankUpdate
	case c.isCopy:
		rank = rankCopy
	case holderCount < quorum.Proof:
		pool, rank = slots.urgent, holderCount
	case c.localState.Ledger.GetState(c.cell.Range) == voting.StateCatchingUp:
		pool, rank = slots.urgent, rankCatchUp
	}
	if remote.Count-local.Count <= listThreshold {
		if pool = slots.small; remote.Bytes-local.Bytes <= SmallDifferenceBytes {
			rank = rankSmall
		}
	}
	c.fetcher.rank = rank
	return pool.acquire(rank)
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

// slotPool is a semaphore that serves the waiter with the lowest rank first, and equal ranks in order of arrival.
type slotPool struct {
	runtime sched.Runtime

	mutex     sync.Mutex // protects the fields below
	freeCount int
	waiters   []slotWaiter // ascending by rank
}

type slotWaiter struct {
	rank    int
	granted sched.Signal
}

func (p *slotPool) acquire(rank int) (release func()) {
	granted := p.runtime.NewSignal()
	p.mutex.Lock()
	if p.freeCount > 0 {
		p.freeCount--
		granted.Notify()
	} else {
		index, _ := slices.BinarySearchFunc(p.waiters, rank+1, func(waiter slotWaiter, rank int) int { return waiter.rank - rank })
		p.waiters = slices.Insert(p.waiters, index, slotWaiter{rank, granted})
	}
	p.mutex.Unlock()
	granted.Wait(sched.Forever)
	return p.release
}

func (p *slotPool) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiters) == 0 {
		p.freeCount++
		return
	}
	p.waiters[0].granted.Notify()
	p.waiters = slices.Delete(p.waiters, 0, 1)
}
