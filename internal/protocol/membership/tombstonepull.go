package membership

import (
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// An exchange of tables delivers only the tombstones that supersede a record of the receiver. Each node pulls the others in the
// background, so that they outlast the members that saw those departures.

// tombstonePuller runs one tombstonePull at a time.
type tombstonePuller struct {
	*nodeContext
	directory *memberDirectory
	publisher *localStatePublisher
	views     *viewBuilder
	merger    *recordMerger
	disputes  *disputeResolver

	isPullingTombstones, isRestoringTombstones atomic.Bool
	// pullMutex keeps pulls from several peers from fetching the same tombstones.
	pullMutex sched.Mutex
	// nextWarningAt limits the warnings about unconfirmed evictions. pullMutex protects it.
	nextWarningAt sched.Instant
}

// startTombstonePull pulls from a random one of peers, whose digests differ from the node's, unless a pull is running or recent. It never blocks.
func (p *tombstonePuller) startTombstonePull(peers []*identity.Member) {
	if len(peers) == 0 || !p.publisher.hasLease() || !p.isPullingTombstones.CompareAndSwap(false, true) {
		return
	}
	peer := peers[sched.DrawInt(p.runtime, len(peers))]
	p.runtime.Go(func() {
		p.pullFrom(peer)
		p.endTombstoneWait()
		sched.Sleep(p.runtime, p.publisher.getExchangeInterval())
		p.isPullingTombstones.Store(false)
	})
}

// pullFrom fetches the tombstones of peer that the node lacks. It reports whether peer has answered every request in time,
// and has supplied no eviction that the node could neither verify nor confirm.
func (p *tombstonePuller) pullFrom(peer *identity.Member) bool {
	p.pullMutex.Lock()
	defer p.pullMutex.Unlock()
	pull := tombstonePull{tombstonePuller: p, peer: peer, deadline: p.runtime.Now().Add(p.network.LeaseDuration())}
	isAnswered := pull.comparePrefix(0, 0) && pull.fetchMissing()
	if now := p.runtime.Now(); pull.unconfirmed != nil && now >= p.nextWarningAt {
		p.nextWarningAt = now.Add(p.network.DepartureTimeout())
		p.logger.Warn("too few panel members confirm an old eviction", "evicted", pull.unconfirmed.Position(), "peer", peer.Position())
	}
	return isAnswered && pull.unconfirmed == nil
}

// isTombstoneSource reports whether the node may lack tombstones, and the sender of reply can end that.
func (p *tombstonePuller) isTombstoneSource(reply *wire.HeartbeatReply) bool {
	return p.publisher.GetLocalState().MayLackTombstones && reply.IsTableEstablished && !reply.MayLackTombstones && p.directory.getGeneration().Includes(reply.Incarnation)
}

// startTombstoneRestore pulls from a random one of sources, for which isTombstoneSource holds, unless such a pull is running. It never blocks.
func (p *tombstonePuller) startTombstoneRestore(sources []*identity.Member) {
	if len(sources) == 0 || !p.publisher.GetLocalState().MayLackTombstones || !p.publisher.hasLease() || !p.isRestoringTombstones.CompareAndSwap(false, true) {
		return
	}
	source := sources[sched.DrawInt(p.runtime, len(sources))]
	p.runtime.Go(func() {
		defer p.isRestoringTombstones.Store(false)
		if p.pullFrom(source) {
			p.finishTombstoneRestore()
		}
	})
}

// finishTombstoneRestore clears LocalState.MayLackTombstones.
func (p *tombstonePuller) finishTombstoneRestore() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.views.flushView()
	p.clearMissingTombstones()
}

// clearMissingTombstones requires mutex, and a view with every tombstone of the table.
func (p *tombstonePuller) clearMissingTombstones() {
	p.publisher.updateLocalState(func(localState *LocalState) { localState.MayLackTombstones, localState.missedActivations = false, nil })
	p.publisher.state.noteChange()
}

// startFirstTombstonePull is startTombstonePull for a node that awaits tombstones and has just got its lease. Its round may last much longer.
func (p *tombstonePuller) startFirstTombstonePull(peers []*identity.Member) {
	if !p.publisher.GetLocalState().IsAwaitingTombstones || !p.publisher.hasLease() || p.isPullingTombstones.Load() {
		return
	}
	if p.startTombstonePull(peers); len(peers) == 0 {
		p.endTombstoneWait()
	}
}

func (p *tombstonePuller) endTombstoneWait() {
	if p.publisher.GetLocalState().IsAwaitingTombstones {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.views.flushView()
		p.publisher.updateLocalState(func(localState *LocalState) { localState.IsAwaitingTombstones = false })
		p.publisher.coverageSignal.Notify()
	}
}

// tombstonePull fetches the tombstones of peer that the node lacks. Its methods return false if the pull must end.
type tombstonePull struct {
	*tombstonePuller
	peer *identity.Member
	// deadline keeps a dishonest peer from prolonging the pull.
	deadline sched.Instant
	// missing has the versions for the next page.
	missing []wire.Version
	// unconfirmed is an eviction that peer has supplied and the node still lacks, or nil.
	unconfirmed *identity.Member
}

// comparePrefix finds the missing versions that begin with depth digits of prefix, and fetches each full page of them.
func (p *tombstonePull) comparePrefix(prefix wire.Version, depth uint8) bool {
	request := wire.Encode(wire.MethodCompareTombstones, &wire.CompareTombstones{Prefix: prefix, Depth: depth})
	reply, _ := rpc.Decode[wire.CompareTombstonesReply](p.client.Call(p.peer, transport.ClassControl, request, controlTimeout))
	if reply == nil || len(reply.Versions) > membertable.TombstonePageSize || len(reply.Digests) > membertable.DigitCount || depth == membertable.MaxPrefixDepth || p.runtime.Now() > p.deadline {
		return false
	}
	p.mutex.RLock()
	p.missing = append(p.missing, slices.DeleteFunc(reply.Versions, p.directory.table.HasTombstone)...)
	ownDigests := p.directory.table.ComputeTombstoneDigests(prefix, depth)
	p.mutex.RUnlock()
	if len(p.missing) >= membertable.TombstonePageSize && !p.fetchMissing() {
		return false
	}
	for digit, digest := range reply.Digests {
		if digest != 0 && digest != ownDigests[digit] && !p.comparePrefix(membertable.GetChildPrefix(prefix, depth, digit), depth+1) {
			return false
		}
	}
	return true
}

// fetchMissing fetches up to a page of missing.
func (p *tombstonePull) fetchMissing() bool {
	page := p.missing[:min(len(p.missing), membertable.TombstonePageSize)]
	if len(page) == 0 {
		return true
	}
	p.missing = p.missing[len(page):]
	members, ok := p.requestRecords(p.peer, page)
	if !ok || !p.publisher.hasLease() {
		return false
	}
	p.storeTombstones(members)
	return true
}

// storeTombstones stores those of members that verify, and the old evictions that the panel confirms.
func (p *tombstonePull) storeTombstones(members []identity.Member) {
	members = slices.DeleteFunc(members, func(member identity.Member) bool {
		return p.publisher.GetLocalState().CheckNotRetired(&member, p.directory.FindMember(member.Position())) != nil
	})
	_, _ = p.merger.merge(members, originHistory, p.peer) // The panel decides about the rejected ones.
	var unverified []*identity.Member
	for _, member := range members {
		if p.isMissingOldEviction(&member) && member.Verify(p.network.Authority) == nil {
			unverified = append(unverified, &member)
		}
	}
	if len(unverified) > 0 {
		p.merger.storeMembers(p.selectConfirmedEvictions(unverified), originHistory)
	}
	if index := slices.IndexFunc(unverified, p.isMissingOldEviction); index >= 0 {
		p.unconfirmed = unverified[index]
	}
}

// isMissingOldEviction reports whether member is an eviction that the node lacks, of a member that is not present in its table.
func (p *tombstonePull) isMissingOldEviction(member *identity.Member) bool {
	if len(member.Evictions) == 0 || member.Position() == p.position {
		return false
	}
	known := p.directory.FindMember(member.Position())
	return known == nil || !known.IsPresent() && identity.CompareMembers(member, known) > 0
}

// tombstoneTally counts a panel's answers about an old eviction of a member that is not present in the asker's table.
type tombstoneTally struct {
	panelSize, replyCount int
	// agreeingCount members have that eviction, and objectingCount another record of its member.
	agreeingCount, objectingCount int
}

// isConfirmed reports whether the eviction may be stored although its votes do not verify, because its signers have left or are on other panels by now.
func (t tombstoneTally) isConfirmed() bool {
	return t.replyCount >= quorum.Majority(t.panelSize) && lease.DisputeTally{AgreeingCount: t.agreeingCount, ObjectingCount: t.objectingCount}.HasMajority()
}

// selectConfirmedEvictions returns those of evicted that the node's panel confirms.
func (p *tombstonePuller) selectConfirmedEvictions(evicted []*identity.Member) (confirmed []*identity.Member) {
	panel := p.publisher.GetLocalState().ListPanel(p.position)
	answers, replyCount := p.disputes.pollEvictions(panel, evicted)
	for index, member := range evicted {
		tally := tombstoneTally{panelSize: len(panel), replyCount: replyCount, agreeingCount: answers[index].AgreeingCount, objectingCount: answers[index].ObjectingCount}
		if known := p.directory.FindMember(member.Position()); tally.isConfirmed() && (known == nil || !known.IsPresent()) && p.publisher.hasLease() {
			confirmed = append(confirmed, member)
		}
	}
	return confirmed
}
