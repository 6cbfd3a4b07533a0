package snapshotter

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
)

const (
	// stepDuration and queryTimeout stay below the limit of a call of api.Network.
	stepDuration = 15 * time.Second
	queryTimeout = 5 * time.Second
	// maxPendingCount queries are in flight at a time. Most need a handshake.
	maxPendingCount = 64
)

// coverageCheck finds the keys in which too few members have a checkpoint of marker. After the next snapshot, a restart of
// their group would leave those unavailable. A false answer can cause only that, so no answer needs a signature.
type coverageCheck struct {
	config Config
	marker retirement.Tenure
	// uncovered has the keys that the answers of the finished rounds leave uncovered.
	uncovered  record.RangeSet
	roundCount int
	// unasked has the members that the current round has yet to ask, and answers the uncovered keys of those that have replied.
	unasked []placement.Position
	answers map[placement.Position]record.RangeSet
}

func newCoverageCheck(config Config, marker retirement.Tenure) *coverageCheck {
	return &coverageCheck{config: config, marker: marker, uncovered: record.RangeSet{record.FullRange}}
}

// runStep starts or continues a round, which asks the groups of the uncovered keys. It reports whether the round has finished.
func (c *coverageCheck) runStep() (isFinished bool) {
	if len(c.unasked) == 0 {
		c.beginRound()
	}
	view, deadline := c.config.Membership.GetLocalState().View, c.config.Runtime.Now().Add(stepDuration)
	fanout, request := c.config.Client.NewFanout(transport.ClassRepair, queryTimeout), wire.Encode(wire.MethodListUncoveredKeys, &c.marker)
	for {
		for len(c.unasked) > 0 && fanout.CountPending() < maxPendingCount && c.config.Runtime.Now() < deadline {
			if member := view.GetMember(c.unasked[0]); member != nil {
				fanout.Send(member, request)
			}
			c.unasked = c.unasked[1:]
		}
		if fanout.CountPending() == 0 {
			break
		}
		reply, _ := fanout.Receive(queryTimeout)
		if uncovered, _ := rpc.Decode[record.RangeSet](reply); uncovered != nil && uncovered.IsValid() {
			c.answers[reply.Peer.Position()] = *uncovered
		}
	}
	if len(c.unasked) > 0 {
		return false
	}
	c.uncovered, c.answers = listUncovered(view.Ring, c.uncovered, c.answers), nil
	c.roundCount++
	return true
}

func (c *coverageCheck) beginRound() {
	isListed := map[placement.Position]bool{}
	for cell := range c.config.Membership.GetLocalState().Ring.SplitCells(c.uncovered) {
		for _, position := range cell.Group {
			if !isListed[position] {
				isListed[position], c.unasked = true, append(c.unasked, position)
			}
		}
	}
	c.answers = map[placement.Position]record.RangeSet{}
}

// listUncovered returns the cells of keys in which fewer members have a checkpoint than a comparison needs.
func listUncovered(ring *placement.Ring, keys record.RangeSet, answers map[placement.Position]record.RangeSet) (uncovered record.RangeSet) {
	for cell := range ring.SplitCells(keys) {
		coveringCount := 0
		for _, position := range cell.Group {
			if lacking, hasAnswered := answers[position]; hasAnswered && !lacking.Overlaps(cell.Range) {
				coveringCount++
			}
		}
		if coveringCount < quorum.Intersecting {
			uncovered = record.AppendRange(uncovered, cell.Range)
		}
	}
	return uncovered
}
