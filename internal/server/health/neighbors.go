package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// RoutineProbeCount is the number of neighbors that a round probes without a suspicion, and maxProbeCount the most that it probes with one.
	RoutineProbeCount = 4
	maxProbeCount     = 128
	// downFailureCount is the number of consecutive unanswered probes from which a neighbor counts as down.
	downFailureCount = 2
	// suspectInterval is the number of rounds between two probes of a member of a degraded cell.
	suspectInterval = 2
	// isolationSampleCount random neighbors are all down with a chance of 1 in a million if half of the network is.
	isolationSampleCount = 20
	// Some neighbors have always just failed, so all probes draw on a token bucket of followUpBurstCount, which gains RoutineProbeCount per round.
	// Follow-ups then replace routine probes, down to minRoutineCount. One that finds a further failure returns failureRefundCount,
	// so a search exceeds the routine rate for long only once a sixth of the neighbors is down.
	followUpBurstCount = 96
	minRoutineCount    = 1
	failureRefundCount = 6
	// maxDownInterval bounds the rounds between two probes of a neighbor that is down and sends nothing.
	maxDownInterval = 12
	// A neighbor whose report lacks a degraded cell is probed after lackingInterval rounds. That doubles with each equal report, up to maxDoublingCount times.
	lackingInterval  = 4
	maxDoublingCount = 6
)

type neighbor struct {
	position     placement.Position
	probedRound  int
	failureCount int
	// downAt is when failureCount last reached downFailureCount.
	downAt sched.Instant
	// isSearched reports that the latest probe was a follow-up without any sign of a failure of this neighbor.
	isSearched bool
	// hasReport is false until the neighbor has sent the fields below. It is assumed to hold its cells until then.
	hasReport    bool
	held         Spans
	isDiskFailed bool
	isFull       bool
	version      string
	// unchangedCount is the number of consecutive reports that have repeated held.
	unchangedCount int
}

// getWriteRefusal returns the status with which the neighbor is expected to fail a write, or wire.StatusOK.
func (n *neighbor) getWriteRefusal() wire.Status {
	switch {
	case n.failureCount >= downFailureCount:
		return wire.StatusNoReply
	case n.isDiskFailed:
		return wire.StatusDiskFailed
	case n.isFull:
		return wire.StatusFull
	}
	return wire.StatusOK
}

// setProblems stores what the problems of a member say about its disk.
func (n *neighbor) setProblems(codes []api.ProblemCode) {
	n.isDiskFailed, n.isFull = slices.Contains(codes, CodeDiskFailed), slices.Contains(codes, CodeFull)
}

// isNewlyDown is true until the first follow-up of a neighbor that is down. Some neighbors always are, so only a new failure starts a search for more.
func (n *neighbor) isNewlyDown() bool { return n.failureCount == downFailureCount }

func (n *neighbor) hasFailed() bool { return n.failureCount > 0 }

// isUndecided reports that too few probes have failed for the neighbor to count as down.
func (n *neighbor) isUndecided() bool { return n.failureCount > 0 && n.failureCount < downFailureCount }

type trackedCell struct {
	span         Span
	others       []*neighbor
	includesSelf bool
}

// Tracker chooses which of a node's neighbors to probe, and counts the live copies of its cells from the results.
// Probing each of 450 neighbors twice a minute would cost 30 times the heartbeats, so it samples them, and follows up on every cell that looks degraded.
// The zero value is ready.
type Tracker struct {
	// IsCatchingUp suspends the follow-ups of a node with many neighbors. When a whole network starts, most neighbors fail at first, and the follow-ups would delay the catch-up.
	IsCatchingUp bool
	// StallTimeout is the result of ComputeStallTimeout.
	StallTimeout time.Duration
	// Now is the start of the latest round. Rounds are no clock, because they are rarer under load.
	Now sched.Instant

	self      neighbor
	round     int
	cells     []trackedCell
	neighbors map[placement.Position]*neighbor
	// order has the neighbors, least recently probed first.
	order []*neighbor
	// spentCount is the number of tokens that the bucket of the follow-ups lacks.
	spentCount int
	// routine has the neighbors that the previous round probed without a suspicion.
	routine []*neighbor
}

// Contact is what other requests show about a neighbor.
type Contact uint8

// The contacts.
const (
	ContactUnknown Contact = iota
	// ContactStalled means that requests are going unanswered.
	ContactStalled
	// ContactRecent means that a message has arrived since the latest failure of a request.
	ContactRecent
)

// SetCells replaces the cells of the node at self. drawInt returns a random integer below its argument.
func (t *Tracker) SetCells(self placement.Position, cells []placement.Cell, drawInt func(int) int) {
	known := t.neighbors
	t.self.position = self
	t.cells, t.neighbors = make([]trackedCell, len(cells)), map[placement.Position]*neighbor{}
	for index, cell := range cells {
		t.cells[index] = trackedCell{span: NewSpan(cell.Range), includesSelf: cell.Group.Contains(self)}
		for _, position := range cell.Group {
			if position == self {
				continue
			}
			member := cmp.Or(t.neighbors[position], known[position])
			if member == nil {
				member = &neighbor{position: position}
				t.order = slices.Insert(t.order, drawInt(len(t.order)+1), member)
			}
			t.neighbors[position], t.cells[index].others = member, append(t.cells[index].others, member)
		}
	}
	t.order = slices.DeleteFunc(t.order, func(member *neighbor) bool { return t.neighbors[member.position] == nil })
}

// SetOwnProblems tells the tracker whether the node itself accepts writes.
func (t *Tracker) SetOwnProblems(codes []api.ProblemCode) { t.self.setProblems(codes) }

// findWriteRefusals reports whether cell has a write quorum, and returns its members that accept no writes.
func (t *Tracker) findWriteRefusals(cell trackedCell) (refusing []*neighbor, isWritable bool) {
	memberCount := len(cell.others)
	if cell.includesSelf {
		memberCount++
		if t.self.getWriteRefusal() != wire.StatusOK {
			refusing = append(refusing, &t.self)
		}
	}
	for _, member := range cell.others {
		if member.getWriteRefusal() != wire.StatusOK {
			refusing = append(refusing, member)
		}
	}
	return refusing, memberCount-len(refusing) >= quorum.Write
}

// countLiveCopies returns the keys of the cell by the number of working members that hold them. The node itself has held.
func (c *trackedCell) countLiveCopies(held Spans) api.CopyShares {
	holdings, wholeCell := make([]Spans, 0, quorum.GroupSize), Spans{c.span}
	if c.includesSelf {
		holdings = append(holdings, held)
	}
	for _, member := range c.others {
		switch {
		case member.failureCount >= downFailureCount || member.isDiskFailed:
		case member.hasReport:
			holdings = append(holdings, member.held)
		default:
			holdings = append(holdings, wholeCell)
		}
	}
	return countCopies(c.span, holdings)
}

// StartRound returns the neighbors to probe now. followUpLimit bounds the probes that are neither routine nor the repetition of an unanswered one.
func (t *Tracker) StartRound(held Spans, followUpLimit int, getContact func(placement.Position) Contact) (probed []placement.Position) {
	t.round++
	t.spentCount = max(t.spentCount-RoutineProbeCount, 0)
	slices.SortStableFunc(t.order, func(a, b *neighbor) int { return a.probedRound - b.probedRound })
	// selectMembers adds up to limit further members for which isDue holds, and returns them.
	selectMembers := func(limit int, isDue func(*neighbor) bool) (selected []*neighbor) {
		for _, member := range t.order {
			if len(selected) < limit && member.probedRound < t.round && isDue(member) {
				member.probedRound, member.isSearched = t.round, false
				selected, probed = append(selected, member), append(probed, member.position)
			}
		}
		return selected
	}
	isAny := func(*neighbor) bool { return true }
	routineCount := RoutineProbeCount
	if !slices.ContainsFunc(t.routine, (*neighbor).hasFailed) { // Otherwise the routine probes are the best search.
		routineCount = min(max(followUpBurstCount/2-t.spentCount, minRoutineCount), RoutineProbeCount)
	}
	t.routine = selectMembers(routineCount, isAny)
	selectMembers(len(t.order), (*neighbor).isUndecided)
	if t.IsCatchingUp && len(t.order) > maxProbeCount/2 {
		return probed
	}
	limit := min(2*RoutineProbeCount+followUpLimit, maxProbeCount)
	selectMembers(limit-len(probed), func(member *neighbor) bool {
		if member.failureCount < downFailureCount {
			return false
		}
		isOverdue := t.round-member.probedRound >= min(member.failureCount, maxDownInterval)
		return isOverdue || getContact(member.position) == ContactRecent
	})
	// After an outage most reports are from a catch-up, and the bucket is empty.
	isSuspect, isLacking := t.findSuspects(held)
	selectMembers(limit-len(probed), func(member *neighbor) bool {
		return isLacking[member] && t.round-member.probedRound >= lackingInterval<<min(member.unchangedCount, maxDoublingCount)
	})

	limit = min(limit, followUpBurstCount-t.spentCount)
	sampleCount := 0 // Each new failure makes others likelier, so it enlarges the sample.
	for _, member := range t.order {
		if member.isNewlyDown() {
			sampleCount += RoutineProbeCount
		}
	}
	searched := selectMembers(min(sampleCount, (limit-len(probed))/2), isAny)
	selectMembers(limit-len(probed), func(member *neighbor) bool {
		return member.failureCount == 0 && getContact(member.position) == ContactStalled
	})
	searched = append(searched, selectMembers(limit-len(probed), func(member *neighbor) bool {
		return isSuspect[member] && member.failureCount == 0 && t.round-member.probedRound >= suspectInterval
	})...)
	for _, member := range searched {
		member.isSearched = member.failureCount == 0
	}
	t.spentCount = min(t.spentCount+len(probed), followUpBurstCount)
	return probed
}

// findSuspects returns the members of the cells that look degraded, and those of them that answer and have reported to lack a part of such a cell.
func (t *Tracker) findSuspects(held Spans) (isSuspect, isLacking map[*neighbor]bool) {
	isSuspect, isLacking = map[*neighbor]bool{}, map[*neighbor]bool{}
	for _, cell := range t.cells {
		// One missing copy is normal, because its repair may be deferred.
		hasFewCopies := cell.countLiveCopies(held).SumBelow(quorum.Write+1) > 0
		if hasFewCopies || slices.ContainsFunc(cell.others, func(member *neighbor) bool { return member.isNewlyDown() || member.isDiskFailed }) {
			for _, member := range cell.others {
				isSuspect[member] = true
				if hasFewCopies && member.hasReport && member.failureCount == 0 && countCopies(cell.span, []Spans{member.held})[0] > 0 {
					isLacking[member] = true
				}
			}
		}
	}
	return isSuspect, isLacking
}

// RecordProbe stores the result of a probe. report is nil if the neighbor did not answer, or refused.
func (t *Tracker) RecordProbe(position placement.Position, hasAnswered bool, report *wire.Report) {
	member := t.neighbors[position]
	if member.failureCount++; hasAnswered {
		member.failureCount = 0
	} else if member.isSearched {
		t.spentCount = max(t.spentCount-failureRefundCount, 0)
	}
	if member.isNewlyDown() {
		member.downAt = t.Now
	}
	if report != nil {
		held := UnpackSpans(report.Held)
		if member.unchangedCount++; !member.hasReport || !slices.Equal(held, member.held) {
			member.unchangedCount = 0
		}
		member.hasReport, member.held, member.version = true, held, report.Version
		member.setProblems(report.Problems)
	}
}

// DoubtFailures makes the next round decide anew about each neighbor that is down. It is for the end of the node's own isolation.
func (t *Tracker) DoubtFailures() {
	for _, member := range t.order {
		member.failureCount = min(member.failureCount, downFailureCount-1)
	}
}

// GetVersion returns the version that the neighbor at position last reported, if any.
func (t *Tracker) GetVersion(position placement.Position) string {
	if member := t.neighbors[position]; member != nil {
		return member.version
	}
	return ""
}

// Coverage is what the probes so far show.
type Coverage struct {
	LiveCopyShares  api.CopyShares
	UnwritableShare float64
	// WriteBlockers are the members that cause UnwritableShare.
	WriteBlockers []api.BlockingMember
	NeighborCount int
	// Down is in ascending order.
	Down []placement.Position
	// IsIsolated reports that neighbors are down, and that all of them or isolationSampleCount have failed since the last round with an answer.
	IsIsolated bool
	// SharesAfterStalls is nil unless the neighbors that are down are an ordinary stall. It is LiveCopyShares as it will be once they answer.
	SharesAfterStalls *api.CopyShares
}

// ComputeCoverage describes the cells of a node that has the records of held.
func (t *Tracker) ComputeCoverage(held Spans) Coverage {
	coverage, totalShare, answeredRound := Coverage{NeighborCount: len(t.order)}, 0.0, 0
	for _, member := range t.order {
		if member.failureCount >= downFailureCount {
			coverage.Down = append(coverage.Down, member.position)
		} else if member.failureCount == 0 {
			answeredRound = max(answeredRound, member.probedRound)
		}
	}
	silentCount := 0
	for _, member := range t.order {
		if member.probedRound > answeredRound {
			silentCount++
		}
	}
	slices.SortFunc(coverage.Down, placement.Position.Compare)
	coverage.IsIsolated = len(coverage.Down) > 0 && silentCount >= min(len(t.order), isolationSampleCount)
	isBlocker := map[*neighbor]bool{}
	for _, cell := range t.cells {
		for copyCount, share := range cell.countLiveCopies(held) {
			coverage.LiveCopyShares[copyCount] += share
		}
		totalShare += cell.span.GetShare()
		refusing, isWritable := t.findWriteRefusals(cell)
		if isWritable {
			continue
		}
		coverage.UnwritableShare += cell.span.GetShare()
		for _, member := range refusing {
			if !isBlocker[member] {
				isBlocker[member] = true
				blocker := api.BlockingMember{Position: member.position, Reason: member.getWriteRefusal().String()}
				coverage.WriteBlockers = append(coverage.WriteBlockers, blocker)
			}
		}
	}
	if totalShare > 0 {
		coverage.UnwritableShare /= totalShare
		for index := range coverage.LiveCopyShares {
			coverage.LiveCopyShares[index] /= totalShare
		}
		coverage.SharesAfterStalls = t.predictSharesAfterStalls(&coverage, held, totalShare)
	}
	return coverage
}

// predictSharesAfterStalls returns Coverage.SharesAfterStalls for cells with totalShare of all keys. A stall is ordinary if no more neighbors are down
// than pauses explain, each key has minSafeCopyCount live copies, and each cell has a write quorum with those that have been down for under StallTimeout.
func (t *Tracker) predictSharesAfterStalls(coverage *Coverage, held Spans, totalShare float64) *api.CopyShares {
	downShare := float64(len(coverage.Down)) / float64(len(t.order))
	if t.StallTimeout == 0 || len(coverage.Down) == 0 || downShare > computeMaxStallShare(len(t.order)) || coverage.LiveCopyShares.SumBelow(minSafeCopyCount) > 0 {
		return nil
	}
	var shares api.CopyShares
	for _, cell := range t.cells {
		cell.others = slices.Clone(cell.others)
		for index, member := range cell.others {
			if member.failureCount >= downFailureCount && t.Now.Sub(member.downAt) < t.StallTimeout {
				returned := *member
				returned.failureCount, cell.others[index] = 0, &returned
			}
		}
		if _, isWritable := t.findWriteRefusals(cell); !isWritable {
			return nil
		}
		for copyCount, share := range cell.countLiveCopies(held) {
			shares[copyCount] += share / totalShare
		}
	}
	return &shares
}
