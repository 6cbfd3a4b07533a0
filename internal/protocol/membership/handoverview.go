package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// The table of a revoked node need not converge to the network's: it may have evictions that the network never accepted,
// and be unable to verify those that the network has. So the groups of a hand-over come from a copy of a member's table.

// revocationHandler spreads the authority's revocations, and finds the network for a node that is revoked itself.
type revocationHandler struct {
	*nodeContext
	state     *stateStore
	directory *memberDirectory
	publisher *localStatePublisher
	views     *viewBuilder
	merger    *recordMerger
	exchanger *tableExchanger

	// handOverContact, if not nil, is the latest member that has pushed its record to this node since its revocation.
	handOverContact atomic.Pointer[identity.Member]
	// forwardedContact, if not nil, is the latest member that another revoked one has named. That key may be stolen, so it replaces no other contact.
	forwardedContact atomic.Pointer[identity.Member]
}

// BuildHandOverView returns the view of a random member that answers, or nil. previous is an earlier result, or nil.
// A wrong view only delays the hand-over, because each receiver refuses the keys that are not its own.
func (r *revocationHandler) BuildHandOverView(previous *View) *View {
	own := r.publisher.GetLocalState().View
	contactLists := [][]*identity.Member{r.bootstrap, own.Members, own.Evicted}
	if previous != nil {
		contactLists = append(contactLists, previous.Members)
	}
	for _, contact := range []*identity.Member{r.handOverContact.Load(), r.forwardedContact.Load()} {
		if contact != nil {
			contactLists = append(contactLists, []*identity.Member{contact})
		}
	}
	fanout := r.client.NewFanout(transport.ClassControl, controlTimeout)
	for _, contacts := range contactLists {
		for _, contact := range drawSample(r.runtime, slices.DeleteFunc(slices.Clone(contacts), r.directory.hasRevokedKey), gossipFanout) {
			fanout.Send(contact, wire.MethodPing.NewRequest())
		}
	}
	var running []*identity.Member
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		if reply.GetStatus() == wire.StatusOK {
			running = append(running, reply.Peer)
		}
	}
	if len(running) == 0 {
		return nil
	}
	source := drawSample(r.runtime, running, 1)[0]
	r.exchanger.SyncTable(source).Wait(controlTimeout) // Either table may lack revocations.
	members := slices.DeleteFunc(r.fetchTable(source), func(member *identity.Member) bool { return !member.IsPresent() || r.directory.hasRevokedKey(member) })
	sourceIndex := slices.IndexFunc(members, func(member *identity.Member) bool {
		return member.Certificate.PublicKey == source.Certificate.PublicKey
	})
	if sourceIndex < 0 {
		return nil
	}
	r.notifyRevokedPeers(members[sourceIndex])
	return memberview.New(own.Self, members, own.PresentRing)
}

// notifyRevokedPeers sends contact, and their revocations, to the revoked members that are connected to this node.
// It may be the only one on its side of a partition that has an address of the network.
func (r *revocationHandler) notifyRevokedPeers(contact *identity.Member) {
	r.mutex.RLock()
	revoked := slices.SortedFunc(maps.Values(r.directory.table.RevokedRecords), membertable.ComparePositions)
	r.mutex.RUnlock()
	for _, peer := range revoked {
		if revocation := r.directory.FindMember(peer.Position()); revocation != nil && r.client.IsConnected(peer) {
			r.pushMembers([]*identity.Member{peer}, []*identity.Member{contact, revocation, r.directory.FindMember(r.position)})
		}
	}
}

// fetchTable returns the records of peer other than tombstones, ascending by position, or nil if a request fails or a record is invalid.
func (r *revocationHandler) fetchTable(peer *identity.Member) []*identity.Member {
	request := wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{})
	listing, _ := rpc.Decode[wire.CompareMembersReply](r.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if listing == nil {
		return nil
	}
	members := map[placement.Position]*identity.Member{}
	var missing []wire.Version
	for _, version := range listing.Versions {
		if known := r.directory.findByVersion(version); known != nil && membertable.ComputeRecordID(known) == version {
			members[known.Position()] = known
		} else {
			missing = append(missing, version)
		}
	}
	for page := range slices.Chunk(missing, gossipPageSize) {
		reply, _ := rpc.Decode[wire.Gossip](r.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: page}), controlTimeout))
		if reply == nil || len(reply.Members) != len(page) {
			return nil
		}
		for _, member := range reply.Members {
			if member.Verify(r.network.Authority) != nil || member.IsPresent() && r.network.CheckRingCount(member.Certificate) != nil {
				return nil
			}
			members[member.Position()] = &member
		}
	}
	return slices.SortedFunc(maps.Values(members), membertable.ComparePositions)
}

// noteHandOverContact keeps the first of pushed if this node is revoked, and that is the sender or comes from another revoked member.
// The table may have only an evicted record of it, with an old address.
func (r *revocationHandler) noteHandOverContact(senderKey identity.PublicKey, pushed []identity.Member) {
	if len(pushed) == 0 || !r.directory.IsKeyRevoked(r.key.Public()) || r.directory.hasRevokedKey(&pushed[0]) || pushed[0].Verify(r.network.Authority) != nil {
		return
	}
	if pushed[0].Certificate.PublicKey == senderKey {
		r.handOverContact.Store(new(pushed[0]))
	} else if r.directory.IsKeyRevoked(senderKey) {
		r.forwardedContact.Store(new(pushed[0]))
	}
}

// AcknowledgeRevocation signs that this node, whose key is revoked, has reached stage. It reports whether a member of view,
// a result of BuildHandOverView, has saved that, or no revocation needs it.
func (r *revocationHandler) AcknowledgeRevocation(view *View, stage identity.HandOverStage) bool {
	var acknowledged []identity.Member
	for _, revocation := range r.directory.listRevocations(r.key.Public()) {
		if revocation.GetRevocationKind() == identity.RevocationPlain {
			acknowledged = append(acknowledged, revocation.Acknowledge(r.network.Authority, r.key, stage))
		}
	}
	if len(acknowledged) == 0 {
		return true
	}
	// A node that forgot its revocation in a power loss would vote again.
	return r.state.saveChanges() == nil && r.deliverRevocations(view.ListPanel(r.position), acknowledged)
}

// ApplyRevocations verifies, stores and spreads revocations.
func (r *revocationHandler) ApplyRevocations(revocations []identity.Member) error {
	for index := range revocations {
		if state := revocations[index].State; state != identity.StateRevoked {
			return fmt.Errorf("record at index %d has state %.32q, expected %q", index, state, identity.StateRevoked)
		}
	}
	_, err := r.merger.merge(revocations, originLocal, nil)
	r.state.requestSave()
	return err
}

// revocationDeliveryTimeout is below the limit of a call of api.Node.
const revocationDeliveryTimeout = 20 * time.Second

// ConfirmRevocations follows ApplyRevocations, and returns an error unless another present member has saved each of revocations.
// This node may be cut off, or among the revoked ones and about to be stopped.
func (r *revocationHandler) ConfirmRevocations(revocations []identity.Member) error {
	if !r.deliverRevocations(r.views.refreshView().ListPanel(r.position), revocations) {
		return errors.New("no other member has confirmed the revocations; use the gateway of a member that is connected and not revoked")
	}
	return nil
}

// deliverRevocations reports whether, for each of revocations, another present member among panel has saved it.
func (r *revocationHandler) deliverRevocations(panel []*identity.Member, revocations []identity.Member) bool {
	deadline := r.runtime.Now().Add(revocationDeliveryTimeout)
	for page := range slices.Chunk(revocations, gossipPageSize) {
		fanout := r.client.NewFanout(transport.ClassControl, controlTimeout)
		r.sendToAll(fanout, panel, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: page, IsSaveRequired: true}))
		for isSaved := false; !isSaved; {
			reply, ok := fanout.Receive(controlTimeout)
			if !ok || r.runtime.Now() > deadline {
				return false
			}
			isSaved = reply.GetStatus() == wire.StatusOK
		}
	}
	return true
}
