package prune

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// minEvaluationInterval spaces the evaluations of one request. A catch-up changes the local state hundreds of times.
const minEvaluationInterval = 10 * time.Millisecond

// awaitingPruner is an unanswered request of wire.MethodAwaitProver.
type awaitingPruner struct {
	position placement.Position
	// signal is notified of each new local state, and when the request is superseded.
	signal sched.Signal
}

// prunerList has at most one request of each pruner. It is safe for concurrent use.
type prunerList struct {
	mutex   sync.Mutex // protects the fields below
	pruners []*awaitingPruner
	// isNotified reports that a task passes each new local state on.
	isNotified bool
	// No request starts an exchange of tables before nextExchangeAt.
	nextExchangeAt sched.Instant
}

// tryStartExchange returns true at most once per interval. One exchange usually ends the waits of all pruners.
func (l *prunerList) tryStartExchange(now sched.Instant, interval time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now < l.nextExchangeAt {
		return false
	}
	l.nextExchangeAt = now.Add(interval)
	return true
}

// add supersedes the previous request of the same pruner. It reports whether added is the first request ever.
func (l *prunerList) add(added *awaitingPruner) (isFirst bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.pruners, func(other *awaitingPruner) bool { return other.position == added.position })
	if index >= 0 {
		l.pruners[index].signal.Notify()
		l.pruners = slices.Delete(l.pruners, index, index+1)
	}
	l.pruners, isFirst, l.isNotified = append(l.pruners, added), !l.isNotified, true
	return isFirst
}

func (l *prunerList) contains(pruner *awaitingPruner) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.pruners, pruner)
}

func (l *prunerList) remove(removed *awaitingPruner) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pruners = slices.DeleteFunc(l.pruners, func(other *awaitingPruner) bool { return other == removed })
}

// forwardNotifications passes each notification of source on to all requests. It never returns.
func (l *prunerList) forwardNotifications(source sched.Signal) {
	for {
		source.Wait(sched.Forever)
		l.mutex.Lock()
		for _, pruner := range l.pruners {
			pruner.signal.Notify()
		}
		l.mutex.Unlock()
	}
}

// HandleAwaitProver answers wire.MethodAwaitProver, once this node can serve one of the cells or getAwaitTimeout has passed.
func (s *Service) HandleAwaitProver(sender *identity.Member, request *wire.AwaitProver) transport.Message {
	if !request.IsValid() {
		return wire.StatusMalformed.NewReply()
	}
	pruner := &awaitingPruner{position: sender.Position(), signal: s.Runtime.NewSignal()}
	if s.pruners.add(pruner) {
		source := s.Membership.Subscribe()
		s.Runtime.Go(func() { s.pruners.forwardNotifications(source) })
	}
	defer s.pruners.remove(pruner)
	deadline, exchangeAt := s.Runtime.Now().Add(s.getAwaitTimeout()), s.Runtime.Now().Add(s.getMaxViewDelay())
	for {
		ready, hasOtherView := s.findReadyCells(request.Cells)
		now, checkAt := s.Runtime.Now(), deadline
		if ready.Count() > 0 || now >= deadline || !s.pruners.contains(pruner) {
			return wire.Encode(wire.StatusOK, &wire.AwaitProverReply{Ready: ready})
		}
		// The reply does not tell the pruner why a cell is not ready, and gossip has passed a member that was paused or stopped.
		if hasOtherView && now < exchangeAt {
			checkAt = min(exchangeAt, deadline)
		} else if hasOtherView && s.pruners.tryStartExchange(now, s.getMaxViewDelay()) {
			s.Membership.SyncTable(sender)
			exchangeAt = deadline
		}
		sched.Sleep(s.Runtime, minEvaluationInterval)
		pruner.signal.Wait(checkAt.Sub(s.Runtime.Now()))
	}
}

// findReadyCells returns the cells that this node can serve, and whether its view has another group for any.
// It calls NoteRefusedChallenge for those in which it cannot vote.
func (s *Service) findReadyCells(cells []wire.AwaitedCell) (_ proof.Bitmap, hasOtherView bool) {
	ready, freeBytes := proof.NewBitmap(len(cells)), s.Account.GetAvailableBytes(quota.PriorityRepair)
	for index, cell := range cells {
		if _, status := s.checkLocalState(cell.Range, cell.Group); status != wire.StatusOK {
			s.NoteRefusedChallenge(cell.Range)
			hasOtherView = hasOtherView || status == wire.StatusViewMismatch
		} else if max(freeBytes, 0) >= int64(cell.MinFreeBytes) {
			ready.Set(index)
		}
	}
	return ready, hasOtherView
}
