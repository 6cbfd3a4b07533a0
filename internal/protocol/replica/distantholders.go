package replica

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/surplusindex"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// NoteBlockedPruner lists the keys of pruner, which cannot prune in the cell of key, if it is too distant for reads to ask it. It never blocks.
func (s *Server) NoteBlockedPruner(pruner *identity.Member, key record.Key) {
	view := s.Membership.GetLocalState().View
	if !view.Responsibility.Contains(key) {
		return
	}
	cell := view.Ring.FindCell(record.Range{First: key, Last: record.FullRange.Last})
	isPruner := func(member *identity.Member) bool { return member.Position() == pruner.Position() }
	if slices.ContainsFunc(view.ListNearby(key, nil), isPruner) && slices.ContainsFunc(view.ListNearby(cell.Range.Last, nil), isPruner) {
		return
	}
	keys := view.Responsibility[view.Responsibility.Search(key)]
	if s.surplusIndex.ClaimListing(pruner.Position(), keys, s.Runtime.Now()) {
		s.Runtime.Go(func() { s.listSurplus(pruner, keys) })
	}
}

// listSurplus finishes or cancels the claimed listing of the records that holder has in keys.
func (s *Server) listSurplus(holder *identity.Member, keys record.Range) {
	var missing []record.Key
	for remainder, hasMore := keys, true; hasMore && len(missing) <= surplusindex.MaxKeysPerHolder; {
		page, _ := rpc.Decode[wire.ListReply](s.Summaries.Call(holder, wire.Encode(wire.MethodList, &record.RangeSet{remainder})))
		if page == nil || slices.ContainsFunc(page.Entries, func(entry record.Entry) bool { return !remainder.Contains(entry.Key) }) {
			s.surplusIndex.CancelListing(holder.Position(), keys)
			return
		}
		for _, entry := range page.Entries {
			if !s.Store.Has(entry.Key) {
				missing = append(missing, entry.Key)
			}
		}
		if len(page.Entries) < wire.MaxListCount {
			break
		}
		remainder, hasMore = remainder.After(page.Entries[wire.MaxListCount-1].Key)
	}
	s.surplusIndex.FinishListing(holder.Position(), keys, missing)
}

// nameDistantHolders returns the reply with status to a read of key, which the store lacks. Its body has the positions of the distant members to ask.
func (s *Server) nameDistantHolders(key record.Key, status wire.Status) transport.Message {
	positions, isListed := s.surplusIndex.FindHolders(key, s.Runtime.Now(), func(position placement.Position) voting.Presence {
		return s.Membership.FindPresence(voting.Tenure{Position: position}, record.Span(key))
	})
	if isListed {
		status = wire.StatusListed
	}
	reply := status.NewReply()
	for _, position := range positions {
		reply.Body = append(reply.Body, position[:]...)
	}
	return reply
}
