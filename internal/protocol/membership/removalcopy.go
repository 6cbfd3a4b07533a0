package membership

import (
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// A lost member sends no heartbeat to those that enter its panel, or that lose their disks. Without its missed removals they cannot rule out
// that it has a lease from members which were evicted long ago. So they copy the counts from the rest of its panel.
// That is limited to a network that can be surveyed: a larger one does not replace most of a panel within a departure timeout.

// removalCountCopier runs one copy of missed removals at a time.
type removalCountCopier struct {
	*nodeContext
	directory *memberDirectory
	publisher *localStatePublisher
	views     *viewBuilder
	grants    *leaseGrantor

	isCopying atomic.Bool
	// checkedView is the last view in which the node lacked no count. isCopying protects it.
	checkedView *View
}

// listCountHolders returns the panel of subject, and the joiners and leavers that rank on it.
func listCountHolders(view *View, subject placement.Position) []*identity.Member {
	if view.MemberCount == view.ActiveCount {
		return view.ListPanel(subject)
	}
	return memberview.AppendDistinct(view.ListPanel(subject), view.GetMembers(memberview.SelectPanel(view.PresentRing, subject))...)
}

// needsMissedRemovals reports whether the node keeps the counts of subject even without a heartbeat.
func needsMissedRemovals(view *View, subject placement.Position) bool {
	member := view.GetMember(subject)
	return view.ActiveCount <= memberview.MaxSurveyedCount && member != nil && member.State == identity.StateActive &&
		slices.Contains(listCountHolders(view, subject), view.Self)
}

// startCopy copies the counts that the node needs and lacks, unless a copy is running. It never blocks.
func (c *removalCountCopier) startCopy() {
	if !c.publisher.GetLocalState().IsTableCurrent || !c.publisher.hasLease() || !c.isCopying.CompareAndSwap(false, true) {
		return
	}
	if len(c.listUncounted()) == 0 {
		c.isCopying.Store(false)
		return
	}
	c.runtime.Go(func() {
		defer c.isCopying.Store(false)
		backoff, deadline := newRetryBackoff(c.network), c.runtime.Now().Add(getHeartbeatInterval(c.network))
		for subjects := c.listUncounted(); len(subjects) > 0; subjects = c.listUncounted() {
			if c.runtime.Now() > deadline { // Nobody may have those counts.
				sched.Sleep(c.runtime, c.network.LeaseDuration())
				return
			}
			c.copyCounts(subjects)
			sched.Sleep(c.runtime, backoff.NextDelay())
		}
	})
}

// listUncounted returns the members whose counts the node needs and lacks. Before the first departure, every signer is a witness without them.
func (c *removalCountCopier) listUncounted() (subjects []placement.Position) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	view, table := c.publisher.GetLocalState().View, c.directory.table
	if view == c.checkedView || view.ActiveCount > memberview.MaxSurveyedCount || table.GetTombstoneDigest() == 0 && !table.Retirement.Mark.Marker.IsMarker() {
		return nil
	}
	for _, member := range view.ListMembers() {
		if _, found := c.grants.missedRemovals[member.Position()]; !found && needsMissedRemovals(view, member.Position()) {
			subjects = append(subjects, member.Position())
		}
	}
	if len(subjects) == 0 {
		c.checkedView = view
	}
	return subjects
}

// computeRemovalDigest returns wire.GetMissedRemovals.RemovalDigest. The caller holds mutex.
func (c *removalCountCopier) computeRemovalDigest() wire.Version {
	c.views.flushView()
	return c.publisher.GetLocalState().ComputeActiveDigest() ^ c.directory.table.GetTombstoneDigest() ^ c.grants.revocations.GetDigest()
}

// copyCounts asks the holders of the counts of subjects once.
func (c *removalCountCopier) copyCounts(subjects []placement.Position) {
	c.mutex.Lock()
	digest, view := c.computeRemovalDigest(), c.publisher.GetLocalState().View
	c.mutex.Unlock()
	holders, reports := make([][]*identity.Member, len(subjects)), make([][]lease.MissedRemovals, len(subjects))
	var peers []*identity.Member
	for index, subject := range subjects {
		holders[index] = slices.DeleteFunc(listCountHolders(view, subject), func(member *identity.Member) bool { return member == view.Self })
		peers = memberview.AppendDistinct(peers, holders[index]...)
	}
	fanout := c.client.NewFanout(transport.ClassControl, controlTimeout)
	c.client.SendToAll(fanout, peers, wire.Encode(wire.MethodGetMissedRemovals, &wire.GetMissedRemovals{RemovalDigest: digest, Subjects: subjects}))
	for message, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; message, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		counts, _ := rpc.Decode[[]wire.MissedRemovals](message)
		for index, subject := range subjects {
			if counts == nil || !slices.Contains(holders[index], message.Peer) {
				continue
			}
			if found := slices.IndexFunc(*counts, func(count wire.MissedRemovals) bool { return count.Subject == subject }); found >= 0 {
				reports[index] = append(reports[index], lease.MissedRemovals{EvictedCount: (*counts)[found].EvictedCount, RevokedCount: (*counts)[found].RevokedCount})
			}
		}
	}
	c.storeCounts(digest, subjects, reports)
}

// storeCounts stores the result of reports for each of subjects, unless the node has learned of a removal since it had digest.
func (c *removalCountCopier) storeCounts(digest wire.Version, subjects []placement.Position, reports [][]lease.MissedRemovals) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.computeRemovalDigest() != digest {
		return
	}
	for index, subject := range subjects {
		missed, isValid := lease.CopyMissedRemovals(reports[index])
		if _, found := c.grants.missedRemovals[subject]; isValid && !found {
			if c.grants.missedRemovals[subject] = missed; missed.EvictedCount > 0 {
				c.grants.latestEvictions = nil // The node may have stored the missed ones in another order.
			}
			c.grants.state.NoteChange()
		}
	}
}

// handleGetMissedRemovals answers wire.MethodGetMissedRemovals.
func (c *removalCountCopier) handleGetMissedRemovals(request *wire.GetMissedRemovals) transport.Message {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(request.Subjects) > memberview.MaxSurveyedCount {
		return wire.StatusMalformed.NewReply()
	}
	if c.publisher.GetLocalState().ActiveCount > memberview.MaxSurveyedCount || c.computeRemovalDigest() != request.RemovalDigest {
		return wire.StatusViewMismatch.NewReply()
	}
	var counts []wire.MissedRemovals
	for _, subject := range request.Subjects {
		if missed, found := c.grants.missedRemovals[subject]; found {
			counts = append(counts, wire.MissedRemovals{Subject: subject, EvictedCount: missed.EvictedCount, RevokedCount: missed.RevokedCount})
		}
	}
	return wire.Encode(wire.StatusOK, &counts)
}
