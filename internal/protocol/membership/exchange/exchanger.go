// Package exchange reconciles the member table with that of a peer, in both directions.
//
// Invariants:
//   - After a complete exchange, the node has been given each record that the peer had at its start, or a later one. Of the tombstones,
//     it gets only those that supersede a record of its own; package catchup copies the rest.
//   - An exchange is incomplete if either table has replaced a differing record and no longer finds its successor. A peer of 216cdb68 does not report that.
//   - It stores no record itself. Node verifies each one.
//   - Concurrent exchanges request each record once, unless a peer is slow.
package exchange

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/versiontree"
)

// Table is the member table. Its methods are safe for concurrent use, and return nil for a record that it lacks.
type Table interface {
	versiontree.Table
	FindMember(placement.Position) *identity.Member
	// FindByVersion returns the record with a version, or one that has recently superseded it.
	FindByVersion(wire.Version) *identity.Member
	ListMembers() []*identity.Member
	// SelectMissing removes the versions of the table from versions, and those that it supersedes, whose successors it returns.
	SelectMissing(versions []wire.Version) (missing []wire.Version, successors []*identity.Member)
}

// Node verifies and stores what an exchange receives.
type Node interface {
	GetView() *memberview.View
	// RefreshView returns once the view has every stored record.
	RefreshView() *memberview.View
	// MergePulled stores the valid records among members, a reply of peer, and returns the known records that supersede any.
	MergePulled(members []identity.Member, peer *identity.Member) (newer []identity.Member)
	// VerifyPulled and StorePulled are the two steps of MergePulled.
	VerifyPulled(members []identity.Member, peer *identity.Member) (accepted []*identity.Member, newer []identity.Member)
	StorePulled(accepted []*identity.Member)
}

// Exchanger runs the exchanges of one node.
type Exchanger struct {
	client *memberrpc.Client
	table  Table
	node   Node
	gossip *gossip.Spreader

	// downloadMutex keeps exchanges with several peers from fetching the same records.
	downloadMutex sched.Mutex
	claims        fetchClaims
	requests      syncRequests
	recentSenders recentSenders

	exchangesMutex sync.Mutex // protects exchanges
	// exchanges has, for each exchange of tables in progress, the tasks that wait for it.
	exchanges map[identity.PublicKey][]*exchangeWaiter
}

// NewExchanger returns an Exchanger. It does not request the records that spreader has just requested.
func NewExchanger(client *memberrpc.Client, table Table, node Node, spreader *gossip.Spreader) *Exchanger {
	return &Exchanger{
		client: client, table: table, node: node, gossip: spreader,
		downloadMutex: sched.NewMutex(client.Runtime), exchanges: map[identity.PublicKey][]*exchangeWaiter{},
		claims: fetchClaims{runtime: client.Runtime, byVersion: map[wire.Version]*fetchClaim{}},
	}
}

// exchangeWaiter has the result of ExchangeTables once done has been notified.
type exchangeWaiter struct {
	done       sched.Signal
	isComplete bool
}

// SyncTable exchanges member records with peer in both directions, or joins an exchange that is in progress.
// The returned signal is notified when the exchange has ended. SyncTable never blocks.
func (e *Exchanger) SyncTable(peer *identity.Member) sched.Signal {
	return e.startExchange(peer).done
}

// SyncTableAndWait is SyncTable, and returns the result of ExchangeTables.
func (e *Exchanger) SyncTableAndWait(peer *identity.Member) bool {
	waiter := e.startExchange(peer)
	waiter.done.Wait(sched.Forever)
	return waiter.isComplete
}

func (e *Exchanger) startExchange(peer *identity.Member) *exchangeWaiter {
	waiter := &exchangeWaiter{done: e.client.Runtime.NewSignal()}
	e.joinExchange(peer, waiter)
	return waiter
}

// joinExchange makes added wait for the exchange with peer, and starts one unless it is in progress.
func (e *Exchanger) joinExchange(peer *identity.Member, added *exchangeWaiter) {
	publicKey := peer.Certificate.PublicKey
	e.exchangesMutex.Lock()
	defer e.exchangesMutex.Unlock()
	if e.exchanges[publicKey] = append(e.exchanges[publicKey], added); len(e.exchanges[publicKey]) == 1 {
		e.client.Runtime.Go(func() {
			isComplete := e.ExchangeTables(peer)
			e.node.RefreshView()
			e.exchangesMutex.Lock()
			defer e.exchangesMutex.Unlock()
			for _, waiter := range e.exchanges[publicKey] {
				waiter.isComplete = isComplete
				waiter.done.Notify()
			}
			delete(e.exchanges, publicKey)
		})
	}
}

// ExchangeTables runs an exchange that begins after the call, and reports whether it is complete.
func (e *Exchanger) ExchangeTables(peer *identity.Member) bool {
	_, isComplete := e.exchangeRecords(peer)
	return isComplete
}

// isPendingEviction reports whether member is an eviction that would supersede a present member of the table.
func (e *Exchanger) isPendingEviction(member *identity.Member) bool {
	if len(member.Evictions) == 0 {
		return false
	}
	known := e.table.FindMember(member.Position())
	return known != nil && known.IsPresent() && identity.CompareMembers(member, known) > 0
}

// AcceptOffers returns those of offered that the node neither has nor awaits from another peer.
func (e *Exchanger) AcceptOffers(offered []wire.Version) []wire.Version {
	if len(offered) == 0 {
		return nil
	}
	// Most offers repeat a recent one, which is cheaper to find than a record of the table.
	missing, _ := e.table.SelectMissing(e.gossip.AcceptOffers(slices.DeleteFunc(offered, e.claims.isClaimed)))
	return missing
}

// AddRequested adds the records that request asks for to reply, which already has those that supersede the pushed ones.
func (e *Exchanger) AddRequested(reply, request *wire.Gossip) {
	newer := reply.Members
	for _, version := range slices.Compact(slices.Sorted(slices.Values(request.Requested))) {
		if known := e.table.FindByVersion(version); known == nil {
			reply.HasUnknownVersion = true
		} else if !slices.ContainsFunc(newer, func(member identity.Member) bool {
			return member.Signature == known.Signature && identity.CompareMembers(&member, known) == 0
		}) {
			reply.AddRecord(known, request.AcceptsChanges)
		}
	}
}

// intervalPerMember bounds how long a missed gossip message stays unrepaired, up to half a lease.
// In a large network some record is always in flight, so the digests differ in every round of heartbeats.
const intervalPerMember = 5 * time.Millisecond

// GetInterval returns the least time between two exchanges that only differing digests cause.
func GetInterval(network *identity.Network, view *memberview.View) time.Duration {
	return min(time.Duration(view.MemberCount)*intervalPerMember, network.LeaseDuration()/2)
}
