package stripe

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// A peer is late after minLateTimeout without progress, or after lateFactor times the mean latency of a part if that is longer.
	minLateTimeout = time.Second
	lateFactor     = 3
	// abandonTimeout without any progress ends a transfer that has no other peer to ask.
	abandonTimeout = 10 * time.Second
	// A sudden queue in the router makes all relays look stalled, and a new scatter starts from the first part. So a scatter waits for relayAbandonDelay.
	relayAbandonDelay = 4 * time.Second
	// maxQueueDelay is how long the progress of other transfers keeps a peer from being late in this one.
	maxQueueDelay = 8 * time.Second
	// At most one part in hedgeDivisor is repeated while its first peer makes progress, and one more before that peer is late.
	hedgeDivisor = 10
	// A repeated part of a read crosses one link and not a whole group's, so reads repeat more parts, and sooner.
	readHedgeDivisor = 6
	// A part is overdue after this share of the mean latency.
	hedgeDelayPercent, readHedgeDelayPercent = 125, 75
	// A connection that loses its whole window needs about 7 round trips. So with several connections, up to one more part
	// in retryDivisor is repeated after retryDelayPercent of the hedge delay.
	retryDivisor, readRetryDivisor           = 6, 2
	retryDelayPercent, readRetryDelayPercent = 150, 200
	// maxBurstPartCount is the number of paced requests that may leave at once.
	maxBurstPartCount = 8
	// Shorter delays come from busy processors, on which a hedge only adds work.
	minHedgeDelay = 200 * time.Millisecond
	// On congested links, a part is overdue only after this multiple of the queueing delay.
	congestedHedgeFactor = 3
	// Progress does not exempt a peer from hedges once its oldest request has taken slowPathFactor times the hedge delay.
	slowPathFactor = 2
	// A peer is also late once its oldest request has taken overtakenFactor times as long as a repetition that overtook it.
	// Behind a queue that all peers share, a repetition takes as long as the original.
	overtakenFactor = 6
	// An idle TCP connection needs 3 round trips for slowStartWindow parts, and a new one as many for its first.
	slowStartWindow, handshakeWindow = 3, 1
)

// request is one part in transfer with one peer.
type request struct {
	peerIndex, partIndex int
	sentAt               sched.Instant
}

// peerSet has one bit for each peer index.
type peerSet uint64

type partState struct {
	isDone bool
	// asked has the peers that were ever sent a request for the part, and pending those that have not answered it.
	asked, pending peerSet
}

type peerState struct {
	// nextPartIndex continues the peer's stripe, whose parts are adjacent on its disk.
	nextPartIndex int
	// requests are the pending ones, oldest first.
	requests []request
	// progressAt is the time of the peer's last reply, or of the request that ended its idleness.
	progressAt sched.Instant
	// overtakenAfter, unless zero, is the latency of the last later request that finished one of the peer's parts first.
	overtakenAfter time.Duration

	// replyCount counts the peer's replies in this transfer. needsHandshake is its state at the start.
	replyCount     int
	needsHandshake bool

	isFailed bool
	// isLate hands the peer's parts to other peers, and isAbandoned stops the wait for it. Progress clears both.
	isLate, isAbandoned bool
}

// schedule decides which peer transfers which part. It performs no I/O.
type schedule struct {
	parts []partState
	// peers are in order of preference. Each has at most window pending requests.
	peers  []peerState
	window int
	// connectionCount is the number of connections to each peer.
	connectionCount                                     int
	hedgeDelayPercent, retryDelayPercent, minHedgeDelay time.Duration
	// hedgesOnlySilence exempts a peer that has replied within the hedge delay.
	hedgesOnlySilence bool
	// queueDelay is the usual latency of a request while the links are congested, and otherwise zero.
	queueDelay time.Duration
	// followsSlowStart lets each peer's window start small, and grow by one part with each reply.
	followsSlowStart bool
	// reorderMargin, unless zero, makes a connected peer without any reply late once a request that was sent that much later has succeeded.
	// deliveredSentAt is the latest time at which a successful request was sent.
	reorderMargin   time.Duration
	deliveredSentAt sched.Instant
	// minAbandonDelay is the least silence after which a stalled peer is abandoned.
	minAbandonDelay time.Duration
	// firstHedgeDelay, unless zero, is when one part is repeated although none has arrived, which a slow peer that has them all would prevent.
	firstHedgeDelay time.Duration

	// partInterval, unless zero, is the mean time between two requests. nextSendAt is the earliest time of the next.
	partInterval time.Duration
	nextSendAt   sched.Instant
	// schedulingDelay is how late the transfer's task has woken up. The requests that were due meanwhile leave at once.
	schedulingDelay time.Duration

	// remainingRetryCount is for parts that are long overdue.
	remainingCount, remainingHedgeCount, remainingRetryCount int
	totalLatency                                             time.Duration
	successCount                                             int
}

// FindFirstPart returns the index of the part at which one of stripeCount stripes starts.
func FindFirstPart(stripeIndex, stripeCount, partCount int) int {
	return stripeIndex * partCount / stripeCount
}

// newSchedule starts the stripes of the first width peers at equal distances.
func newSchedule(partCount, peerCount, width, window int) *schedule {
	s := &schedule{
		parts: make([]partState, partCount), peers: make([]peerState, peerCount), window: window, connectionCount: 1,
		hedgeDelayPercent: hedgeDelayPercent, minHedgeDelay: minHedgeDelay,
		remainingCount: partCount, remainingHedgeCount: 1 + partCount/hedgeDivisor,
	}
	for index := range s.peers {
		s.peers[index].nextPartIndex = FindFirstPart(index, min(width, peerCount, partCount), partCount)
	}
	return s
}

// useConnections gives each peer connectionCount connections, on which a part is overdue after minHedgeDelay at the earliest.
func (s *schedule) useConnections(connectionCount int, minHedgeDelay time.Duration) {
	s.connectionCount, s.minHedgeDelay = connectionCount, minHedgeDelay
	s.remainingRetryCount, s.retryDelayPercent = 2+len(s.parts)/retryDivisor, retryDelayPercent
}

func (s *schedule) useReadHedging() {
	s.remainingHedgeCount, s.hedgeDelayPercent = 1+len(s.parts)/readHedgeDivisor, readHedgeDelayPercent
	if s.connectionCount > 1 {
		s.remainingRetryCount, s.retryDelayPercent = 2+len(s.parts)/readRetryDivisor, readRetryDelayPercent
	}
}

func (s *schedule) getMeanLatency() time.Duration {
	return s.totalLatency / time.Duration(max(s.successCount, 1))
}

// observeHealth decides whether a peer is late or abandoned.
func (s *schedule) observeHealth(now sched.Instant, peerIndex int, health rpc.Health) {
	peer := &s.peers[peerIndex]
	peer.isLate, peer.isAbandoned = health.IsStalled, false
	if len(peer.requests) > 0 {
		timeout, silence := max(minLateTimeout, lateFactor*max(s.getMeanLatency(), s.queueDelay)), now.Sub(max(peer.progressAt, health.LastTransferAt))
		peer.isLate = health.IsStalled || silence > timeout || now.Sub(peer.progressAt) > timeout+maxQueueDelay
		if peer.overtakenAfter > 0 && now.Sub(peer.requests[0].sentAt) > max(s.minHedgeDelay, overtakenFactor*peer.overtakenAfter) {
			peer.isLate = true
		}
		if s.reorderMargin > 0 && peer.replyCount == 0 && !peer.needsHandshake && s.deliveredSentAt.Sub(peer.progressAt) > s.reorderMargin {
			peer.isLate = peer.isLate || now.Sub(peer.progressAt) > s.minHedgeDelay
		}
		peer.isAbandoned = silence > max(timeout, s.minAbandonDelay) && (health.IsStalled || silence > abandonTimeout)
	}
}

// assignParts returns the requests to send now, to the first width peers that are neither failed nor late.
// A peer that can be given nothing does not count towards width.
func (s *schedule) assignParts(now sched.Instant, width int) (requests []request) {
	var responsive peerSet
	for index, peer := range s.peers {
		if !peer.isFailed && !peer.isLate {
			responsive |= 1 << index
		}
	}
	// Each pass raises the peers' pending requests to depth, so paced requests too go to the least busy peer.
	for depth := 1; depth <= s.window; depth++ {
		for peerIndex, busyCount := 0, 0; peerIndex < len(s.peers) && busyCount < width; peerIndex++ {
			if now < s.nextSendAt {
				return requests
			}
			if responsive&(1<<peerIndex) == 0 {
				continue
			}
			if partIndex, found := s.choosePart(now, peerIndex, depth, responsive); found {
				requests = append(requests, s.addRequest(request{peerIndex, partIndex, now}))
			}
			if len(s.peers[peerIndex].requests) > 0 {
				busyCount++
			}
		}
	}
	return requests
}

// getWindow returns the most pending requests of a peer. More than its connection carries soon would only be withheld from faster peers.
func (s *schedule) getWindow(peerIndex int) int {
	switch peer := &s.peers[peerIndex]; {
	case !s.followsSlowStart:
		return s.window
	case peer.needsHandshake:
		return min(handshakeWindow+peer.replyCount, s.window)
	default:
		return min(slowStartWindow+peer.replyCount, s.window)
	}
}

// choosePart prefers a part that is not in transfer, then one that only late peers have, then a hedge. It finds none for a peer with depth requests.
func (s *schedule) choosePart(now sched.Instant, peerIndex, depth int, responsive peerSet) (partIndex int, found bool) {
	pendingCount := len(s.peers[peerIndex].requests)
	if pendingCount >= min(depth, s.getWindow(peerIndex)) {
		return 0, false
	}
	for _, owners := range [...]peerSet{^peerSet(0), responsive} {
		if partIndex, found = s.findOpenPart(peerIndex, owners); found {
			return partIndex, true
		}
	}
	if pendingCount >= s.connectionCount {
		return 0, false
	}
	hedgeDelay := max(s.minHedgeDelay, s.getMeanLatency()*s.hedgeDelayPercent/100, congestedHedgeFactor*s.queueDelay)
	if s.successCount > 0 && s.remainingHedgeCount > 0 {
		if partIndex, found = s.findOverduePart(now, peerIndex, responsive, hedgeDelay, s.hedgesOnlySilence || s.remainingHedgeCount == 1); found {
			s.remainingHedgeCount--
			return partIndex, true
		}
	}
	if s.successCount == 0 && s.firstHedgeDelay > 0 {
		if partIndex, found = s.findOverduePart(now, peerIndex, responsive, max(hedgeDelay, s.firstHedgeDelay), true); found {
			s.firstHedgeDelay = 0
			return partIndex, true
		}
	}
	if s.remainingRetryCount > 0 {
		if partIndex, found = s.findOverduePart(now, peerIndex, responsive, max(hedgeDelay, s.getMeanLatency())*s.retryDelayPercent/100, false); found {
			s.remainingRetryCount--
		}
	}
	return partIndex, found
}

// findOpenPart continues the peer's stripe, or starts one in the middle of the longest run of parts that none of owners is transferring.
func (s *schedule) findOpenPart(peerIndex int, owners peerSet) (partIndex int, found bool) {
	isOpen := func(part partState) bool {
		return !part.isDone && part.pending&owners == 0 && part.asked&(1<<peerIndex) == 0
	}
	if next := s.peers[peerIndex].nextPartIndex; next < len(s.parts) && isOpen(s.parts[next]) {
		return next, true
	}
	length, maxLength := 0, 0
	for index, part := range s.parts {
		if length++; !isOpen(part) {
			length = 0
		} else if length > maxLength {
			partIndex, maxLength = index-(length-1)/2, length
		}
	}
	return partIndex, maxLength > 0
}

// findOverduePart returns the part that is furthest back in the queue of a peer whose oldest request has taken hedgeDelay.
func (s *schedule) findOverduePart(now sched.Instant, peerIndex int, responsive peerSet, hedgeDelay time.Duration, requiresSilence bool) (partIndex int, found bool) {
	maxDepth := -1
	for otherIndex, other := range s.peers {
		if len(other.requests) == 0 {
			continue
		}
		age := now.Sub(other.requests[0].sentAt)
		if age < hedgeDelay || requiresSilence && now.Sub(other.progressAt) < hedgeDelay && age < slowPathFactor*hedgeDelay {
			continue
		}
		for depth, pending := range other.requests {
			if s.connectionCount > 1 && now.Sub(pending.sentAt) < hedgeDelay {
				break // It has probably taken another connection than the overdue one.
			}
			part := s.parts[pending.partIndex]
			if depth > maxDepth && !part.isDone && part.pending&responsive == 1<<otherIndex && part.asked&(1<<peerIndex) == 0 {
				partIndex, maxDepth = pending.partIndex, depth
			}
		}
	}
	return partIndex, maxDepth >= 0
}

func (s *schedule) addRequest(added request) request {
	peer, part := &s.peers[added.peerIndex], &s.parts[added.partIndex]
	if len(peer.requests) == 0 {
		peer.progressAt = added.sentAt
	}
	peer.requests, peer.nextPartIndex = append(peer.requests, added), added.partIndex+1
	s.nextSendAt = max(s.nextSendAt, added.sentAt.Add(-(maxBurstPartCount-1)*s.partInterval-s.schedulingDelay)).Add(s.partInterval)
	part.asked |= 1 << added.peerIndex
	part.pending |= 1 << added.peerIndex
	return added
}

// finishRequest records the outcome of a request that assignParts has returned.
func (s *schedule) finishRequest(now sched.Instant, finished request, outcome Outcome) {
	peer := &s.peers[finished.peerIndex]
	peer.requests, peer.progressAt = slices.DeleteFunc(peer.requests, func(other request) bool { return other == finished }), now
	peer.replyCount++
	s.parts[finished.partIndex].pending &^= 1 << finished.peerIndex
	switch outcome {
	case PartDone:
		s.totalLatency += now.Sub(finished.sentAt)
		s.successCount, s.deliveredSentAt = s.successCount+1, max(s.deliveredSentAt, finished.sentAt)
		s.noteOvertaking(now, finished)
		s.markDone(finished.partIndex)
	case PeerFailed:
		peer.isFailed = true
	}
}

// noteOvertaking marks the peers that were asked for the part of finished earlier, and have not answered.
// It then also marks those that have answered no earlier request, because the few hedges may all have gone to one slow peer.
func (s *schedule) noteOvertaking(now sched.Instant, finished request) {
	isOvertaken := func(peer peerState) bool {
		return slices.ContainsFunc(peer.requests, func(other request) bool {
			return other.partIndex == finished.partIndex && other.sentAt < finished.sentAt
		})
	}
	if !slices.ContainsFunc(s.peers, isOvertaken) {
		return
	}
	for index, peer := range s.peers {
		if isOvertaken(peer) || peer.replyCount == 0 && len(peer.requests) > 0 && peer.progressAt < finished.sentAt {
			s.peers[index].overtakenAfter = max(now.Sub(finished.sentAt), 1)
		}
	}
}

func (s *schedule) markDone(partIndex int) {
	if !s.parts[partIndex].isDone {
		s.parts[partIndex].isDone = true
		s.remainingCount--
	}
}

// areMostPeersIdle reports whether over half of the peers have finished all their parts.
func (s *schedule) areMostPeersIdle() bool {
	idleCount := 0
	for _, peer := range s.peers {
		if peer.progressAt != 0 && len(peer.requests) == 0 {
			idleCount++
		}
	}
	return 2*idleCount > len(s.peers)
}

// canProgress reports, after assignParts, whether a reply is worth waiting for.
func (s *schedule) canProgress() bool {
	return slices.ContainsFunc(s.peers, func(peer peerState) bool { return len(peer.requests) > 0 && !peer.isAbandoned })
}
