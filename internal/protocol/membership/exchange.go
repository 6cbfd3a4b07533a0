package membership

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// tableExchanger reconciles the table with those of peers, and answers their gossip.
type tableExchanger struct {
	*nodeContext
	state     *stateStore
	directory *memberDirectory
	publisher *localStatePublisher
	gossip    *gossiper
	views     *viewBuilder
	merger    *recordMerger
	revoker   *revocationHandler
	sealer    *Sealer

	// downloadMutex keeps exchanges with several peers from fetching the same records.
	downloadMutex sched.Mutex
	claims        fetchClaims

	exchangesMutex sync.Mutex // protects exchanges
	// exchanges has, for each exchange of tables in progress, the tasks that wait for it.
	exchanges map[identity.PublicKey][]*exchangeWaiter
}

// exchangeWaiter has the result of exchangeTables once done has been notified.
type exchangeWaiter struct {
	done       sched.Signal
	isComplete bool
}

// SyncTable exchanges member records with peer in both directions, or joins an exchange that is in progress.
// The returned signal is notified when the exchange has ended. SyncTable never blocks.
func (e *tableExchanger) SyncTable(peer *identity.Member) sched.Signal {
	return e.startExchange(peer).done
}

func (e *tableExchanger) startExchange(peer *identity.Member) *exchangeWaiter {
	added, publicKey := &exchangeWaiter{done: e.runtime.NewSignal()}, peer.Certificate.PublicKey
	e.exchangesMutex.Lock()
	defer e.exchangesMutex.Unlock()
	if e.exchanges[publicKey] = append(e.exchanges[publicKey], added); len(e.exchanges[publicKey]) == 1 {
		e.runtime.Go(func() {
			isComplete := e.exchangeTables(peer)
			e.views.refreshView()
			e.exchangesMutex.Lock()
			defer e.exchangesMutex.Unlock()
			for _, waiter := range e.exchanges[publicKey] {
				waiter.isComplete = isComplete
				waiter.done.Notify()
			}
			delete(e.exchanges, publicKey)
		})
	}
	return added
}

// SyncTableOnMismatch calls SyncTable if reply shows that the peer's table differs, and returns nil otherwise.
func (e *tableExchanger) SyncTableOnMismatch(reply rpc.Reply) sched.Signal {
	if status := reply.GetStatus(); status != wire.StatusViewMismatch && status != wire.StatusUnknownPeer {
		return nil
	}
	return e.SyncTable(reply.Peer)
}

// exchangeTables reports whether peer has answered every request.
func (e *tableExchanger) exchangeTables(peer *identity.Member) bool {
	_, isComplete := e.exchangeRecords(peer)
	return isComplete
}

// isPendingEviction reports whether member is an eviction that would supersede a present member of the table.
func (e *tableExchanger) isPendingEviction(member *identity.Member) bool {
	if len(member.Evictions) == 0 {
		return false
	}
	known := e.directory.FindMember(member.Position())
	return known != nil && known.IsPresent() && identity.CompareMembers(member, known) > 0
}

// handleGossip answers wire.MethodGossip.
func (e *tableExchanger) handleGossip(senderKey identity.PublicKey, request *wire.Gossip) transport.Message {
	if max(len(request.Members), len(request.Requested), len(request.Offered)) > gossipPageSize {
		return wire.StatusMalformed.NewReply()
	}
	var reply wire.Gossip
	members, isMember, err := e.merger.mergePushed(senderKey, request.Members)
	e.revoker.noteHandOverContact(senderKey, request.Members)
	if isMember {
		reply.Requested = e.acceptOffers(request.Offered)
	}
	if request.IsSaveRequired {
		if err != nil || !e.mayConfirm(senderKey, request.Members) {
			return wire.StatusRefused.NewReply()
		}
		e.views.refreshView() // The sender may have entered the node's groups, and an earlier save may take long.
		if err := e.state.saveChanges(); err != nil {
			e.logger.Warn("cannot save the member table", "error", err)
			return wire.StatusDiskFailed.NewReply()
		}
		localState := e.publisher.GetLocalState()
		reply.Unconfirmed, reply.IsActivationUnconfirmed = localState.Unconfirmed, localState.IsActivationUnconfirmed
		if len(request.Members) > 0 && request.Members[0].State == identity.StateActive {
			members = append(members, copyMembers(e.views.refreshView().ListPanel(e.position))...) // The newcomer learns of others that have entered it.
			e.sealer.updatePanels()
		}
	}
	newerCount := len(members)
	for _, version := range slices.Compact(slices.Sorted(slices.Values(request.Requested))) {
		// The reply already has the records that supersede pushed ones.
		if known := e.directory.findByVersion(version); known != nil && !slices.ContainsFunc(members[:newerCount], func(newer identity.Member) bool {
			return newer.Signature == known.Signature && identity.CompareMembers(&newer, known) == 0
		}) {
			members = append(members, *known)
		}
	}
	reply.Members = members
	return wire.Encode(wire.StatusOK, &reply)
}

// acceptOffers returns those of offered that the node neither has nor awaits from another peer.
func (e *tableExchanger) acceptOffers(offered []wire.Version) []wire.Version {
	if len(offered) == 0 {
		return nil
	}
	missing := slices.DeleteFunc(offered, func(id wire.Version) bool { return e.directory.findByVersion(id) != nil || e.claims.isClaimed(id) })
	return e.gossip.recent.acceptOffers(missing, e.runtime.Now(), e.gossip.getOfferTimeout())
}

// mayConfirm reports whether the node may confirm to the peer with senderKey that it has saved pushed.
func (e *tableExchanger) mayConfirm(senderKey identity.PublicKey, pushed []identity.Member) bool {
	if len(pushed) > 0 && pushed[0].State == identity.StateRevoked {
		return e.publisher.GetLocalState().Self.IsPresent()
	}
	// A checkpoint that covers the marker of the snapshot may not list the records of an omitted tenure that enters a group later.
	sender := e.directory.FindSender(senderKey)
	return sender != nil && (!sender.IsPresent() || !e.publisher.GetLocalState().GetSnapshot().Omits(membertable.GetTenure(sender)))
}
