package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

const (
	// maxUnrequestedCount records cost about as much as the calls that would show which of them the peer needs.
	maxUnrequestedCount = 16
	// maxClaimWaitCount bounds the waits of a fetch for other exchanges, whose peers may be slow or return records that the node rejects.
	maxClaimWaitCount = 2
)

// exchangeRun is one exchange of tables with peer. Its methods return false if peer has not answered.
type exchangeRun struct {
	*tableExchanger
	peer *identity.Member
	// isShared has the IDs of the records that peer has listed, or has been sent or offered.
	isShared map[wire.Version]bool
	// outgoing has records that peer may lack.
	outgoing []*identity.Member
	// disputed has the evictions from peer whose members are still present in the table.
	disputed []*identity.Member
}

// exchangeRecords is exchangeTables, and also returns the evictions from peer whose members are still present in the table.
func (e *tableExchanger) exchangeRecords(peer *identity.Member) (disputed []*identity.Member, isComplete bool) {
	request := wire.Encode(wire.MethodCompareMembers, &wire.CompareMembers{Digests: e.directory.getDigests()})
	difference, _ := rpc.Decode[wire.CompareMembersReply](e.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if difference == nil || len(difference.Buckets) > wire.BucketCount {
		return nil, false
	}
	run := exchangeRun{tableExchanger: e, peer: peer, isShared: make(map[wire.Version]bool, len(difference.Versions))}
	for _, version := range difference.Versions {
		run.isShared[version] = true
	}
	for _, known := range e.directory.listEntries(difference.Buckets) {
		if !run.isShared[known.Version] {
			run.outgoing = append(run.outgoing, known.Member)
		}
	}
	missing := run.selectMissing(slices.Compact(slices.Sorted(slices.Values(difference.Versions))))
	if len(missing) > gossipPageSize {
		newer, isDownloaded := e.downloadRecords(peer, slices.Clone(missing))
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
	return run.disputed, true
}

// selectMissing removes the versions of the table from versions, and those that it supersedes. Their successors become outgoing.
func (r *exchangeRun) selectMissing(versions []wire.Version) []wire.Version {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.DeleteFunc(versions, func(version wire.Version) bool {
		if r.directory.table.FindVersion(version) != nil {
			return true
		}
		successor := r.directory.table.FindSuccessor(version)
		if successor != nil {
			r.outgoing = append(r.outgoing, successor)
		}
		return successor != nil
	})
}

func (r *exchangeRun) addOutgoing(members []identity.Member) {
	for index := range members {
		r.outgoing = append(r.outgoing, &members[index])
	}
}

// compactOutgoing removes the duplicates from outgoing, and the records that are shared or no longer in the table.
func (r *exchangeRun) compactOutgoing() {
	isListed := map[placement.Position]bool{}
	r.outgoing = slices.DeleteFunc(r.outgoing, func(member *identity.Member) bool {
		known := r.directory.FindMember(member.Position())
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
	isFew := len(r.outgoing) <= maxUnrequestedCount
	r.outgoing = slices.DeleteFunc(r.outgoing, func(member *identity.Member) bool {
		switch {
		case member.Position() == r.position:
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

// fetchRecords pushes pushed, and requests those of versions, which are at most gossipPageSize, that no other exchange supplies.
func (r *exchangeRun) fetchRecords(versions []wire.Version, pushed []*identity.Member) bool {
	for range maxClaimWaitCount {
		own, others := r.claims.claimVersions(versions, r.gossip.getOfferTimeout())
		isAnswered := r.transferRecords(own.versions, pushed)
		if r.claims.releaseClaim(own); !isAnswered || len(others) == 0 {
			return isAnswered
		}
		r.claims.awaitClaims(others)
		versions, pushed = r.selectMissing(slices.DeleteFunc(versions, func(version wire.Version) bool { return slices.Contains(own.versions, version) })), nil
	}
	return r.transferRecords(versions, nil)
}

// transferRecords pushes pushed, requests requested, which are at most gossipPageSize, and merges the replies.
func (r *exchangeRun) transferRecords(requested []wire.Version, pushed []*identity.Member) bool {
	for len(pushed)+len(requested) > 0 {
		page := wire.Gossip{Members: copyMembers(pushed[:min(len(pushed), gossipPageSize)]), Requested: requested}
		pushed, requested = pushed[len(page.Members):], nil
		reply := r.callGossip(&page)
		if reply == nil {
			return false
		}
		newer, _ := r.merger.merge(reply.Members, originPulled, r.peer)
		r.addOutgoing(newer)
		for index := range reply.Members {
			member := &reply.Members[index]
			if r.isShared[membertable.ComputeRecordID(member)] = true; r.isPendingEviction(member) {
				r.disputed = replaceMember(r.disputed, member)
			}
		}
	}
	return true
}

func (r *exchangeRun) callGossip(request *wire.Gossip) *wire.Gossip {
	reply, _ := rpc.Decode[wire.Gossip](r.client.Call(r.peer, transport.ClassControl, wire.Encode(wire.MethodGossip, request), controlTimeout))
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
	for page := range slices.Chunk(offered, gossipPageSize) {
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
		versions, ok := r.requestVersions(r.peer, positions)
		if !ok {
			return false
		}
		unlisted = append(unlisted, slices.DeleteFunc(versions, func(version wire.Version) bool { return version == 0 || r.isShared[version] })...)
	}
	return r.fetchRecords(r.selectMissing(unlisted), nil)
}

// offerRecords pushes those of members, which are at most gossipPageSize, that are still in the table and that peer requests.
func (r *exchangeRun) offerRecords(members []*identity.Member) bool {
	var offer wire.Gossip
	for _, member := range members {
		if known := r.directory.FindMember(member.Position()); known != nil && identity.CompareMembers(member, known) == 0 {
			id := membertable.ComputeRecordID(member)
			offer.Offered, r.isShared[id] = append(offer.Offered, id), true
		}
	}
	if len(offer.Offered) == 0 {
		return true
	}
	reply := r.callGossip(&offer)
	return reply != nil && r.transferRecords(nil, selectRequested(members, reply))
}
