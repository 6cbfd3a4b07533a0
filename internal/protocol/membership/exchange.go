package membership

import (
	"maps"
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

// exchangeRecords is exchangeTables, and also returns the evictions from peer whose members are still present in the table.
func (e *tableExchanger) exchangeRecords(peer *identity.Member) (disputed []*identity.Member, isComplete bool) {
	request := wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{Digests: e.directory.getDigests()})
	difference, _ := rpc.Decode[wire.CompareMembersReply](e.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if difference == nil || len(difference.Buckets) > wire.BucketCount {
		return nil, false
	}
	unmatched := make(map[wire.Version]bool, len(difference.Versions))
	for _, version := range difference.Versions {
		unmatched[version] = true
	}
	var offered []identity.Member
	for _, known := range e.directory.listEntries(difference.Buckets) {
		if !unmatched[known.Version] {
			offered = append(offered, *known.Member)
		}
		delete(unmatched, known.Version)
	}
	// A peer that does not have this node as a member accepts no other record before the node's own.
	if index := slices.IndexFunc(offered, func(member identity.Member) bool { return member.Position() == e.position }); index > 0 {
		offered[0], offered[index] = offered[index], offered[0]
	}
	requested := slices.Sorted(maps.Keys(unmatched))
	if len(requested) > gossipPageSize {
		newer, isDownloaded := e.downloadRecords(peer, requested)
		if !isDownloaded {
			return nil, false
		}
		isSuperseded := func(member identity.Member) bool {
			return e.directory.findByVersion(membertable.ComputeRecordID(&member)) == nil
		}
		offered, requested = append(slices.DeleteFunc(offered, isSuperseded), newer...), nil
	}
	// The second pass sends the tombstones that supersede records received in the first.
	for range 2 {
		var corrections []identity.Member
		for len(offered)+len(requested) > 0 {
			page := wire.Gossip{Members: offered[:min(len(offered), gossipPageSize)], Requested: requested[:min(len(requested), gossipPageSize)]}
			offered, requested = offered[len(page.Members):], requested[len(page.Requested):]
			reply, _ := rpc.Decode[wire.Gossip](e.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, &page), controlTimeout))
			if reply == nil {
				return nil, false
			}
			newer, _ := e.merger.merge(reply.Members, originPulled, peer)
			corrections = append(corrections, newer...)
			for index := range reply.Members {
				if member := &reply.Members[index]; e.isPendingEviction(member) {
					disputed = replaceMember(disputed, member)
				}
			}
		}
		offered = corrections
	}
	return disputed, true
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
		reply.Requested = e.gossip.recent.acceptOffers(request.Offered, e.runtime.Now())
	}
	if request.IsSaveRequired {
		if err != nil || !e.mayConfirm(senderKey, request.Members) {
			return wire.StatusRefused.NewReply()
		}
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
	for _, version := range slices.Compact(slices.Sorted(slices.Values(request.Requested))) {
		if known := e.directory.findByVersion(version); known != nil {
			members = append(members, *known)
		}
	}
	reply.Members = members
	return wire.Encode(wire.StatusOK, &reply)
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
