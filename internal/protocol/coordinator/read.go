package coordinator

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/bulk"
	"github.com/fenwick-commons/fenwick/internal/peer/flow"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/stripe"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/protocol/replica"
)

const (
	minHedgeDelay = 2 * time.Millisecond
	maxHedgeDelay = 250 * time.Millisecond
	// initialFirstRequestCount is the number of reads that may await their first reply on a link of unknown rate.
	initialFirstRequestCount = 32
	// minDialHedgeDelay precedes a hedge that needs a handshake. Otherwise a short stall makes each read dial its whole group,
	// and the handshakes prolong the stall.
	minDialHedgeDelay = 30 * time.Millisecond
	// With 5% of the members stalled, the 99th percentile of reads is a hedge delay, so that is shorter than the wait for objections.
	hedgeDeviationCount, objectionDeviationCount = 2, 4
	// DialRoundTripCount covers a handshake and one request.
	DialRoundTripCount = 4
	// fallbackDelay is added to the last hedge delay before a read asks members outside the group.
	fallbackDelay = 40 * time.Millisecond
	// stragglerTimeout bounds the wait for a member that responds to pings but not to the read.
	stragglerTimeout = 2 * time.Second
	// The first unshedRequestCount requests of a read reach a holder that is up, and are shed only if the lease is at risk.
	// The further ones are what sustains an overload.
	unshedRequestCount = quorum.MaxMissing + 1
)

var errRepliesQueued = fmt.Errorf("the holders respond, but the replies to this node's reads are queued for over %v", RequestTimeout)

// Reader reads records for clients and for checks.
type Reader struct {
	*peerClient
	cache      *recordCache
	hedgeDelay latencyEstimate
	// These admit large reads, and the first request of each read, whose reply has up to replica.SmallRecordSize bytes.
	downlink, firstRequests *flow.Link
	// readCongestion observes the parts of large reads.
	readCongestion    stripe.CongestionMonitor
	downloader        *bulk.Downloader
	earlyRequestCount atomic.Int32
}

// latencyEstimate is a smoothed mean and deviation, as in TCP's retransmission timer.
type latencyEstimate struct {
	mutex           sync.Mutex // protects the fields below
	mean, deviation time.Duration
}

func (e *latencyEstimate) add(sample time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	difference := min(sample, 4*e.mean+minHedgeDelay) - e.mean
	e.mean, e.deviation = e.mean+difference/8, e.deviation+(max(difference, -difference)-e.deviation)/8
}

// getUpperBound returns the mean plus deviationCount deviations.
func (e *latencyEstimate) getUpperBound(deviationCount time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return min(max(e.mean+deviationCount*e.deviation, minHedgeDelay), max(maxHedgeDelay, 2*e.mean))
}

// ReadRecord implements api.Node.
func (s *Reader) ReadRecord(key record.Key, admit api.AdmitFunc) ([]byte, error) {
	return s.readForClient(key, admit, s.Runtime.Now())
}

// readForClient is ReadRecord for a request whose RequestTimeout runs from startedAt.
func (s *Reader) readForClient(key record.Key, admit api.AdmitFunc, startedAt sched.Instant) ([]byte, error) {
	data, err := s.readRecord(key, admit, startedAt, false)
	s.Stage.YieldUplink(len(data))
	return data, err
}

// ReadForCheck is ReadRecord for a check or a repair of copies, whose latency must not slow other background work.
func (s *Reader) ReadForCheck(key record.Key) ([]byte, error) {
	return s.readRecord(key, api.AdmitAll, s.Runtime.Now(), true)
}

func (s *Reader) readRecord(key record.Key, admit api.AdmitFunc, startedAt sched.Instant, isBackground bool) ([]byte, error) {
	if data, found := s.cache.get(key); found {
		return data, admit(len(data)) // The response can outlive the cache entry.
	}
	for retries, requestCount := s.newRetrySchedule(startedAt.Add(RequestTimeout)), 0; ; {
		localState := s.Membership.GetLocalState()
		read := readAttempt{
			service: s, view: localState.View, key: key, admit: admit, startedAt: startedAt, isBackground: isBackground, requestCount: requestCount,
			attempt: attempt{deadline: retries.getAttemptDeadline()},
		}
		if localState.MayVote(s.Runtime.Now(), record.Span(key)) && read.readLocally() || read.askGroup() || read.askFallbackMembers() || read.askDistantHolders() {
			if read.refusal != nil {
				return nil, read.refusal
			}
			s.cache.add(key, read.data)
			return read.data, nil
		}
		if read.isAbsent() {
			return nil, fmt.Errorf("read record %s: %w", key, api.ErrNotFound)
		}
		if requestCount = read.requestCount; !retries.waitToRetry(&read.attempt) {
			if read.isDownloadLate {
				return nil, fmt.Errorf("read record %s: %w: a holder has it, but the download did not end in time", key, api.ErrBusy)
			}
			if read.isReplyQueued() {
				return nil, fmt.Errorf("read record %s: %w: %w", key, api.ErrBusy, errRepliesQueued)
			}
			if holders := localState.Revocations.FindHolders(key); !holders.AllowsAbsentVote() {
				return nil, fmt.Errorf("read record %s: %w", key, newRevokedHoldersError(holders))
			}
			failure := fmt.Errorf("read record %s: %w: no member returned it, and %d of %d required members voted absent",
				key, s.classifyFailure(), read.countStatus(wire.StatusAbsent), quorum.Absent)
			return nil, read.newQuorumError(failure, wire.StatusAbsent)
		}
	}
}

// readAttempt is one search for a record in one view. Its ask methods return true once data or refusal is set.
type readAttempt struct {
	attempt
	service *Reader
	view    *membership.View
	key     record.Key
	fanout  *rpc.Fanout
	admit   api.AdmitFunc
	// startedAt is the start of the request.
	startedAt sched.Instant
	// isBackground keeps the attempt's latency from the governor.
	isBackground bool
	// requestCount counts the requests of wire.MethodRead, including those of earlier attempts.
	requestCount int

	// early is nil unless the first parts were requested together with the size.
	early *earlyParts
	data  []byte
	// refusal reports a lack of memory or of link capacity.
	refusal error
	// isDownloadLate reports that a download had received parts and was still running at the request's deadline, or has failed on a full downlink. That shows no outage.
	isDownloadLate bool
	// isLastResort is set once members that are catching up are asked for the record.
	isLastResort bool
	// isListed reports that some member has or wants the record, which rules out "not found".
	isListed bool
	// deferredSources have the record but did not return it, because they are catching up.
	deferredSources []*identity.Member
	// distantHolders may have the record as surplus, according to the replies.
	distantHolders []*identity.Member
	// relayedMembers need no request, because a relay has delivered their misses.
	relayedMembers []*identity.Member
	hasAskedRelay  bool
}

func (r *readAttempt) isAbsent() bool {
	return r.countStatus(wire.StatusAbsent) >= quorum.Absent && !r.isListed
}

func (r *readAttempt) readLocally() bool {
	entry, isStored := r.service.Store.FindEntry(r.key)
	if !isStored {
		return false
	}
	if r.refusal = r.admit(int(entry.Size)); r.refusal != nil {
		return true
	}
	data, err := r.service.Replica.ReadStoreWithTimeout(r.key)
	r.data = data
	return err == nil && record.ComputeKey(data) == r.key
}

func (r *readAttempt) send(member *identity.Member) { r.sendRequest(member, r.buildRequest()) }

func (r *readAttempt) sendRequest(member *identity.Member, request transport.Message) {
	if r.requestCount++; r.requestCount <= unshedRequestCount && !r.isBackground && r.service.isLeaseRenewedOnTime() {
		r.fanout.Send(member, request)
	} else {
		r.fanout.SendOrShed(member, request)
	}
}

// isLeaseRenewedOnTime reports whether half of the lease remains. Until then, a backlog endangers no lease, which is what shedding protects.
func (s *Reader) isLeaseRenewedOnTime() bool {
	return s.Membership.GetLocalState().HasLease(s.Runtime.Now().Add(s.Network.LeaseDuration() / 2))
}

func (r *readAttempt) buildRequest() transport.Message {
	plan := r.service.planReadParts(r.view)
	request := wire.Read{Key: r.key, Group: r.group.ComputeID(), SizeLimit: uint32(min(2*plan.partSize, replica.SmallRecordSize)), LastResort: r.isLastResort}
	request.ShouldPrefetch = plan.scaledSize == minPartSize // A distant holder's seek fits in the round trip.
	message := wire.Encode(wire.MethodRead, &request)
	message.ExtraConnectionCount = plan.extraConnectionCount
	return message
}

// accept takes a small record from reply, or downloads a large one that it announces.
func (r *readAttempt) accept(reply rpc.Reply) bool {
	switch reply.GetStatus() {
	case wire.StatusOK:
		// A header would share the receive buffer, which the cache keeps without counting it.
		if len(reply.Header) == 0 && len(reply.Body) <= replica.SmallRecordSize && record.ComputeKey(reply.Body) == r.key {
			r.data = reply.Body
			return true
		}
		reply.Kind, r.isListed = uint8(wire.StatusMalformed), true
	case wire.StatusTooLarge:
		r.isListed = true
		if size, err := wire.Decode[wire.RecordSize](reply.Message); err == nil && *size > 0 && *size <= record.MaxSize && r.downloadRecord(reply.Peer, int(*size)) {
			return true
		}
		reply.Kind = uint8(wire.StatusListed)
	case wire.StatusNotVoting:
		r.deferredSources, r.isListed = append(r.deferredSources, reply.Peer), true
	case wire.StatusListed:
		r.isListed = true
		r.addDistantHolders(reply)
	case wire.StatusAbsent, wire.StatusNotHeld:
		r.addDistantHolders(reply)
	}
	r.service.recordReply(&r.attempt, reply)
	return false
}

// askGroup asks the best member, and one more whenever a member fails, stalls or lacks the record, or a hedge delay passes.
func (r *readAttempt) askGroup() bool {
	s := r.service
	ticket, isAdmitted := r.admitFirstRequest()
	if !isAdmitted {
		return true
	}
	r.ticket = ticket
	defer ticket.Close()
	startedAt := s.Runtime.Now()
	r.group, r.fanout = r.view.Ring.FindGroup(r.key), s.Client.NewFanout(transport.ClassRead, RequestTimeout)
	unasked, _ := s.RankMembers(r.view.GetMembers(r.group))
	if len(unasked) == 0 || s.Client.GetHealth(unasked[0]).IsStalled {
		ticket.ReleaseLink() // No reply is expected, so other reads need not wait for this one.
	}
	if !r.isBackground {
		r.early = s.requestEarlyParts(r.key, r.view, unasked)
	}
	hedgeDelay, sendCount := max(s.hedgeDelay.getUpperBound(hedgeDeviationCount), 2*s.Client.GetBaseRoundTrip()), 1
	for onSlowHandler := ticket.NewHandlerObserver(); len(unasked) > 0; onSlowHandler = nil {
		var dialTime time.Duration
		isHedgePostponed := sendCount == 0
		for ; sendCount > 0 && len(unasked) > 0; sendCount, unasked = sendCount-1, unasked[1:] {
			dialTime = s.estimateDialTime(unasked[0])
			request := r.buildRequest()
			request.OnSlowHandler = onSlowHandler
			r.sendRequest(unasked[0], request)
		}
		if len(unasked) > 0 && !s.Client.IsConnected(unasked[0]) {
			hedgeDelay = max(hedgeDelay, minDialHedgeDelay)
		}
		timeout := hedgeDelay + dialTime
		if isHedgePostponed {
			timeout = min(timeout, maxHedgeDelay)
		}
		reply, ok := r.fanout.ReceiveUnlessStalled(min(timeout, r.deadline.Sub(s.Runtime.Now())))
		if ok && reply.GetStatus() != wire.StatusNoReply {
			ticket.Complete()
		}
		switch sendCount = 1; {
		case !ok && s.Runtime.Now().Sub(startedAt) < s.getQueueingAllowance() && !ticket.IsOvertaken() && r.fanout.LimitOptionalWait(hedgeDelay) > 0:
			if sendCount, hedgeDelay = 0, max(hedgeDelay, maxHedgeDelay); !r.awaitQueuedReplies() {
				return true
			}
		case !ok && len(unasked) > 0 && r.fanout.LimitOptionalWait(hedgeDelay) > 0:
			if r.isListed || ticket.TryRepeat() { // A holder that has failed needs a replacement.
				hedgeDelay *= 2
			} else if sendCount, hedgeDelay = 0, max(hedgeDelay, min(2*hedgeDelay, maxHedgeDelay)); !r.awaitQueuedReplies() {
				return true
			}
		case !ok:
			hedgeDelay *= 2
		case r.accept(reply):
			if now := s.Runtime.Now(); reply.GetStatus() == wire.StatusOK && !r.isBackground {
				s.hedgeDelay.add(reply.Elapsed - reply.DialTime)
				s.Governor.ObserveRead(qos.SourceNetwork, now, now.Sub(startedAt))
			}
			return true
		case reply.GetStatus() == wire.StatusAbsent:
			unasked = r.collectMisses(reply.Peer, unasked)
			sendCount = len(unasked)
		case reply.GetStatus() == wire.StatusNotVoting && len(r.deferredSources) == quorum.MaxMissing+1:
			// Faults do not explain so many, but an overload does, which the requests to 11 further members would prolong.
			r.isLastResort, unasked = true, slices.Insert(unasked, 0, reply.Peer)
		}
	}
	ticket.Close()
	return r.receiveUntilAbsent(fallbackDelay + hedgeDelay)
}

// admitFirstRequest waits until the link has room for the reply of a small record, or sets r.refusal. The wait does not shorten the attempt.
func (r *readAttempt) admitFirstRequest() (ticket *flow.Ticket, isAdmitted bool) {
	s := r.service
	queuedAt := s.Runtime.Now()
	ticket, err := s.firstRequests.AdmitMessage(replica.SmallRecordSize, r.startedAt.Add(admissionTimeout))
	if err != nil {
		r.refusal = fmt.Errorf("read record %s: %w: %w", r.key, api.ErrBusy, err)
		return nil, false
	}
	r.deadline = min(r.deadline.Add(s.Runtime.Now().Sub(queuedAt)), r.startedAt.Add(RequestTimeout))
	return ticket, true
}

// awaitQueuedReplies extends the attempt while the replies of many reads are late, because a retry would queue behind them.
// At the end of the request it sets r.refusal instead, and returns false.
func (r *readAttempt) awaitQueuedReplies() bool {
	now, finalDeadline := r.service.Runtime.Now(), r.startedAt.Add(RequestTimeout)
	if now >= finalDeadline {
		r.refusal = fmt.Errorf("read record %s: %w: %w", r.key, api.ErrBusy, errRepliesQueued)
		return false
	}
	r.deadline = min(max(r.deadline, now.Add(firstAttemptTimeout)), finalDeadline)
	return true
}

// isReplyQueued reports whether the request has timed out while more members than faults explain answer pings but not the read,
// and not because of their disks.
func (r *readAttempt) isReplyQueued() bool {
	if r.ticket == nil || r.isListed || r.service.Runtime.Now() < r.startedAt.Add(RequestTimeout) || r.ticket.IsOnDisk() {
		return false
	}
	return r.service.countUnanswered(r.view, &r.attempt) > quorum.MaxMissing
}

// askFallbackMembers asks the members around the group, then each member that has deferred its answer, and then the former holders.
func (r *readAttempt) askFallbackMembers() bool {
	r.isLastResort = true
	nearby := append(r.view.ListNearby(r.key, r.group), r.view.Self)
	for _, member := range nearby {
		if !r.group.Contains(member.Position()) && !r.hasRelayedMiss(member) {
			r.send(member)
		}
	}
	if r.receiveUntilAbsent(stragglerTimeout) || r.receiveObjections() {
		return true
	}
	for _, member := range slices.Clone(r.deferredSources) {
		if r.send(member); r.receiveUntilAbsent(stragglerTimeout) {
			return true
		}
	}
	if r.isAbsent() {
		return false
	}
	for _, member := range r.listFormerHolders(nearby) {
		r.send(member)
	}
	return r.receiveUntilAbsent(RequestTimeout) || r.receiveObjections()
}

// receiveUntilAbsent receives replies until the key is absent, or none comes within timeout.
func (r *readAttempt) receiveUntilAbsent(timeout time.Duration) bool {
	for !r.isAbsent() {
		reply, ok := r.fanout.ReceiveUnlessStalled(min(timeout, r.deadline.Sub(r.service.Runtime.Now())))
		if !ok || r.accept(reply) {
			return ok
		}
	}
	return false
}

// receiveObjections lets the members that have not answered refute a quorum of absent votes, which takes false votes.
// If two members of the group are among them, three false votes suffice, so they get longer than the time of a read.
func (r *readAttempt) receiveObjections() bool {
	s := r.service
	startedAt, readTimeout := s.Runtime.Now(), minDialHedgeDelay+s.hedgeDelay.getUpperBound(objectionDeviationCount)
	readTimeout += DialRoundTripCount * s.Client.GetBaseRoundTrip()
	for r.isAbsent() {
		timeout := readTimeout
		if r.countStatus(wire.StatusAbsent)+r.countStatus(wire.StatusNotHeld) <= quorum.Absent {
			timeout = stragglerTimeout
		}
		reply, ok := r.fanout.ReceiveUnlessStalled(r.fanout.LimitOptionalWait(timeout - s.Runtime.Now().Sub(startedAt)))
		if !ok || r.accept(reply) {
			return ok
		}
	}
	return false
}
