package exchange

import (
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/gossip"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/versiontree"
)

const (
	// MaxUnrequestedCount records cost about as much as the calls that would show which of them the peer needs.
	MaxUnrequestedCount = 16
	// maxClaimWaitCount bounds the waits of a fetch for other exchanges, whose peers may be slow or return records that the node rejects.
	maxClaimWaitCount = 2
)

// exchangeRun is one exchange of tables with peer. Its methods return false if peer has not answered.
type exchangeRun struct {
	*Exchanger
	peer *identity.Member
	// isShared has the IDs of the records that peer has listed, or has been sent or offered.
	isShared map[wire.Version]bool
	// outgoing has records that peer may lack.
	outgoing []*identity.Member
	// disputed has the evictions from peer whose members are still present in the table.
	disputed []*identity.Member
	// hasUnknownVersion reports that a table has replaced a differing record, and no longer finds its successor.
	hasUnknownVersion bool
}

// exchangeRecords is ExchangeTables, and also returns the evictions from peer whose members are still present in the table.
func (e *Exchanger) exchangeRecords(peer *identity.Member) (disputed []*identity.Member, isComplete bool) {
	difference, isCompared := versiontree.Compare(e.table, func(request *wire.CompareMembers) *wire.CompareMembersReply {
		reply, _ := rpc.Decode[wire.CompareMembersReply](e.client.Call(peer, transport.ClassControl, wire.Encode(wire.MethodCompareMembers, request), memberrpc.Timeout))
		return reply
	})
	if !isCompared {
		return nil, false
	}
	run := exchangeRun{Exchanger: e, peer: peer, isShared: difference.PeerVersions}
	for _, version := range difference.OwnVersions {
		if known := e.table.FindByVersion(version); known != nil {
			run.outgoing = append(run.outgoing, known)
		} else {
			run.hasUnknownVersion = true
		}
	}
	missing := run.selectMissing(slices.Sorted(maps.Keys(difference.PeerVersions)))
	if len(missing) > memberrpc.PageSize {
		hasPredecessors := 2*len(difference.OwnVersions) >= len(missing) // Otherwise most of the members are new to the node.
		newer, isDownloaded := e.downloadRecords(peer, slices.Clone(missing), hasPredecessors)
		if !isDownloaded {
			return nil, false
		}
		run.addOutgoing(newer)
		run.selectMissing(missing) // The download omits the records that other exchanges have superseded meanwhile.
		missing = nil
	}
	// The second pass sends the tombstones that supersede records received in the first.
	if !run.fetchRecords(missing, run.takeUnrequested()) || !run.sendOutgoing() || !run.sendOutgoing() {
		return nil, false
	}
	return run.disputed, !run.hasUnknownVersion
}

// selectMissing is Table.SelectMissing. The successors become outgoing.
func (r *exchangeRun) selectMissing(versions []wire.Version) []wire.Version {
	missing, successors := r.table.SelectMissing(versions)
	r.outgoing = append(r.outgoing, successors...)
	return missing
}

func (r *exchangeRun) addOutgoing(members []identity.Member) {
	for index := range members {
		r.outgoing = append(r.outgoing, &members[index])
	}
}

// compactOutgoing removes the duplicates from outgoing, and the records that are shared or no longer in the table.
// A present successor stays in place of its record, because peer may have a tombstone for both.
func (r *exchangeRun) compactOutgoing() {
	for index, member := range r.outgoing {
		if known := r.table.FindMember(member.Position()); known != nil && known.IsPresent() {
			r.outgoing[index] = known
		}
	}
	isListed := map[placement.Position]bool{}
	r.outgoing = slices.DeleteFunc(r.outgoing, func(member *identity.Member) bool {
		known := r.table.FindMember(member.Position())
		if known == nil || identity.CompareMembers(member, known) < 0 || isListed[member.Position()] || r.isShared[membertable.ComputeRecordID(member)] {
			return true
		}
		isListed[member.Position()] = true
		return false
	})
}

// takeUnrequested removes and returns all of outgoing if those are few. Otherwise it takes the node's own record and the revocations,
// which a peer accepts even if it does not have the node as a member. Such a peer accepts no other record before the node's own, so that is first.
func (r *exchangeRun) takeUnrequested() (taken []*identity.Member) {
	r.compactOutgoing()
	isFew := len(r.outgoing) <= MaxUnrequestedCount
	r.outgoing = slices.DeleteFunc(r.outgoing, func(member *identity.Member) bool {
		switch {
		case member.Position() == r.client.Position:
			taken = slices.Insert(taken, 0, member)
		case isFew || member.State == identity.StateRevoked:
			taken = append(taken, member)
		default:
			return false
		}
		r.isShared[membertable.ComputeRecordID(member)] = true
		return true
	})
	return taken
}

// fetchRecords pushes pushed, and requests those of versions, which are at most memberrpc.PageSize, that no other exchange supplies.
func (r *exchangeRun) fetchRecords(versions []wire.Version, pushed []*identity.Member) bool {
	for range maxClaimWaitCount {
		own, others := r.claims.claimVersions(versions, r.gossip.GetOfferTimeout())
		isAnswered := r.transferRecords(own.versions, pushed)
		if r.claims.releaseClaim(own); !isAnswered || len(others) == 0 {
			return isAnswered
		}
		r.claims.awaitClaims(others)
		versions, pushed = r.selectMissing(slices.DeleteFunc(versions, func(version wire.Version) bool { return slices.Contains(own.versions, version) })), nil
	}
	return r.transferRecords(versions, nil)
}

// transferRecords pushes pushed, requests requested, which are at most memberrpc.PageSize, and merges the replies.
func (r *exchangeRun) transferRecords(requested []wire.Version, pushed []*identity.Member) bool {
	for len(pushed)+len(requested) > 0 {
		page := wire.Gossip{Members: memberrpc.CopyMembers(pushed[:min(len(pushed), memberrpc.PageSize)]), Requested: requested, AcceptsChanges: true}
		if pushed, requested = pushed[len(page.Members):], nil; r.callAndMerge(&page) == nil {
			return false
		}
	}
	return true
}

// callAndMerge is callGossip, and merges the records of the reply.
func (r *exchangeRun) callAndMerge(request *wire.Gossip) *wire.Gossip {
	reply := r.callGossip(r.peer, request)
	if reply == nil {
		return nil
	}
	r.hasUnknownVersion = r.hasUnknownVersion || reply.HasUnknownVersion
	r.addOutgoing(r.node.MergePulled(reply.Members, r.peer))
	for index := range reply.Members {
		member := &reply.Members[index]
		if r.isShared[membertable.ComputeRecordID(member)] = true; r.isPendingEviction(member) {
			r.disputed = memberview.ReplaceMember(r.disputed, member)
		}
	}
	return reply
}

// callGossip returns the reply of peer to request, with the unverified records of its changes among Members, or nil.
func (e *Exchanger) callGossip(peer *identity.Member, request *wire.Gossip) *wire.Gossip {
	reply := e.client.CallGossip(peer, request)
	if reply == nil || len(reply.Changes) > len(request.Requested) {
		return nil
	}
	expanded, incomplete := memberrpc.ExpandChanges(reply.Changes, e.table.FindMember)
	if reply.Members = append(reply.Members, expanded...); len(incomplete) == 0 {
		return reply
	}
	// A change may be the successor of a requested record, and have been replaced since. So the request names the same versions again.
	isReceived := map[wire.Version]bool{}
	for index := range reply.Members {
		isReceived[wire.Version(memberbase.ComputeVersion(&reply.Members[index]))] = true
	}
	remaining := slices.DeleteFunc(slices.Clone(request.Requested), func(version wire.Version) bool { return isReceived[version] })
	whole := e.client.CallGossip(peer, &wire.Gossip{Requested: remaining})
	if whole == nil || len(whole.Members) > len(remaining) {
		return nil
	}
	reply.Members, reply.HasUnknownVersion = append(reply.Members, whole.Members...), reply.HasUnknownVersion || whole.HasUnknownVersion
	return reply
}

// sendOutgoing gives peer the records of outgoing, and fetches the tombstones that supersede any. A push does both. But many peers would
// push the same records to a node that is behind, and each would answer that node's push with the same tombstones.
func (r *exchangeRun) sendOutgoing() bool {
	pushed := r.takeUnrequested()
	offered := r.outgoing
	if r.outgoing = nil; !r.transferRecords(nil, pushed) {
		return false
	}
	for page := range slices.Chunk(offered, memberrpc.PageSize) {
		if !r.fetchTombstones(page) || !r.offerRecords(page) {
			return false
		}
	}
	return true
}

// fetchTombstones fetches what peer has for members beyond the records that it has listed.
func (r *exchangeRun) fetchTombstones(members []*identity.Member) bool {
	var unlisted []wire.Version
	for page := range slices.Chunk(members, membertable.TombstonePageSize) {
		positions := make([]placement.Position, len(page))
		for index, member := range page {
			positions[index] = member.Position()
		}
		versions, ok := r.client.RequestVersions(r.peer, positions)
		if !ok {
			return false
		}
		unlisted = append(unlisted, slices.DeleteFunc(versions, func(version wire.Version) bool { return version == 0 || r.isShared[version] })...)
	}
	return r.fetchRecords(r.selectMissing(unlisted), nil)
}

// offerRecords pushes those of members, which are at most memberrpc.PageSize, that are still in the table and that peer requests.
func (r *exchangeRun) offerRecords(members []*identity.Member) bool {
	var offer wire.Gossip
	for _, member := range members {
		if known := r.table.FindMember(member.Position()); known != nil && identity.CompareMembers(member, known) == 0 {
			id := membertable.ComputeRecordID(member)
			offer.Offered, r.isShared[id] = append(offer.Offered, id), true
		}
	}
	if len(offer.Offered) == 0 {
		return true
	}
	reply := r.callGossip(r.peer, &offer)
	if reply != nil && reply.AcceptsChanges && len(reply.Requested) > 0 { // The next reply requests those that peer needs whole.
		reply = r.callAndMerge(memberrpc.NewPush(gossip.SelectRequested(members, reply), true))
	}
	return reply != nil && r.transferRecords(nil, gossip.SelectRequested(members, reply))
}
