package membership

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// maxSyncedJoinerCount bounds the joining members that SyncMembers asks.
const maxSyncedJoinerCount = 32

const evictionPollInterval = 50 * time.Millisecond

// SyncWithPanel exchanges tables with each member of the panel, publishes the result, and reports whether any exchange has succeeded.
// A lease does not show that the table is current. A silent member costs controlTimeout.
func (e *tableExchanger) SyncWithPanel() bool {
	return e.syncWithAll(e.publisher.GetLocalState().ListPanel(e.position), e.exchangeTables)
}

func (e *tableExchanger) syncWithAll(peers []*identity.Member, exchange func(*identity.Member) bool) bool {
	var hasSucceeded atomic.Bool
	tasks := sched.NewTaskGroup(e.runtime, max(1, len(peers)))
	for _, member := range peers {
		tasks.Go(func() {
			if exchange(member) {
				hasSucceeded.Store(true)
			}
		})
	}
	tasks.Wait()
	e.views.refreshView()
	return hasSucceeded.Load()
}

// exchangeAndAwaitEvictions is exchangeTables, and fails unless the table has each eviction from peer within controlTimeout.
// pollDisputes stores those whose votes do not verify. A forged one fails only the exchange with its reporter.
func (e *tableExchanger) exchangeAndAwaitEvictions(peer *identity.Member) bool {
	disputed, isComplete := e.exchangeRecords(peer)
	for deadline := e.runtime.Now().Add(controlTimeout); slices.ContainsFunc(disputed, e.isPendingEviction); sched.Sleep(e.runtime, evictionPollInterval) {
		if e.runtime.Now() > deadline {
			return false
		}
	}
	return isComplete
}

// SyncMembers is SyncWithPanel for the authority, which counts members in this table. If the whole panel is lost, the joiners that replace it are asked.
func (e *tableExchanger) SyncMembers() error {
	self := e.publisher.GetLocalState().Self
	syncWithPanel := func() bool {
		return e.syncWithAll(e.publisher.GetLocalState().ListPanel(e.position), e.exchangeAndAwaitEvictions)
	}
	isSynced := syncWithPanel()
	if !isSynced {
		joiners := slices.DeleteFunc(e.directory.ListMembers(), func(member *identity.Member) bool {
			return member.GetState() != identity.StateJoining || member.Position() == e.position
		})
		isSynced = e.syncWithAll(joiners[:min(len(joiners), maxSyncedJoinerCount)], e.exchangeAndAwaitEvictions)
	}
	// A peer sends an evicted node no departures of others until it has joined again.
	switch current := e.publisher.GetLocalState().Self; {
	case current.GetState() == identity.StateDeparted:
		return errors.New("the node has departed, so its member table may be outdated; use the gateway of a member")
	case !isSynced || current.Incarnation != self.Incarnation && !syncWithPanel():
		return errors.New("no other member has answered, or the evictions that they report are unconfirmed, so the member table may be outdated; use the gateway of another member that is connected")
	}
	return nil
}
