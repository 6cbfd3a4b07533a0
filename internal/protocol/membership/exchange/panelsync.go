package exchange

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
)

// maxSyncedJoinerCount bounds the joining members that SyncMembers asks.
const maxSyncedJoinerCount = 32

const evictionPollInterval = 50 * time.Millisecond

// SyncWithPanel exchanges tables with each member of the panel, publishes the result, and reports whether any exchange has succeeded.
// A lease does not show that the table is current. A silent member costs memberrpc.Timeout.
func (e *Exchanger) SyncWithPanel() bool {
	return e.syncWithAll(e.node.GetView().ListPanel(e.client.Position), e.ExchangeTables)
}

func (e *Exchanger) syncWithAll(peers []*identity.Member, exchange func(*identity.Member) bool) bool {
	var hasSucceeded atomic.Bool
	tasks := sched.NewTaskGroup(e.client.Runtime, max(1, len(peers)))
	for _, member := range peers {
		tasks.Go(func() {
			if exchange(member) {
				hasSucceeded.Store(true)
			}
		})
	}
	tasks.Wait()
	e.node.RefreshView()
	return hasSucceeded.Load()
}

// exchangeAndAwaitEvictions is ExchangeTables, and fails unless the table has each eviction from peer within memberrpc.Timeout.
// The node polls its panel about those whose votes do not verify. A forged one fails only the exchange with its reporter.
func (e *Exchanger) exchangeAndAwaitEvictions(peer *identity.Member) bool {
	disputed, isComplete := e.exchangeRecords(peer)
	for deadline := e.client.Runtime.Now().Add(memberrpc.Timeout); slices.ContainsFunc(disputed, e.isPendingEviction); sched.Sleep(e.client.Runtime, evictionPollInterval) {
		if e.client.Runtime.Now() > deadline {
			return false
		}
	}
	return isComplete
}

// SyncMembers is SyncWithPanel for the authority, which counts members in this table. If the whole panel is lost, the joiners that replace it are asked.
func (e *Exchanger) SyncMembers() error {
	self := e.node.GetView().Self
	syncWithPanel := func() bool {
		return e.syncWithAll(e.node.GetView().ListPanel(e.client.Position), e.exchangeAndAwaitEvictions)
	}
	isSynced := syncWithPanel()
	if !isSynced {
		joiners := slices.DeleteFunc(e.table.ListMembers(), func(member *identity.Member) bool {
			return member.GetState() != identity.StateJoining || member.Position() == e.client.Position
		})
		isSynced = e.syncWithAll(joiners[:min(len(joiners), maxSyncedJoinerCount)], e.exchangeAndAwaitEvictions)
	}
	// A peer sends an evicted node no departures of others until it has joined again.
	switch current := e.node.GetView().Self; {
	case current.GetState() == identity.StateDeparted:
		return errors.New("the node has departed, so its member table may be outdated; use the gateway of a member")
	case !isSynced || current.Incarnation != self.Incarnation && !syncWithPanel():
		return errors.New("no other member has answered, or the evictions that they report are unconfirmed, so the member table may be outdated; use the gateway of another member that is connected")
	}
	return nil
}
