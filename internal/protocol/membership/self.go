package membership

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// ownRecordWriter signs and stores the successors of the node's own record.
type ownRecordWriter struct {
	*nodeContext
	state     *statestore.Store
	directory *memberDirectory
	publisher *localStatePublisher
	gossip    *gossip.Spreader
	views     *viewBuilder
	merger    *recordMerger
	leases    *leaseHolder

	// mutex protects the fields below.

	addresses []string
	intent    lifecycle.Intent
}

// initializeSelf follows the load of the table, and gives the node a current record with certificate.
func (w *ownRecordWriter) initializeSelf(certificate identity.Certificate, shouldRejoin bool) error {
	if own := w.directory.getSelf(); own == nil {
		w.signSelf(identity.Member{Certificate: certificate, Incarnation: w.directory.table.Generation.GetFounderIncarnation() + 1, State: identity.StateJoining})
	} else if own.Certificate != certificate && own.Certificate.PublicKey == certificate.PublicKey {
		return errors.New(`the certificate file is not the one with which this node joined; "fenwick admit --gateway" for its public key prints that one`)
	} else if own.Certificate != certificate {
		return errors.New(describePositionConflict(w.position, own.Certificate.PublicKey))
	}
	if shouldRejoin {
		w.intent = lifecycle.IntentRejoin
	} else if w.directory.getSelf().State == identity.StateDeparted {
		w.intent = lifecycle.IntentStayOut
	}
	w.repairSelf()
	return nil
}

// SetAddresses publishes the node's addresses if they have changed. That needs no lease. An empty list keeps the published ones.
func (w *ownRecordWriter) SetAddresses(addresses []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.addresses = addresses
	if w.repairSelf() {
		w.views.publishView()
	}
}

// SetExtent publishes extent, if the node's record is still expected. Like a new address, that needs no lease and supersedes no change of state.
func (w *ownRecordWriter) SetExtent(expected *identity.Member, extent placement.Extent) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.directory.getSelf() != expected || !expected.IsPresent() || w.leases.isDuplicated {
		return
	}
	next := expected.WithAddresses(w.selectAddresses(expected))
	next.SetExtent(extent)
	w.storeSelf(new(next.Sign(w.network.Authority, w.key)))
	w.views.publishView()
}

// ErrStaleEvent means that the node's record has changed, or does not allow the event.
var ErrStaleEvent = errors.New("the event does not apply to the node's record")

// ApplyEvent publishes the node's record after event, if that record is still expected and allows event.
func (w *ownRecordWriter) ApplyEvent(expected *identity.Member, event lifecycle.Event) error {
	return w.changeSelf(expected, event, nil, func(*identity.Member) {})
}

// TakeOver reports whether it has applied lifecycle.EventTakeOver. The node has not copied the keys in stale, and votes there only after a comparison.
func (w *ownRecordWriter) TakeOver(expected *identity.Member, reach, stale record.RangeSet) bool {
	return w.changeSelf(expected, lifecycle.EventTakeOver, stale, func(next *identity.Member) { next.Reach = reach }) == nil
}

func (w *ownRecordWriter) changeSelf(expected *identity.Member, event lifecycle.Event, stale record.RangeSet, complete func(next *identity.Member)) error {
	next, isAllowed := lifecycle.ApplyEvent(*expected, event)
	if !isAllowed || w.directory.FindMember(w.position) != expected {
		return ErrStaleEvent
	}
	complete(&next)
	signed := w.signSuccessor(next)
	publish := func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.directory.getSelf() != expected {
			return ErrStaleEvent
		}
		if signed.State != expected.State {
			w.logger.Info("changed state", "from", expected.State, "to", signed.State)
		}
		if signed.State == identity.StateDeparted {
			w.intent = lifecycle.IntentStayOut
		}
		if event == lifecycle.EventActivate && w.publisher.GetLocalState().missedActivations.IsOutdated() { // This table vouches for nothing.
			w.publisher.updateLocalState(func(localState *LocalState) { localState.addMissedActivation(w.position) })
		}
		w.storeSelf(signed)
		w.views.publishViewWith(stale)
		return nil
	}
	if event.IsExit() {
		return w.state.SaveBefore(membertable.SavedMember{Member: signed, StoredAtUnix: w.runtime.WallTime().Unix()}, publish)
	}
	return publish()
}

// signSuccessor signs next with the following state sequence number.
func (w *ownRecordWriter) signSuccessor(next identity.Member) *identity.Member {
	next.Sequence++
	return new(next.Sign(w.network.Authority, w.key))
}

// signSelf is storeSelf for next with the current addresses.
func (w *ownRecordWriter) signSelf(next identity.Member) {
	next.Addresses = w.selectAddresses(&next)
	w.storeSelf(w.signSuccessor(next))
}

// beginTenure is signSelf for next with a new incarnation, which it raises to the floor of the latest membership snapshot.
func (w *ownRecordWriter) beginTenure(next identity.Member) {
	next.Incarnation = max(next.Incarnation, w.directory.table.Retirement.Mark.Floor)
	w.signSelf(next)
}

// storeSelf stores and announces the node's record. The caller holds mutex and then calls publishView.
func (w *ownRecordWriter) storeSelf(signed *identity.Member) {
	w.merger.storeMember(signed)
	w.gossip.Announce(signed)
	w.state.RequestSave()
}

// selectAddresses returns the addresses for the successor of own. The caller holds mutex.
func (w *ownRecordWriter) selectAddresses(own *identity.Member) []string {
	if len(w.addresses) == 0 {
		return own.Addresses
	}
	return w.addresses[:min(len(w.addresses), identity.MaxAddressCount)]
}

// repairSelf supersedes a record of the running node that says it has departed, or that has other addresses. Neither puts the node
// into a group, however old its table is. The caller holds mutex, and calls publishView if the result is true.
func (w *ownRecordWriter) repairSelf() bool {
	own := w.directory.getSelf()
	isDiskFailed := !own.IsPresent() && w.publisher.GetLocalState() != nil && w.isUnfit() // The store is opened after the first local state.
	if next, isReturning := lifecycle.DecideReturn(*own, w.intent, isDiskFailed); isReturning {
		w.logger.Info("returning after a departure", "incarnation", own.Incarnation, "state", next.State)
		w.leases.holder.Basis = lease.Basis{}
		w.beginTenure(next)
		return true
	}
	addresses := w.selectAddresses(own)
	if !own.IsPresent() || slices.Equal(own.Addresses, addresses) || w.leases.isDuplicated {
		return false
	}
	w.storeSelf(new(own.WithAddresses(addresses).Sign(w.network.Authority, w.key)))
	return true
}

// retryReturn ends the absence of an evicted node whose disk was hung, and works again.
func (w *ownRecordWriter) retryReturn() {
	if w.publisher.GetLocalState().Self.IsPresent() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.repairSelf() {
		w.views.publishView()
	}
}

// HasLeft reports whether the node has finished a leave on this disk, and stays out.
func (w *ownRecordWriter) HasLeft() bool {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.intent == lifecycle.IntentStayOut
}

// raiseIncarnation requires mutex.
func (w *ownRecordWriter) raiseIncarnation() {
	next := *w.directory.getSelf()
	next.Incarnation++
	w.beginTenure(next)
	w.views.publishView()
	w.publisher.heartbeatSignal.Notify()
}
