// Package revoked has what follows a revocation outside the table: its delivery, the log of who has learned of it, the revoked node's
// view of the network for its hand-over, and the allowance that each receiver gives that node.
//
// Invariants:
//   - A revoked node saves its revocation before it acknowledges it.
//   - The table that a revoked node copies for its hand-over is verified, and never enters its own.
//   - A charge against an allowance is durable before the record is stored.
package revoked

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

// The table of a revoked node need not converge to the network's: it may have evictions that the network never accepted,
// and be unable to verify those that the network has. So the groups of a hand-over come from a copy of a member's table.

// Table is the member table. Its methods are safe for concurrent use, and return nil for a record that it lacks.
type Table interface {
	FindMember(placement.Position) *identity.Member
	FindByVersion(wire.Version) *identity.Member
	IsKeyRevoked(identity.PublicKey) bool
	ListRevocations(identity.PublicKey) []*identity.Member
	// ListRevokedRecords returns the last record of each revoked member from before its revocation, ascending by position.
	ListRevokedRecords() []*identity.Member
}

// Node is what a HandOver needs of the node's other jobs.
type Node interface {
	GetView() *memberview.View
	RefreshView() *memberview.View
	// SaveChanges returns once every stored record is durable.
	SaveChanges() error
}

// HandOver delivers revocations, and finds the network for a node that is revoked itself.
type HandOver struct {
	client    *memberrpc.Client
	exchanger *exchange.Exchanger
	table     Table
	node      Node
	key       identity.PrivateKey

	// handOverContact, if not nil, is the latest member that has pushed its record to this node since its revocation.
	handOverContact atomic.Pointer[identity.Member]
	// forwardedContact, if not nil, is the latest member that another revoked one has named. That key may be stolen, so it replaces no other contact.
	forwardedContact atomic.Pointer[identity.Member]
}

// NewHandOver returns the HandOver of the node with key.
func NewHandOver(client *memberrpc.Client, exchanger *exchange.Exchanger, table Table, node Node, key identity.PrivateKey) *HandOver {
	return &HandOver{client: client, exchanger: exchanger, table: table, node: node, key: key}
}

func (r *HandOver) hasRevokedKey(member *identity.Member) bool {
	return r.table.IsKeyRevoked(member.Certificate.PublicKey)
}

// BuildHandOverView returns the view of a random member that answers, or nil. previous is an earlier result, or nil.
// A wrong view only delays the hand-over, because each receiver refuses the keys that are not its own.
func (r *HandOver) BuildHandOverView(previous *memberview.View) *memberview.View {
	own := r.node.GetView()
	contactLists := [][]*identity.Member{r.client.Bootstrap, own.ListMembers(), own.ListEvicted()}
	if previous != nil {
		contactLists = append(contactLists, previous.ListMembers())
	}
	for _, contact := range []*identity.Member{r.handOverContact.Load(), r.forwardedContact.Load()} {
		if contact != nil {
			contactLists = append(contactLists, []*identity.Member{contact})
		}
	}
	fanout := r.client.NewFanout(transport.ClassControl, memberrpc.Timeout)
	for _, contacts := range contactLists {
		for _, contact := range memberrpc.DrawSample(r.client.Runtime, slices.DeleteFunc(slices.Clone(contacts), r.hasRevokedKey), memberrpc.SampleSize) {
			fanout.Send(contact, wire.MethodPing.NewRequest())
		}
	}
	var running []*identity.Member
	for reply, ok := fanout.ReceiveUnlessStalled(memberrpc.Timeout); ok; reply, ok = fanout.ReceiveUnlessStalled(memberrpc.Timeout) {
		if reply.GetStatus() == wire.StatusOK {
			running = append(running, reply.Peer)
		}
	}
	if len(running) == 0 {
		return nil
	}
	source := memberrpc.DrawSample(r.client.Runtime, running, 1)[0]
	r.exchanger.SyncTable(source).Wait(memberrpc.Timeout) // Either table may lack revocations.
	members := slices.DeleteFunc(r.fetchTable(source), func(member *identity.Member) bool { return !member.IsPresent() || r.hasRevokedKey(member) })
	sourceIndex := slices.IndexFunc(members, func(member *identity.Member) bool {
		return member.Certificate.PublicKey == source.Certificate.PublicKey
	})
	if sourceIndex < 0 {
		return nil
	}
	r.notifyRevokedPeers(members[sourceIndex])
	return memberview.New(own.Self, members, own.Ring.GetRingCount())
}

// notifyRevokedPeers sends contact, and their revocations, to the revoked members that are connected to this node.
// It may be the only one on its side of a partition that has an address of the network.
func (r *HandOver) notifyRevokedPeers(contact *identity.Member) {
	for _, peer := range r.table.ListRevokedRecords() {
		if revocation := r.table.FindMember(peer.Position()); revocation != nil && r.client.IsConnected(peer) {
			r.client.PushMembers([]*identity.Member{peer}, []*identity.Member{contact, revocation, r.table.FindMember(r.client.Position)})
		}
	}
}

// fetchTable returns the records of peer other than tombstones, ascending by position, or nil if a request fails or a record is invalid.
func (r *HandOver) fetchTable(peer *identity.Member) []*identity.Member {
	request := wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{})
	listing, _ := rpc.Decode[wire.CompareMembersReply](r.client.Call(peer, transport.ClassControl, request, memberrpc.Timeout))
	if listing == nil {
		return nil
	}
	members := map[placement.Position]*identity.Member{}
	var missing []wire.Version
	for _, version := range listing.Versions {
		if known := r.table.FindByVersion(version); known != nil && membertable.ComputeRecordID(known) == version {
			members[known.Position()] = known
		} else {
			missing = append(missing, version)
		}
	}
	for page := range slices.Chunk(missing, memberrpc.PageSize) {
		reply, _ := rpc.Decode[wire.Gossip](r.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: page}), memberrpc.Timeout))
		if reply == nil || len(reply.Members) != len(page) {
			return nil
		}
		for _, member := range reply.Members {
			if member.Verify(r.client.Network.Authority) != nil || member.IsPresent() && r.client.Network.CheckRingCount(member.Certificate) != nil {
				return nil
			}
			members[member.Position()] = &member
		}
	}
	return slices.SortedFunc(maps.Values(members), membertable.ComparePositions)
}

// NoteContact keeps the first of pushed if this node is revoked, and that is the sender or comes from another revoked member.
// The table may have only an evicted record of it, with an old address.
func (r *HandOver) NoteContact(senderKey identity.PublicKey, pushed []identity.Member) {
	if len(pushed) == 0 || !r.table.IsKeyRevoked(r.client.PublicKey) || r.hasRevokedKey(&pushed[0]) || pushed[0].Verify(r.client.Network.Authority) != nil {
		return
	}
	if pushed[0].Certificate.PublicKey == senderKey {
		r.handOverContact.Store(new(pushed[0]))
	} else if r.table.IsKeyRevoked(senderKey) {
		r.forwardedContact.Store(new(pushed[0]))
	}
}

// AcknowledgeRevocation signs that this node, whose key is revoked, has reached stage. It reports whether a member of view,
// a result of BuildHandOverView, has saved that, or no revocation needs it.
func (r *HandOver) AcknowledgeRevocation(view *memberview.View, stage identity.HandOverStage) bool {
	var acknowledged []identity.Member
	for _, revocation := range r.table.ListRevocations(r.client.PublicKey) {
		if revocation.GetRevocationKind() == identity.RevocationPlain {
			acknowledged = append(acknowledged, revocation.Acknowledge(r.client.Network.Authority, r.key, stage))
		}
	}
	if len(acknowledged) == 0 {
		return true
	}
	// A node that forgot its revocation in a power loss would vote again.
	return r.node.SaveChanges() == nil && r.deliverRevocations(view.ListPanel(r.client.Position), acknowledged)
}

// revocationDeliveryTimeout is below the limit of a call of api.Node.
const revocationDeliveryTimeout = 20 * time.Second

// ConfirmRevocations follows their storage, and returns an error unless another present member has saved each of revocations.
// This node may be cut off, or among the revoked ones and about to be stopped.
func (r *HandOver) ConfirmRevocations(revocations []identity.Member) error {
	if !r.deliverRevocations(r.node.RefreshView().ListPanel(r.client.Position), revocations) {
		return errors.New("no other member has confirmed the revocations; use the gateway of a member that is connected and not revoked")
	}
	return nil
}

// deliverRevocations reports whether, for each of revocations, another present member among panel has saved it.
func (r *HandOver) deliverRevocations(panel []*identity.Member, revocations []identity.Member) bool {
	deadline := r.client.Runtime.Now().Add(revocationDeliveryTimeout)
	for page := range slices.Chunk(revocations, memberrpc.PageSize) {
		fanout := r.client.NewFanout(transport.ClassControl, memberrpc.Timeout)
		r.client.SendToAll(fanout, panel, wire.Encode(wire.MethodGossip, &wire.Gossip{Members: page, IsSaveRequired: true}))
		for isSaved := false; !isSaved; {
			reply, ok := fanout.Receive(memberrpc.Timeout)
			if !ok || r.client.Runtime.Now() > deadline {
				return false
			}
			isSaved = reply.GetStatus() == wire.StatusOK
		}
	}
	return true
}
