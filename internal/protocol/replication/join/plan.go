package join

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/replication/comparison"
)

const (
	// defaultStepBytes makes the data that one step has fetched provable in about 6 minutes of sequential reads on a hard disk.
	defaultStepBytes = 32 << 30
	// minStepBytes keeps a join with little data to few member records, and minPieceLimitBytes keeps its cells whole.
	minStepBytes       = 64 << 20
	minPieceLimitBytes = 64 << 20
	// Towards the end of a copy to an empty disk each step has half of what remains, down to lastStepBytes, so that little is left to prune.
	lastStepBytes = 256 << 20
	// Every member receives every step. A join has stepDeliveryCount divided by the member count steps, from minStepCount to maxStepCount.
	stepDeliveryCount          = 160_000
	minStepCount, maxStepCount = 4, 32
	// For the same reason, a step needs stepBytesPerMember for each member, unless it follows the last one by stepIntervalPerMember for each.
	stepBytesPerMember    = 1 << 20
	stepIntervalPerMember = 30 * time.Millisecond
	// A join that waits for its last pieces takes the others over after stallDelayPerMember for each member, or maxStallDelay.
	stallDelayPerMember = 10 * time.Millisecond
	maxStallDelay       = 4 * time.Second

	// copyWindowBytes is what the running pieces may lack together. It keeps the downloader's queue full while further pieces are compared.
	copyWindowBytes = 32 << 20
	// minRunningCount pieces run whatever they lack, so that a copy has enough sources to fill a lossy link.
	minRunningCount = 12
	// maxRunningCount covers the pieces of a node on 32 rings, which share their requests only if they start together.
	maxRunningCount = 1024

	// centerOrder is the order of the pieces at the node's own positions.
	centerOrder = -1
	// maxCostClass is that of a piece of which the node has less than half.
	maxCostClass = 10
	// Pieces that lack more than maxRankedCount records differ too little in cost to be worth a fragmented reach.
	maxRankedCount = 16
)

// piece is a range with one group now and one after the join, and the estimates of its content.
type piece struct {
	keys                             record.Range
	recordCount, bytes, lackingBytes int64
	// Pieces start in ascending order of costClass, the logarithm of the bytes to fetch per byte of surplus, and then of order.
	costClass, order int
}

// setSize fills in the estimates from the summaries of a member of the group and of the local store.
func (p *piece) setSize(remote, local wire.Summary) {
	p.recordCount, p.bytes = max(remote.Count, local.Count), max(remote.Bytes, local.Bytes)
	if p.lackingBytes, p.costClass = p.bytes-local.Bytes, maxCostClass; local.Bytes > 0 && remote.Count-local.Count <= maxRankedCount {
		p.costClass = bits.Len(uint(float64(p.lackingBytes) / float64(p.bytes) * (1<<maxCostClass - 1)))
	} else if p.isMostlyHeld() {
		p.costClass = maxCostClass - 1
	}
}

// isMostlyHeld reports whether the node has at least half of the bytes of p, as a returner does.
func (p piece) isMostlyHeld() bool { return p.bytes > 0 && 2*p.lackingBytes <= p.bytes }

// cutPrefix removes and returns a first part of about limitBytes at most. It returns p itself and false if p is not to be split.
func (p *piece) cutPrefix(limitBytes int64) (prefix piece, hasRemainder bool) {
	const maxPartCount = 1024
	// A part with less than one record would cost a comparison and copy nothing.
	partCount := min(p.bytes/limitBytes, p.recordCount-1, maxPartCount) + 1
	if prefix = *p; partCount <= 1 {
		return prefix, false
	}
	prefix.keys.Last = p.keys.Interpolate(1, int(partCount))
	prefix.recordCount, prefix.bytes, prefix.lackingBytes = p.recordCount/partCount, p.bytes/partCount, p.lackingBytes/partCount
	p.recordCount, p.bytes, p.lackingBytes = p.recordCount-prefix.recordCount, p.bytes-prefix.bytes, p.lackingBytes-prefix.lackingBytes
	p.keys, hasRemainder = p.keys.After(prefix.keys.Last)
	return prefix, hasRemainder
}

// joinPlan decides which pieces to copy next, and when to take the copied ones over. It performs no I/O.
type joinPlan struct {
	// fixedStepBytes is Config.StepBytes.
	fixedStepBytes int64
	memberCount    int
	// isCenterOnly holds back the outer pieces that need a full copy.
	isCenterOnly bool

	// queued is in the order of their start.
	queued, running []piece
	// keys is those of queued and running, whose pieces do not overlap.
	keys record.RangeSet
	// copiedBytes is the size of the copied pieces. Those since the last step have unpublishedBytes, of which fetchedBytes were lacking.
	copiedBytes, unpublishedBytes, fetchedBytes int64
}

func (p *joinPlan) addPiece(added piece) {
	index, _ := slices.BinarySearchFunc(p.queued, added, func(a, b piece) int {
		return cmp.Or(cmp.Compare(a.costClass, b.costClass), cmp.Compare(a.order, b.order), a.keys.First.Compare(b.keys.First))
	})
	p.queued, p.keys = slices.Insert(p.queued, index, added), p.keys.Add(added.keys)
}

// hasCenterPiece reports whether a piece with centerOrder is queued or running.
func (p *joinPlan) hasCenterPiece() bool {
	isCenter := func(planned piece) bool { return planned.order == centerOrder }
	return slices.ContainsFunc(p.queued, isCenter) || slices.ContainsFunc(p.running, isCenter)
}

func sumPieces(pieces []piece) (bytes, lackingBytes int64) {
	for index := range pieces {
		bytes, lackingBytes = bytes+pieces[index].bytes, lackingBytes+pieces[index].lackingBytes
	}
	return bytes, lackingBytes
}

func (p *joinPlan) computeTotalBytes() int64 {
	queuedBytes, _ := sumPieces(p.queued)
	runningBytes, _ := sumPieces(p.running)
	return p.copiedBytes + runningBytes + queuedBytes
}

// computeStepShare returns the bytes of the node's range that one step takes over.
func (p *joinPlan) computeStepShare() int64 {
	stepCount := min(max(stepDeliveryCount/max(p.memberCount, 1), minStepCount), maxStepCount)
	return max(p.computeTotalBytes()/int64(stepCount), minStepBytes)
}

// startPieces returns the pieces to copy now. It drops those for which isCurrent is false.
func (p *joinPlan) startPieces(isCurrent func(record.Range) bool) (started []piece) {
	queuedBytes, _ := sumPieces(p.queued)
	limitBytes := max(min(p.computeStepShare(), defaultStepBytes, queuedBytes)/minRunningCount, minPieceLimitBytes)
	if p.fixedStepBytes > 0 {
		limitBytes = max(p.fixedStepBytes/2, 1)
	}
	for _, windowBytes := sumPieces(p.running); len(p.queued) > 0 && len(p.running) < maxRunningCount; {
		remainder := p.queued[0]
		next, hasRemainder := remainder.cutPrefix(limitBytes)
		isWindowFull := len(p.running) >= minRunningCount && next.lackingBytes > 0 && windowBytes+next.lackingBytes > copyWindowBytes
		if isWindowFull || p.isCenterOnly && next.costClass == maxCostClass && next.order != centerOrder {
			break
		}
		isStarted := isCurrent(next.keys)
		if !isStarted {
			p.keys = p.keys.Subtract(record.RangeSet{p.queued[0].keys})
		}
		if p.queued[0] = remainder; !hasRemainder || !isStarted {
			p.queued = p.queued[1:]
		}
		if isStarted {
			p.running, started, windowBytes = append(p.running, next), append(started, next), windowBytes+next.lackingBytes
		}
	}
	return started
}

// finishPiece ends a piece that startPieces has returned.
func (p *joinPlan) finishPiece(finished piece, isCopied bool) {
	p.keys = p.keys.Subtract(record.RangeSet{finished.keys})
	if p.running = slices.DeleteFunc(p.running, func(other piece) bool { return other == finished }); isCopied {
		p.copiedBytes, p.unpublishedBytes, p.fetchedBytes = p.copiedBytes+finished.bytes, p.unpublishedBytes+finished.bytes, p.fetchedBytes+finished.lackingBytes
	}
}

// isStepFull reports whether the pieces that were copied since finishStep are worth a member record.
func (p *joinPlan) isStepFull() bool {
	if p.fixedStepBytes > 0 {
		return p.fetchedBytes >= p.fixedStepBytes
	}
	_, queuedBytes := sumPieces(p.queued)
	_, runningBytes := sumPieces(p.running)
	isNearEnd := p.isStepMostlyFetched() && p.fetchedBytes >= max(queuedBytes+runningBytes, lastStepBytes)
	// The surplus of a return does not wait for the copy of cells that the node has gained meanwhile.
	isReturnDone := !p.isStepMostlyFetched() && p.unpublishedBytes >= minStepBytes &&
		!slices.ContainsFunc(p.running, piece.isMostlyHeld) && !slices.ContainsFunc(p.queued, piece.isMostlyHeld)
	return isNearEnd || isReturnDone || p.fetchedBytes >= defaultStepBytes || p.unpublishedBytes >= p.computeStepShare()
}

// isStepPremature reports whether a step, sinceStep after the last one, would cost the members more than it gains.
func (p *joinPlan) isStepPremature(sinceStep time.Duration) bool {
	if p.fixedStepBytes > 0 {
		return false
	}
	isSmall := p.unpublishedBytes < min(int64(p.memberCount)*stepBytesPerMember, defaultStepBytes)
	return isSmall && sinceStep < time.Duration(p.memberCount)*stepIntervalPerMember || p.isStepMostlyFetched() && sinceStep < minCopyStepInterval
}

// isStalled reports whether the join waits for members instead of a transfer, sinceProgress after it last finished a piece.
func (p *joinPlan) isStalled(sinceProgress time.Duration) bool {
	_, lackingBytes := sumPieces(p.running)
	return lackingBytes <= comparison.SmallDifferenceBytes && sinceProgress >= min(time.Duration(p.memberCount)*stallDelayPerMember, maxStallDelay)
}

// isStepMostlyFetched reports whether the node lacked most of what it has copied since finishStep.
func (p *joinPlan) isStepMostlyFetched() bool { return 2*p.fetchedBytes > p.unpublishedBytes }

func (p *joinPlan) finishStep() { p.unpublishedBytes, p.fetchedBytes = 0, 0 }
