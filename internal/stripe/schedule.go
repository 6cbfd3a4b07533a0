package stripe

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/rpc"
	"github.com/fenwick-commons/fenwick/internal/sched"
)

const (
	// A peer is late after minLateTimeout without progress, or after lateFactor times the mean latency of a part if that is longer.
	minLateTimeout = time.Second
	lateFactor     = 3
	// abandonTimeout without any progress ends a transfer that has no other peer to ask.
	abandonTimeout = 10 * time.Second
	// maxQueueDelay is how long the progress of other transfers keeps a peer from being late in this one.
	maxQueueDelay = 8 * time.Second
	// At most one part in hedgeDivisor is repeated while its first peer makes progress, and one more before that peer is late.
	hedgeDivisor = 10
	// A repeated part of a read crosses one link and not a whole group's, so reads repeat more parts, and sooner.
	readHedgeDivisor = 6
	// A part is overdue after this share of the mean latency.
	hedgeDelayPercent, readHedgeDelayPercent = 125, 75
	// Shorter delays come from busy processors, on which a hedge only adds work.
	minHedgeDelay = 200 * time.Millisecond
	// On congested links, a part is overdue only after this multiple of the queueing delay.
	congestedHedgeFactor = 3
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
	connectionCount                  int
	hedgeDelayPercent, minHedgeDelay time.Duration
	// hedgesOnlySilence exempts a peer that has replied within the hedge delay.
	hedgesOnlySilence bool
	// queueDelay is the usual latency of a request while the links are congested, and otherwise zero.
	queueDelay time.Duration

	remainingCount, remainingHedgeCount int
	totalLatency                        time.Duration
	successCount                        int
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

func (s *schedule) useReadHedging() {
	s.remainingHedgeCount, s.hedgeDelayPercent = 1+len(s.parts)/readHedgeDivisor, readHedgeDelayPercent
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
		peer.isAbandoned = silence > timeout && (health.IsStalled || silence > abandonTimeout)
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
	for isAnyAssigned := true; isAnyAssigned; {
		isAnyAssigned = false
		for peerIndex, busyCount := 0, 0; peerIndex < len(s.peers) && busyCount < width; peerIndex++ {
			if responsive&(1<<peerIndex) == 0 {
				continue
			}
			if partIndex, found := s.choosePart(now, peerIndex, responsive); found {
				requests, isAnyAssigned = append(requests, s.addRequest(request{peerIndex, partIndex, now})), true
			}
			if len(s.peers[peerIndex].requests) > 0 {
				busyCount++
			}
		}
	}
	return requests
}

// choosePart prefers a part that is not in transfer, then one that only late peers have, then a hedge.
func (s *schedule) choosePart(now sched.Instant, peerIndex int, responsive peerSet) (partIndex int, found bool) {
	pendingCount := len(s.peers[peerIndex].requests)
	if pendingCount >= s.window {
		return 0, false
	}
	for _, owners := range [...]peerSet{^peerSet(0), responsive} {
		if partIndex, found = s.findOpenPart(peerIndex, owners); found {
			return partIndex, true
		}
	}
	if pendingCount >= s.connectionCount || s.successCount == 0 || s.remainingHedgeCount == 0 {
		return 0, false
	}
	if partIndex, found = s.findOverduePart(now, peerIndex, responsive); found {
		s.remainingHedgeCount--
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

// findOverduePart returns the part that is furthest back in the queue of a peer whose oldest request has taken longer than usual.
func (s *schedule) findOverduePart(now sched.Instant, peerIndex int, responsive peerSet) (partIndex int, found bool) {
	maxDepth, hedgeDelay := -1, max(s.minHedgeDelay, s.getMeanLatency()*s.hedgeDelayPercent/100, congestedHedgeFactor*s.queueDelay)
	requiresSilence := s.hedgesOnlySilence || s.remainingHedgeCount == 1
	for otherIndex, other := range s.peers {
		if len(other.requests) == 0 || now.Sub(other.requests[0].sentAt) < hedgeDelay || requiresSilence && now.Sub(other.progressAt) < hedgeDelay {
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
	part.asked |= 1 << added.peerIndex
	part.pending |= 1 << added.peerIndex
	return added
}

// finishRequest records the outcome of a request that assignParts has returned.
func (s *schedule) finishRequest(now sched.Instant, finished request, outcome Outcome) {
	peer := &s.peers[finished.peerIndex]
	peer.requests, peer.progressAt = slices.DeleteFunc(peer.requests, func(other request) bool { return other == finished }), now
	s.parts[finished.partIndex].pending &^= 1 << finished.peerIndex
	switch outcome {
	case PartDone:
		s.totalLatency += now.Sub(finished.sentAt)
		s.successCount++
		s.markDone(finished.partIndex)
	case PeerFailed:
		peer.isFailed = true
	}
}

func (s *schedule) markDone(partIndex int) {
	if !s.parts[partIndex].isDone {
		s.parts[partIndex].isDone = true
		s.remainingCount--
	}
}

// canProgress reports, after assignParts, whether a reply is worth waiting for.
func (s *schedule) canProgress() bool {
	return slices.ContainsFunc(s.peers, func(peer peerState) bool { return len(peer.requests) > 0 && !peer.isAbandoned })
}
