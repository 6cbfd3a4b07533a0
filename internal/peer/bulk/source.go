package bulk

import (
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// minAdjustInterval is the least time between two probes of a source, and between two adjustments of the windows.
	minAdjustInterval = 100 * time.Millisecond
	// For the last drainLength of every drainPeriod adjustments, the windows shrink so that the queues drain. A standing queue would become part of the base round trip.
	drainPeriod, drainLength = 200, 2
	// A request is overdue after minOverdueTimeout plus overdueFactor times the usual latency. Each timeout in a row doubles that.
	minOverdueTimeout = time.Second
	overdueFactor     = 4
	// After maxTimeoutCount timeouts in a row, a source loses its batches.
	maxTimeoutCount = 4
	// avoidanceDuration is how long after a timeout a source is asked only if no other can be.
	avoidanceDuration = 5 * time.Second
	// Below minBulkRoundTrip, one connection fills a link and drains before it delays a read.
	minBulkRoundTrip = 10 * time.Millisecond
	// A bulk connection is worth its handshake for minConnectionPartCount parts, which the main one would carry in its slow start.
	// It carries about connectionWindowPartCount in a round trip. See journal/decisions/process-costs.md.
	minConnectionPartCount    = 32
	connectionWindowPartCount = 2
	connectionIdleTimeout     = 5 * time.Second
)

// source is what the downloader knows about one member.
type source struct {
	member     *identity.Member
	window     window
	path       path
	deliveries deliveries
	// partLatency exceeds the base round trip by the time that a part takes on the link.
	partLatency baseline
	// latency is smoothed over the parts. shortestLatency is that of the fastest one since the last adjustment, or zero.
	latency, shortestLatency time.Duration
	// overdueBytes are those of the withdrawn requests that the source has not answered. They are probably in its send queue.
	overdueBytes int
	isProbing    bool
	lastSentAt   sched.Instant
	// timeoutCount counts the timeouts since the last reply, of which the latest was at timedOutAt.
	timeoutCount int
	timedOutAt   sched.Instant
	// connectionCount is the number of bulk connections to use. recentPartCount parts have arrived since the source was last unused for connectionIdleTimeout.
	connectionCount, recentPartCount int
	// load is from the last call of measureLoad.
	load sourceLoad
}

func (d *Downloader) getSource(member *identity.Member) *source {
	found := d.sourcesByKey[member.Certificate.PublicKey]
	if found == nil {
		found = &source{window: newSourceWindow(), latency: d.Client.GetBaseRoundTrip()}
		d.sources, d.sourcesByKey[member.Certificate.PublicKey] = append(d.sources, found), found
	}
	found.member = member
	return found
}

// isHealthy reports whether candidate has lately neither stalled, nor timed out, nor sent wrong bytes.
func (d *Downloader) isHealthy(candidate *source, now sched.Instant) bool {
	health := d.Client.GetHealth(candidate.member)
	return !health.IsStalled && !health.IsSuspect && !candidate.isAvoided(now)
}

func (s *source) isAvoided(now sched.Instant) bool {
	return s.timedOutAt != 0 && now.Sub(s.timedOutAt) < avoidanceDuration<<s.timeoutCount
}

func (s *source) getOverdueTimeout() time.Duration {
	return (minOverdueTimeout + overdueFactor*s.latency) << s.timeoutCount
}

// noteTimeout counts the requests that were in flight together as one timeout.
func (s *source) noteTimeout(sentAt, now sched.Instant) {
	if sentAt >= s.timedOutAt {
		s.timeoutCount, s.timedOutAt = min(s.timeoutCount+1, maxTimeoutCount), now
		s.window.partCount = max(s.window.partCount/2, s.window.minPartCount)
	}
}

func (s *source) notePart(now sched.Instant, latency time.Duration, isFullSize bool) {
	if isFullSize {
		s.partLatency.observe(now, latency)
	}
	if s.shortestLatency == 0 || latency < s.shortestLatency {
		s.shortestLatency = latency
	}
	s.noteLatency(latency)
	s.recentPartCount++
}

// noteLatency adopts a sample at once if it is near the timeout. The requests behind it wait in the same queue, which the probes may overtake.
func (s *source) noteLatency(sample time.Duration) {
	if s.timeoutCount = 0; sample > s.getOverdueTimeout()/2 {
		s.latency = sample
	} else {
		s.latency += (sample - s.latency) / 8
	}
}

// hasRoom counts the overdue bytes too, but always allows one request, because those may be lost.
func (s *source) hasRoom(partSize, yieldedBytes int) bool {
	return s.window.hasRoom(partSize, yieldedBytes) && (s.window.inFlightBytes == 0 || s.window.inFlightBytes+s.overdueBytes < s.window.getBytes(partSize))
}

func (s *source) getTargetDelay() time.Duration {
	return min(max((s.partLatency.getMinimum()-s.path.roundTrip.getMinimum())*targetPartPercent/100, minTargetDelay), maxTargetDelay)
}

func (d *Downloader) isDistant(target *source) bool {
	roundTrip := target.path.roundTrip.getMinimum()
	if target.path.sampleCount < delaySampleCount {
		roundTrip = d.Client.GetBaseRoundTrip()
	}
	return roundTrip >= minBulkRoundTrip
}

// countConnections never lowers its result while the source is in use, so that the last parts also use warm connections.
func (d *Downloader) countConnections(target *source) int {
	if d.isDistant(target) {
		partCount := target.recentPartCount + target.load.backlogBytes/d.partSize
		useful := min(int(target.window.partCount)/connectionWindowPartCount+1, partCount/minConnectionPartCount, transport.MaxExtraConnectionCount)
		target.connectionCount = max(target.connectionCount, useful)
	}
	return target.connectionCount
}

// adjustWindows applies the latest probes, and sends the next ones.
//
// The delay that most paths share is on this node's link, and steers the node's window. A source's own window follows
// the rest of its delay, which is on its link, and the time for which its parts wait in the send queues of its connections.
func (d *Downloader) adjustWindows(now sched.Instant) {
	sampled := slices.DeleteFunc(slices.Clone(d.sources), func(current *source) bool { return !current.path.isFresh })
	slices.SortStableFunc(sampled, func(a, b *source) int { return int(a.path.getQueueingDelay() - b.path.getQueueingDelay()) })
	d.adjustAt, d.adjustmentCount = now.Add(minAdjustInterval), d.adjustmentCount+1
	var sharedDelay time.Duration
	if len(sampled) > 0 {
		typical, targetDelay := sampled[len(sampled)/4].path, sampled[len(sampled)/4].getTargetDelay()
		sharedDelay, d.adjustAt = typical.getQueueingDelay(), now.Add(max(minAdjustInterval, min(typical.latestRoundTrip, typical.roundTrip.getMinimum()+maxBurstDelay)+2*targetDelay))
		d.window.adjust(targetDelay, sharedDelay, typical.latestRoundTrip)
	}
	for _, current := range sampled {
		sendDelay := current.shortestLatency - current.path.latestRoundTrip*5/4
		current.window.adjust(current.getTargetDelay(), max(current.path.getQueueingDelay()-sharedDelay, sendDelay), current.path.latestRoundTrip+max(sendDelay, 0))
		current.path.isFresh, current.shortestLatency = false, 0
	}
	for _, current := range d.sources {
		if now.Sub(current.lastSentAt) > connectionIdleTimeout {
			current.connectionCount, current.recentPartCount = 0, 0
		}
		if !current.isProbing && current.window.inFlightBytes+current.load.backlogBytes > d.partSize {
			d.sendProbe(current)
		}
	}
}

// getDrainedBytes returns what each window yields so that the queues drain.
func (d *Downloader) getDrainedBytes() int {
	if d.adjustmentCount%drainPeriod >= drainPeriod-drainLength {
		return math.MaxInt32
	}
	return 0
}

func (d *Downloader) sendProbe(target *source) {
	target.isProbing = true
	sentAt := d.Runtime.Now()
	d.send(target, transport.ClassControl, wire.MethodReadClock.NewRequest(), func(reply rpc.Reply) {
		target.isProbing = false
		if remoteNow, _ := rpc.Decode[sched.Instant](reply); remoteNow != nil {
			target.path.observe(sentAt.Add(reply.Elapsed), *remoteNow, reply.Elapsed)
		}
	})
}
