package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/catchup"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/contacts"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/exchange"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

const (
	maxHeartbeatInterval = 10 * time.Second
	firstRetryInterval   = 100 * time.Millisecond
	// maxRetryInterval is how long a node that was cut off may take to notice that it is connected again.
	maxRetryInterval = 3 * time.Second
	// partialTimeoutDivisor bounds the part of a heartbeat interval by which a failed partial round delays the full one.
	partialTimeoutDivisor = 4
)

func getHeartbeatInterval(network *identity.Network) time.Duration {
	return min(network.LeaseDuration()/4, maxHeartbeatInterval)
}

// computeRoundTimeout returns how long a round waits for its replies. Without a lease it grows with retryDelay,
// the result of rpc.Client.GetRetryDelay, because a reply after the timeout starts no lease.
func computeRoundTimeout(network *identity.Network, hasLease bool, retryDelay time.Duration) time.Duration {
	if hasLease { // Late replies extend it, and a longer wait would delay the next round.
		return getHeartbeatInterval(network)
	}
	return min(getHeartbeatInterval(network)+retryDelay, network.LeaseDuration()/2)
}

func newRetryBackoff(network *identity.Network) sched.Backoff {
	return sched.Backoff{First: firstRetryInterval, Max: min(getHeartbeatInterval(network), maxRetryInterval)}
}

// heartbeater is the task that sends the node's heartbeats.
type heartbeater struct {
	*nodeContext
	directory *memberDirectory
	publisher *localStatePublisher
	ledgers   *ledgerUpdater
	views     *viewBuilder
	merger    *recordMerger
	own       *ownRecordWriter
	leases    *leaseHolder
	grants    *leaseGrantor
	exchanger *exchange.Exchanger
	catchUp   *catchup.Copier
	progress  *catchUpProgress
	collector *evictionCollector
	sealer    *Sealer
	retirer   *retirer
	copier    *removalCountCopier

	contacts    contacts.History
	lateReplies contacts.LateReplies
	// nextExchangeAt is the earliest time at which a node with a lease acts on a differing table digest.
	nextExchangeAt sched.Instant

	// partialIndex counts the partial rounds. If the previous round was one, it went to partialMembers at partialSentAt.
	partialIndex   int
	partialMembers []*identity.Member
	partialSentAt  sched.Instant
	// isInterleaved is set once a reply to the current rounds has reported another process with the node's key.
	isInterleaved bool
}

func (h *heartbeater) run() {
	backoff, generation := newRetryBackoff(h.network), h.directory.GetGeneration()
	// A saved table usually names a live panel, and so does one that has just changed this node's record.
	for isPanelKnown := h.leases.hasLeaseBasis(); ; {
		if current := h.directory.GetGeneration(); current != generation { // The panel is about to enter it too.
			generation = current
			backoff.Reset()
		}
		if h.own.retryReturn(); !h.publisher.hasLease() && !isPanelKnown {
			h.syncWithAnyMember()
		}
		startedAt, interval := h.runtime.Now(), getHeartbeatInterval(h.network)
		silent, isQuiet := h.runPartialRounds(h.collector.isSilent)
		if !isQuiet {
			silent = h.runFullRound()
		}
		silent = h.lateReplies.RemoveFrom(silent)
		h.grants.noteSilentMembers(silent)
		h.collector.update(silent)
		h.copier.startCopy()
		h.ledgers.expireLedger()
		if localState, now := h.publisher.GetLocalState(), h.runtime.Now(); localState.HasLease(now) {
			if backoff.Reset(); !localState.HasSupport(now) || localState.IsAwaitingTestimony { // The delay doubles with each round.
				interval = min(interval, now.Sub(localState.LeasedAt)+firstRetryInterval+h.client.GetRetryDelay())
			}
			if localState.hasNewPanels(now, h.network) {
				interval = min(interval, now.Sub(localState.panelsGrewAt)+firstRetryInterval+h.client.GetRetryDelay())
			}
		} else {
			interval = backoff.NextDelay() + min(h.client.GetRetryDelay(), h.network.LeaseDuration()) // A longer silence could end in an eviction.
		}
		addJitter := sched.AddJitter
		if isQuiet { // The longest delay bounds the pause that a lease survives. Staying close to it saves 18% of the heartbeats.
			addJitter = sched.AddLateJitter
		}
		isPanelKnown = h.publisher.heartbeatSignal.Wait(addJitter(h.runtime, interval) - h.runtime.Now().Sub(startedAt))
	}
}

// syncWithAnyMember updates a table that may be too old to name a live panel. It returns after the first exchange.
func (h *heartbeater) syncWithAnyMember() {
	fanout := h.client.NewFanout(transport.ClassControl, controlTimeout)
	fanout.Observe = h.observeReply
	view, bootstrap := h.publisher.GetLocalState().View, h.client.Bootstrap
	for _, candidates := range []struct {
		count     int
		getMember func(index int) *identity.Member
	}{{len(bootstrap), func(index int) *identity.Member { return bootstrap[index] }}, {view.MemberCount, view.GetMemberAt}, {view.CountEvicted(), view.GetEvictedAt}} {
		for range min(candidates.count, memberrpc.SampleSize) {
			if peer := candidates.getMember(sched.DrawInt(h.runtime, candidates.count)); peer.Certificate.PublicKey != h.key.Public() && peer.State != identity.StateRevoked {
				fanout.Send(peer, wire.MethodPing.NewRequest())
			}
		}
	}
	for reply, ok := fanout.ReceiveUnlessStalled(time.Second); ok; reply, ok = fanout.ReceiveUnlessStalled(time.Second) {
		if reply.GetStatus() == wire.StatusOK {
			h.exchanger.SyncTable(reply.Peer).Wait(getHeartbeatInterval(h.network))
			return
		}
	}
}

func (h *heartbeater) observeReply(reply rpc.Reply) {
	h.contacts.AddReply(reply, h.runtime.Now())
}

// runFullRound sends a heartbeat to the panel and to both neighbors. It returns the members that gave no healthy reply.
func (h *heartbeater) runFullRound() (silent []*identity.Member) {
	localState, position := h.publisher.GetLocalState(), h.position
	panel := localState.ListPanel(position)
	h.partialMembers = nil
	silent, _ = h.runRound(localState.Self, panel, memberview.AppendDistinct(slices.Clone(panel), localState.ListNeighbors(position, 1)...), false)
	return silent
}

// runPartialRounds repeats a partial round once, without the few members that it has missed. Some member of a panel has often just stalled,
// and a full round takes more than twice the heartbeats. The results are those of runPartialRound.
func (h *heartbeater) runPartialRounds(isSilent func(*identity.Member) bool) (silent []*identity.Member, isRenewed bool) {
	h.isInterleaved = false
	missing, isRenewed := h.runPartialRound(isSilent)
	// Only full rounds collect enough reports of a duplicate process.
	if isRenewed || len(missing) == 0 || len(missing) > quorum.MaxMissing || h.isInterleaved {
		return missing, isRenewed
	}
	return h.runPartialRound(func(member *identity.Member) bool { return isSilent(member) || slices.Contains(missing, member) })
}

// runPartialRound sends a heartbeat to the next lease quorum of the panel and to one neighbor, and reports whether they all replied
// and renewed the lease. Two such rounds in a row reach a majority of the panel. The members for which isSilent holds are not among those:
// they get a heartbeat in every round, whose reply is not awaited, and are returned. After a failure, the result has the other members that did not reply instead.
func (h *heartbeater) runPartialRound(isSilent func(*identity.Member) bool) (silent []*identity.Member, isRenewed bool) {
	localState, sentAt := h.publisher.GetLocalState(), h.runtime.Now()
	panel, neighbors := localState.ListPanel(h.position), localState.ListNeighbors(h.position, 1)
	responsive := slices.DeleteFunc(slices.Clone(panel), isSilent)
	// During a congestion the replies that extend the support are on their way, and a full round would only delay them.
	isSupportEnding := localState.SupportExpiry < sentAt.Add(h.network.LeaseDuration()/4) && h.client.GetCongestion() == 0
	if len(neighbors) == 0 || len(responsive) < quorum.Majority(len(panel)) || !localState.HasSupport(sentAt) || isSupportEnding || localState.IsAwaitingTestimony {
		return nil, false
	}
	if h.catchUp.IsSyncDue() || localState.hasNewPanels(sentAt, h.network) {
		return nil, false
	}
	h.partialIndex++
	members := make([]*identity.Member, quorum.OverOneThird(len(panel)))
	for offset := range members {
		members[offset] = responsive[(h.partialIndex*len(members)+offset)%len(responsive)]
	}
	targets := slices.DeleteFunc(memberview.AppendDistinct(slices.Clone(members), neighbors[h.partialIndex%len(neighbors)]), isSilent)
	silent = slices.DeleteFunc(memberview.AppendDistinct(slices.Clone(panel), neighbors...), func(member *identity.Member) bool { return !isSilent(member) })
	switch missing, isQueued := h.runRound(localState.Self, panel, targets, true); {
	case isQueued:
		return silent, true
	case len(missing) > 0 || h.publisher.GetLocalState().LeaseExpiry <= localState.LeaseExpiry || h.isInterleaved:
		return missing, false
	}
	for _, member := range silent {
		h.client.Send(member, transport.ClassControl, h.buildRequest(localState.Self, panel), h.network.LeaseDuration(), func(reply rpc.Reply) {
			h.observeReply(reply)
			if !h.directory.IsKeyRevoked(member.Certificate.PublicKey) {
				h.addLateReply(reply)
			}
		})
	}
	reached := slices.DeleteFunc(panel, func(member *identity.Member) bool {
		return !slices.Contains(h.partialMembers, member) && !slices.Contains(members, member)
	})
	if len(reached) >= quorum.Majority(len(panel)) {
		h.leases.notePanelReached(h.partialSentAt)
	}
	h.partialMembers, h.partialSentAt = members, sentAt
	return silent, true
}

func (h *heartbeater) buildRequest(self *identity.Member, panel []*identity.Member) transport.Message {
	claim, disk := h.sealer.getClaim(), h.buildDiskReport()
	return wire.Encode(wire.MethodHeartbeat, &wire.Heartbeat{
		Sender: *self, DiskFailed: disk.IsFailed, HangDuration: disk.HangDuration, PanelSize: uint8(len(panel)), ProcessID: h.processID,
		PredecessorID: claim.PredecessorID, EarlierID: claim.EarlierID, IntermediateIDs: claim.IntermediateIDs,
		RevocationDigest: h.grants.getRevocationDigest(), FullDigest: h.directory.ComputeFullDigest(), NotaryDigest: h.notaries.ComputeDigest(), MaxFeatureLevel: h.features.MaxLevel,
	})
}

// runRound takes ownership of targets, and returns those that gave no healthy reply.
// isQueued reports that a partial round has ended before it could tell a silent member from a queue that delays all of them.
func (h *heartbeater) runRound(self *identity.Member, panel, targets []*identity.Member, isPartial bool) (silent []*identity.Member, isQueued bool) {
	round, timeout := h.leases.beginLeaseRound(self, panel), computeRoundTimeout(h.network, h.publisher.hasLease(), h.client.GetRetryDelay())
	fanout := h.client.NewFanout(transport.ClassControl, h.network.LeaseDuration())
	fanout.Observe = func(reply rpc.Reply) {
		if h.observeReply(reply); reply.Elapsed > timeout {
			h.addLateReply(reply)
		}
	}
	if isPartial {
		fanout.Quorum, fanout.QuorumTimeout = len(targets), timeout/partialTimeoutDivisor // One wake-up for all replies.
	}
	h.client.SendToAll(fanout, targets, h.buildRequest(self, panel))
	silent = targets
	// A member is missing from a partial round only once it is much slower than the others.
	missingTimeout := sched.Forever
	var tombstoneSources, restoreSources []*identity.Member
	var digests []catchup.PanelDigests
	for isTableCompared := h.publisher.hasLease() && round.SentAt < h.nextExchangeAt; h.publisher.GetLocalState().Self.Incarnation == self.Incarnation; {
		receive := fanout.Receive
		if !h.publisher.hasLease() || h.publisher.GetLocalState().IsAwaitingTestimony {
			receive = fanout.ReceiveUnlessStalled // The next round may find members that have a lease by now.
		}
		message, ok := receive(min(timeout, missingTimeout) - h.runtime.Now().Sub(round.SentAt))
		if !ok {
			break
		}
		if message.GetStatus() == wire.StatusRefused { // The reason may be a statement that this node lacks.
			h.features.StartFetch(message.Peer)
		}
		if isPartial {
			missingTimeout = 2*message.Elapsed + timeout/partialTimeoutDivisor
		}
		reply := decodeHeartbeatReply(message)
		if reply == nil || h.directory.IsKeyRevoked(message.Peer.Certificate.PublicKey) {
			continue
		}
		_, _ = h.merger.merge(reply.Newer[:min(len(reply.Newer), 1)], originPulled, message.Peer) // An invalid record is ignored.
		if !identity.ExtractGeneration(self.Incarnation).Includes(reply.Incarnation) && self.State != identity.StateRevoked {
			continue // Its table and its lease say nothing about this generation.
		}
		h.features.NoteDigest(message.Peer, reply.StatementDigest)
		h.passNotaryCheckpoints(message.Peer, reply)
		if h.isInterleaved = h.isInterleaved || reply.IsInterleaved; h.isReplierFit(reply) {
			silent = slices.DeleteFunc(silent, func(member *identity.Member) bool { return member == message.Peer })
		}
		if reply.IsTableEstablished && h.directory.getTableState() == lifecycle.TableLost && h.catchUp.RecoverTable(message.Peer, reply) {
			h.publisher.heartbeatSignal.Notify() // The panel of this round is from the lost table.
			return nil, false
		}
		if !isTableCompared && reply.TableDigest != h.directory.ComputeTableDigest() {
			isTableCompared = true
			h.nextExchangeAt = round.SentAt.Add(exchange.GetInterval(h.network, h.publisher.GetLocalState().View))
			h.exchanger.SyncTable(message.Peer)
		}
		if isRestoreSource := h.catchUp.IsTombstoneSource(reply); reply.TombstoneDigest != h.directory.GetTombstoneDigest() {
			if tombstoneSources = append(tombstoneSources, message.Peer); isRestoreSource {
				restoreSources = append(restoreSources, message.Peer)
			}
		} else if isRestoreSource {
			h.progress.FinishTombstoneRestore()
		}
		if slices.Contains(panel, message.Peer) {
			h.leases.addPanelReply(round, message.Peer.Position(), reply, false)
			h.catchUp.StartFirstTombstonePull(tombstoneSources)
			digests = append(digests, catchup.PanelDigests{Peer: message.Peer, Table: reply.TableDigest, Tombstones: reply.TombstoneDigest, Statements: reply.StatementDigest})
		}
	}
	h.catchUp.StartTombstonePull(tombstoneSources)
	if h.catchUp.StartTombstoneRestore(restoreSources); len(restoreSources) == 0 {
		h.catchUp.StartActivatorPoll()
	}
	if h.leases.finishLeaseRound(round); !isPartial {
		h.catchUp.StartSyncIfDue(digests, len(panel))
	}
	isQueued = fanout.CountPending() > len(targets)/2 && missingTimeout > timeout
	if fanout.CountPending() > 0 && h.leases.mayExtendLease(round) {
		h.runtime.Go(func() { h.addLateReplies(round, panel, fanout) })
	}
	return silent, isQueued
}

// decodeHeartbeatReply returns nil unless the member that was asked has answered. Its key may run at another position.
func decodeHeartbeatReply(message rpc.Reply) *wire.HeartbeatReply {
	if reply, _ := rpc.Decode[wire.HeartbeatReply](message); reply != nil && reply.Position == message.Peer.Position() {
		return reply
	}
	return nil
}

func (h *heartbeater) addLateReply(message rpc.Reply) {
	if reply := decodeHeartbeatReply(message); reply != nil && h.isReplierFit(reply) {
		h.lateReplies.Add(reply.Position)
	}
}

// addLateReplies takes over a finished round, so that a lease survives a panel that is slower than the heartbeat interval.
func (h *heartbeater) addLateReplies(round *lease.Round, panel []*identity.Member, fanout *rpc.Fanout) {
	for h.leases.mayExtendLease(round) && fanout.CountPending() > 0 {
		message, _ := fanout.Receive(getHeartbeatInterval(h.network) / partialTimeoutDivisor)
		if reply := decodeHeartbeatReply(message); reply != nil && slices.Contains(panel, message.Peer) {
			h.leases.addPanelReply(round, message.Peer.Position(), reply, true)
		}
	}
}
