package prune

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	firstBackoff = 20 * time.Millisecond
	// A cell waits for members for at most waitFactor times its longest backoff. They may have got the records from others meanwhile.
	waitFactor = 16
	// firstHalvingCount keeps the first batches small, which all pruners start at once after a return, on surveys of empty queues.
	firstHalvingCount = 2
	maxHalvingCount   = 12
)

// cellState is the scheduler's progress in one cell with surplus. A pass takes each record of the cell once.
type cellState struct {
	cell    placement.Cell
	groupID placement.GroupID
	// remainder is the keys that the current pass has not taken yet; it is empty at the end of a pass.
	remainder    record.RangeSet
	pass         passOutcome
	runningCount int
	// halvingCount is the number of times that the batch limits are halved.
	halvingCount int
	// needsInventory is set from a failed audit until a pass without one.
	needsInventory bool
	// needsSurvey is set from an audit that the members refused until one that deletes a record. Only a survey keeps a batch out of long queues.
	needsSurvey bool
	// isSmall reports that the latest batch needed no survey.
	isSmall bool
	// foundAt is when the scheduler found the cell with its present group.
	foundAt sched.Instant
	// entrants are the members that entered the group then. A returning node is in every cell with surplus, and so has the longest queue.
	entrants []placement.Position

	// survey is set from the end of a survey until the scheduler acts on it. The next one starts no earlier than surveyAt.
	survey      *survey
	isSurveying bool
	surveyAt    sched.Instant
	// unavailableSince is the first of the latest surveys that found no quorum, or zero.
	unavailableSince sched.Instant
	// capacity is from the latest survey that found a quorum.
	capacity capacityDigest
	wait     cellWait

	// failureCount is the number of backoffs since the last deletion.
	failureCount int
	backoff      sched.Backoff
	retryAt      sched.Instant
	reason       string
	blockers     []api.BlockingMember
}

// passOutcome sums up the audits of a pass.
type passOutcome struct {
	hasFailed, hasProgressed bool
	// isRetryUseful reports a failure that a further pass may avoid although no member's capacity changes.
	isRetryUseful bool
}

// isBlocked reports that the latest survey or pass has failed.
func (c *cellState) isBlocked() bool { return c.unavailableSince != 0 || c.needsInventory }

// isFailing reports that the cell is blocked or waits for faster syncs, and has not just deleted a record.
func (c *cellState) isFailing() bool {
	return c.unavailableSince != 0 || c.reason == reasonSlowSyncs || c.needsInventory && c.failureCount > 0
}

func (c *cellState) backOff(runtime sched.Runtime) {
	c.retryAt = runtime.Now().Add(sched.AddJitter(runtime, c.backoff.NextDelay()))
	c.failureCount++
}

// startPass backs off first if the last pass failed without any progress.
func (c *cellState) startPass(runtime sched.Runtime) {
	if c.pass.hasFailed && !c.pass.hasProgressed {
		c.backOff(runtime)
		if !c.pass.isRetryUseful {
			c.waitForCapacity(runtime.Now())
		}
	}
	c.remainder, c.needsInventory, c.pass = record.RangeSet{c.cell.Range}, c.pass.hasFailed, passOutcome{}
}

// setCapacity takes the result of a survey. A change makes it useful to repeat the audits that the pass has started so far.
func (c *cellState) setCapacity(capacity capacityDigest) {
	if capacity != c.capacity {
		c.capacity, c.pass.isRetryUseful = capacity, c.pass.isRetryUseful || c.pass.hasFailed || c.runningCount > 0
	}
}

// waitForCapacity starts a wait until any member becomes available, or gains room for a larger record.
func (c *cellState) waitForCapacity(now sched.Instant) {
	c.wait = cellWait{requiredCount: 1, deadline: now.Add(waitFactor * c.backoff.Max)}
	for index, position := range c.cell.Group {
		if minFreeBytes := uint32(1) << c.capacity[index] / 2; minFreeBytes <= record.MaxSize {
			c.wait.provers = append(c.wait.provers, &awaitedProver{position: position, minFreeBytes: minFreeBytes})
		}
	}
}

// waitForQuorum starts a wait until enough of blockers, the members that cannot give proofs, are available.
func (c *cellState) waitForQuorum(now sched.Instant) {
	previous := c.wait
	c.wait = cellWait{requiredCount: len(c.blockers) - (quorum.GroupSize - quorum.Proof), deadline: now.Add(waitFactor * c.backoff.Max), isTrusted: true}
	for _, blocker := range c.blockers {
		c.wait.provers = append(c.wait.provers, &awaitedProver{position: blocker.Position})
		if slices.ContainsFunc(previous.provers, func(awaited *awaitedProver) bool { return awaited.isReady && awaited.position == blocker.Position }) {
			c.wait.isTrusted = false
		}
	}
}

// applyRefusals takes the result of an audit of keys that had no survey, and lacked provers. That audit stands for the survey:
// the cell waits for the members, and then needs neither a backoff nor an inventory.
func (c *cellState) applyRefusals(now sched.Instant, keys record.Range, result auditResult) {
	c.reason, c.blockers, c.unavailableSince = result.reason, result.blockers, cmp.Or(c.unavailableSince, now)
	c.remainder, c.needsSurvey = c.remainder.Add(keys).Intersect(record.RangeSet{c.cell.Range}), true
	c.waitForQuorum(now)
}

func (c *cellState) applyResult(runtime sched.Runtime, result auditResult) {
	c.surveyAt = 0
	if result.deletedCount > 0 {
		c.failureCount, c.pass.hasProgressed, c.halvingCount = 0, true, max(c.halvingCount-1, 0)
		c.needsSurvey = false
		c.backoff.Reset()
	}
	if result.reason == "" {
		if !c.pass.hasFailed {
			c.reason, c.blockers = "", nil
		}
		return
	}
	c.reason, c.blockers, c.pass.hasFailed, c.needsInventory = result.reason, result.blockers, true, true
	c.pass.isRetryUseful = c.pass.isRetryUseful || !result.isBlocked
	// A peer that accepts every push and proves nothing must not cause a loop without backoff.
	if result.hasProgressed && c.failureCount%4 == 0 {
		c.failureCount, c.pass.hasProgressed = c.failureCount+1, true
	}
	if result.hasWastedReads && result.isBatchLarge {
		c.halvingCount = min(c.halvingCount+1, maxHalvingCount)
	}
	if result.isGroupFailed && runtime.Now() >= c.retryAt {
		c.backOff(runtime)
	}
}
