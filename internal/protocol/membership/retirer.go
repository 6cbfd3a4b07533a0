package membership

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// retirer is the task that brings the table into line with the latest snapshot. It starts with the first snapshot.
type retirer struct {
	*nodeContext
	state     *statestore.Store
	directory *memberDirectory
	publisher *localStatePublisher
	views     *viewBuilder
	merger    *recordMerger
	own       *ownRecordWriter

	signal sched.Signal
	start  sync.Once
	// appliedSet and appliedGeneration are the inputs of the table's RetirementState. The mutex of state protects them.
	appliedSet        *identity.StatementSet
	appliedGeneration identity.Generation
}

// requestPass never blocks.
func (r *retirer) requestPass() {
	if len(r.features.GetSet().List(identity.KindSnapshot)) > 0 {
		r.start.Do(func() { r.runtime.Go(r.run) })
		r.signal.Notify()
	}
}

// applyIfSnapshotExists returns once the view has the marker of the node's statements.
func (r *retirer) applyIfSnapshotExists() {
	if len(r.features.GetSet().List(identity.KindSnapshot)) > 0 {
		r.applyStatements()
	}
}

func (r *retirer) run() {
	for backoff := newRetryBackoff(r.network); ; {
		if r.runPass() {
			r.signal.Wait(sched.Forever)
			backoff.Reset()
			continue
		}
		// A node without a lease waits for this. One with a lease can only be waiting for another member.
		if backoff.Max = newRetryBackoff(r.network).Max; r.publisher.hasLease() {
			backoff.Max = r.network.LeaseDuration()
		}
		r.signal.Wait(sched.AddJitter(r.runtime, backoff.NextDelay()))
	}
}

// runPass reports whether the table has no retired record left, and the node's own tenure is not omitted.
func (r *retirer) runPass() (isFinished bool) {
	r.applyStatements()
	isOmitted := r.renewOwnTenure()
	retired := r.listRetiredMembers()
	confirmed := r.confirmRemovals(retired)
	if len(confirmed) > 0 {
		r.merger.storeMembers(slices.DeleteFunc(slices.Clone(confirmed), r.tryRenewNewcomer), originHistory)
		r.applyStatements()
	}
	return !isOmitted && len(confirmed) == len(retired)
}

// applyStatements applies the latest snapshot, and removes the retired tombstones.
func (r *retirer) applyStatements() {
	r.state.Lock() // Neither a save nor a change of the generation may come between the steps.
	defer r.state.Unlock()
	set, generation, state := r.features.GetSet(), r.directory.GetGeneration(), r.publisher.GetLocalState().Retirement
	if set != r.appliedSet || generation != r.appliedGeneration {
		r.appliedSet, r.appliedGeneration, state = set, generation, state.ApplyStatements(set, generation)
	}
	r.updateMutex.Lock()
	defer r.updateMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.directory.table.Retirement
	r.directory.table.Retirement = state
	r.directory.finishRecovery()
	removedCount := r.directory.table.RemoveRetiredTombstones(r.position)
	if removedCount > 0 || state.Mark != previous.Mark {
		r.logger.Info("applied a membership snapshot", "floor", state.Mark.Floor, "retired_count", removedCount)
		r.state.RequestRewrite() // The log cannot describe a removal.
	}
	if removedCount > 0 || state != previous {
		r.views.publishView()
	}
}

// renewOwnTenure raises the incarnation of a node that the snapshot omits, and reports whether that has to wait.
// Only a lease shows that the node has not been evicted.
func (r *retirer) renewOwnTenure() (isOmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.directory.getSelf().IsPresent() || !r.directory.table.Retirement.Snapshot.Omits(membertable.GetTenure(r.directory.getSelf())) {
		return false
	}
	if !r.publisher.hasLease() {
		return true
	}
	r.own.raiseIncarnation()
	return false
}

// tryRenewNewcomer reports whether evicted is the node's first record, and raises its incarnation in place of that eviction.
// Every newcomer starts below the floor. As returners, 5 newcomers in one group would need rule 3.
func (r *retirer) tryRenewNewcomer(evicted *identity.Member) bool {
	if evicted.Position() != r.position {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	self := r.directory.getSelf()
	if r.directory.tableState != lifecycle.TableInitial || self.Signature != evicted.Signature || self.GetState() != identity.StateJoining {
		return false
	}
	r.publisher.changeLedger((*voting.Ledger).DoubtEarlierTenures)
	r.own.raiseIncarnation()
	return true
}

// listRetiredMembers returns the present members that the snapshot retires.
func (r *retirer) listRetiredMembers() []*identity.Member {
	view := r.views.refreshView()
	var retired []placement.Position
	for member := range view.WalkSummaries() {
		if view.GetSnapshot().Retires(membertable.ToTenure(member)) {
			retired = append(retired, member.Position)
		}
	}
	return view.GetMembers(retired)
}

// confirmRemovals returns an eviction for each of retired that the node's peers have forgotten. Its only vote is a placeholder.
func (r *retirer) confirmRemovals(retired []*identity.Member) (evicted []*identity.Member) {
	if len(retired) == 0 {
		return nil
	}
	peers := r.selectPeers()
	for page := range slices.Chunk(retired, wire.MaxRetirementQueryCount) {
		var tallies []retirement.RemovalTally
		tallies, peers = r.pollPeers(peers, page)
		for index, tally := range tallies {
			if tally.IsConfirmed() {
				member := *page[index]
				member.Evictions = make([]identity.EvictionVote, 1)
				evicted = append(evicted, &member)
			}
		}
	}
	return evicted
}

// selectPeers returns the node's panel, and a few members that are not retired. In an old table, most of the panel may be.
func (r *retirer) selectPeers() []*identity.Member {
	view := r.publisher.GetLocalState().View
	listed := slices.DeleteFunc(view.ListMembers(), func(member *identity.Member) bool {
		return member == view.Self || member.State != identity.StateActive || view.GetSnapshot().Retires(membertable.GetTenure(member))
	})
	return memberview.AppendDistinct(view.ListPanel(r.position), r.client.DrawResponsive(listed, quorum.Intersecting)...)
}

// pollPeers returns a tally for each of retired, and those of peers that have answered.
func (r *retirer) pollPeers(peers, retired []*identity.Member) (tallies []retirement.RemovalTally, responsive []*identity.Member) {
	var request wire.ConfirmRetirement
	for _, member := range retired {
		request.Tenures = append(request.Tenures, membertable.GetTenure(member))
	}
	tallies, fanout := make([]retirement.RemovalTally, len(retired)), r.client.NewFanout(transport.ClassControl, controlTimeout)
	r.client.SendToAll(fanout, peers, wire.Encode(wire.MethodConfirmRetirement, &request))
	for message, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; message, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		reply, _ := rpc.Decode[wire.ConfirmRetirementReply](message)
		if reply == nil || len(reply.IsForgotten) != len(retired) {
			continue
		}
		responsive = append(responsive, message.Peer)
		for index, isForgotten := range reply.IsForgotten {
			tallies[index].AddAnswer(isForgotten, reply.HasLease)
		}
	}
	return tallies, responsive
}

// handleConfirm answers wire.MethodConfirmRetirement. A table that is not established lacks members for other reasons.
func (r *retirer) handleConfirm(request *wire.ConfirmRetirement) transport.Message {
	if len(request.Tenures) > wire.MaxRetirementQueryCount {
		return wire.StatusMalformed.NewReply()
	} else if !r.directory.HasEstablishedTable() {
		return wire.StatusNotVoting.NewReply()
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.directory.table.ConfirmRetirement(request, r.publisher.hasLease())
}
