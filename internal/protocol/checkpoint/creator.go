package checkpoint

import (
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/storage/checkpointlog"
)

// coverageMargin is how many active members a checkpoint reaches beyond the nearby ones. Departures bring those evictions nearer.
const coverageMargin = quorum.GroupSize

// activationMargin is coverageMargin for activations, of which quorum.GroupSize must outlast an outage. A return from an eviction voids one.
const activationMargin = 4 * quorum.GroupSize

// maxGatherDelay lets the cells of one departure share a write. Until then, a crash of a whole group leaves that departure uncovered.
const maxGatherDelay = 2 * time.Second

// Replicator is the subset of replication.Service that the creation of checkpoints calls.
type Replicator interface {
	// HasUnfetchableKey reports whether the node knows of a record in a range that it lacks, and that may be saved.
	HasUnfetchableKey(record.Range) bool
	CompareCompleteCells(record.RangeSet)
}

// creator creates checkpoints. The mutex of the Service protects its fields.
type creator struct {
	*Service
	replicator Replicator
	// verified has the keys whose checkpoints were found valid since distrustEpoch, and stay so until the node loses records.
	verified      record.RangeSet
	distrustEpoch voting.Epoch
	// settled has the ranges in which every cell had each checkpoint that it can need, and the nearby tenures of that time.
	// A change of the view touches few rings, so a pass skips the others. It is reset with verified.
	settled map[record.Range][]voting.Tenure
	// isImporting is true while the resolved keys are those of an upgraded ledger, which need no lease.
	isImporting bool
}

// Start saves the checkpoints of an upgraded ledger, and starts the task that creates further ones.
// It must follow the report of the store's losses, and precede the node's first message.
func (s *Service) Start(replicator Replicator) {
	s.creator = &creator{Service: s, replicator: replicator}
	if resolved := s.Membership.GetLocalState().Ledger.ListResolvedKeys(); len(resolved) > 0 && !s.Store.HasUnreadableData() {
		s.creator.isImporting = true
		s.creator.runPass()
		s.creator.isImporting = false
	}
	s.Runtime.Go(s.creator.run)
}

func (c *creator) run() {
	timeout := c.Network.DepartureTimeout()
	retries := sched.Backoff{First: timeout / 8, Max: timeout}
	for delay := timeout; ; {
		if c.Membership.GetCoverageSignal().Wait(delay) {
			c.gatherChanges(min(timeout/8, maxGatherDelay))
		}
		if delay = retries.NextDelay(); c.runPass() {
			delay = timeout
			retries.Reset()
		}
	}
}

// gatherChanges waits for delay, or until the catch-up of a node without checkpoints has ended.
func (c *creator) gatherChanges(delay time.Duration) {
	deadline := c.Runtime.Now().Add(delay)
	for c.isRestoring.Load() && c.Runtime.Now() < deadline {
		if c.isCaughtUp(c.Membership.GetLocalState()) {
			return
		}
		c.Membership.GetCoverageSignal().Wait(deadline.Sub(c.Runtime.Now()))
	}
	sched.Sleep(c.Runtime, deadline.Sub(c.Runtime.Now()))
}

func (c *creator) isCaughtUp(localState *membership.LocalState) bool {
	return !localState.IsAwaitingTombstones && len(localState.Ledger.ListDueKeys(c.Runtime.Now())) == 0
}

// runPass saves the due checkpoints, and requests the comparisons that further ones need. It reports whether none is left to save.
func (c *creator) runPass() (isFinished bool) {
	localState := c.Membership.GetLocalState()
	var due cellreport.CoverageList
	var unresolved record.RangeSet
	if localState.MayNeedCheckpoints() {
		defer c.lockLog()()
		due, unresolved = c.listDueCoverage(localState, localState.Retained)
	}
	if len(unresolved) > 0 {
		c.replicator.CompareCompleteCells(unresolved)
	}
	isFinished = c.saveCheckpoints(due, c.selectWithActivations)
	// A disk that refuses checkpoints must not keep the node from being synchronized.
	if c.isRestoring.Load() && len(unresolved) == 0 && c.isCaughtUp(localState) && (isFinished || c.mayCreate(localState)) {
		c.isRestoring.Store(false)
	}
	return isFinished
}

// saveCheckpoints reports whether it has saved all of due. The caller holds mutex.
func (c *creator) saveCheckpoints(due cellreport.CoverageList, selectCovered coverageRule) (isFinished bool) {
	if len(due) == 0 || !c.isLoaded || !c.mayCreate(c.Membership.GetLocalState()) {
		return len(due) == 0
	}
	for _, coverage := range due {
		c.removeSettled(record.RangeSet{coverage.Keys})
	}
	isFinished = true
	err := c.Log.Append(func(yield func(checkpointlog.Checkpoint) bool) {
		for _, coverage := range due {
			created, isCreated := c.createCheckpoint(coverage, selectCovered)
			if isFinished = isFinished && isCreated; isCreated && !yield(created) {
				return
			}
		}
	}, c.Membership.GetLocalState().Retained)
	if err != nil {
		c.Logger.Warn("cannot save range checkpoints", "cell_count", len(due), "error", err)
	}
	return isFinished && err == nil
}

// listDueCoverage returns the statement to save for each resolved cell in keys without a valid checkpoint of every nearby eviction and
// required activation that it may cover. unresolved has the complete cells that lack one, and need another comparison first. The caller holds mutex.
func (c *creator) listDueCoverage(localState *membership.LocalState, keys record.RangeSet) (due cellreport.CoverageList, unresolved record.RangeSet) {
	if epoch := localState.Ledger.GetDistrustEpoch(); epoch != c.distrustEpoch {
		c.verified, c.settled, c.distrustEpoch = nil, nil, epoch
	}
	c.verified = c.verified.Intersect(localState.Retained)
	c.removeSettled(localState.Retained.Complement())
	resolved, markers := localState.Ledger.ListResolvedKeys(), localState.ListMarkers()
	outdated := localState.Ledger.ListKeys(voting.StateComplete).Subtract(resolved)
	for _, bounds := range splitAtRings(keys, localState.Ring.GetRingCount()) {
		if !resolved.Overlaps(bounds) && !outdated.Overlaps(bounds) { // As for most rings during a catch-up.
			continue
		}
		nearby := localState.ListDepartedTenures(bounds, 0)
		// The members near the ends of bounds include those near each of its cells.
		tenures, isSettled := slices.Concat(nearby, markers, localState.ListActivations(bounds, 0)), resolved.Covers(bounds)
		if previous, isKnown := c.settled[bounds]; isKnown && isSettled && slices.Equal(previous, tenures) && c.Log.HasLists(bounds) {
			continue
		}
		for _, part := range outdated.Intersect(record.RangeSet{bounds}) {
			if !c.hasCheckpoint(part, slices.Concat(nearby, markers, localState.ListRequiredActivations(part))) {
				unresolved = record.AppendRange(unresolved, part)
			}
		}
		var evicted []voting.Tenure
		for cell := range localState.Ring.SplitCells(resolved.Intersect(record.RangeSet{bounds})) {
			required := slices.Concat(nearby, localState.ListRequiredActivations(cell.Range))
			coverable := selectCoverable(localState, cellreport.Coverage{Keys: cell.Range, Evicted: required})
			if c.hasCheckpoint(cell.Range, coverable) {
				isSettled = isSettled && len(coverable) == len(required)+len(markers)
				continue
			}
			if isSettled = false; evicted == nil {
				evicted = localState.ListDepartedTenures(bounds, coverageMargin)
			}
			due = append(due, cellreport.Coverage{Keys: cell.Range, Evicted: slices.Concat(evicted, localState.ListActivations(cell.Range, activationMargin))})
		}
		if isSettled {
			c.addSettled(bounds, tenures)
		}
	}
	return due, unresolved
}

func (c *creator) addSettled(bounds record.Range, tenures []voting.Tenure) {
	if c.removeSettled(record.RangeSet{bounds}); c.settled == nil {
		c.settled = map[record.Range][]voting.Tenure{}
	}
	c.settled[bounds] = tenures
}

// removeSettled removes the ranges that overlap keys.
func (c *creator) removeSettled(keys record.RangeSet) {
	maps.DeleteFunc(c.settled, func(bounds record.Range, _ []voting.Tenure) bool { return keys.Overlaps(bounds) })
}

// mayCreate is false on a stale side, whose comparisons miss the records of the other side.
func (c *creator) mayCreate(localState *membership.LocalState) bool {
	return c.isImporting || localState.HasSupport(c.Runtime.Now())
}

// coverageRule returns what a checkpoint of the node's keys in candidate may cover.
type coverageRule func(localState *membership.LocalState, candidate cellreport.Coverage) []voting.Tenure

// selectCoverable is the coverageRule of a resolved cell. It adds the markers of the membership snapshot.
func selectCoverable(localState *membership.LocalState, candidate cellreport.Coverage) []voting.Tenure {
	return localState.Ledger.SelectCoverable(candidate.Keys, slices.Concat(candidate.Evicted, localState.ListCoverableMarkers(candidate.Keys)))
}

// selectWithActivations is selectCoverable, and keeps the activations of the verified checkpoint that the new one replaces.
func (c *creator) selectWithActivations(localState *membership.LocalState, candidate cellreport.Coverage) []voting.Tenure {
	covered := selectCoverable(localState, candidate)
	if len(covered) == 0 || !c.verified.Covers(candidate.Keys) || localState.Ledger.GetDistrustEpoch() != c.distrustEpoch {
		return covered
	}
	replaced := c.Log.ListCoverage(candidate.Keys)
	for _, tenure := range candidate.Evicted {
		if tenure.IsActivation() && !slices.Contains(covered, tenure) && replaced.ListKeys(tenure).Covers(candidate.Keys) {
			covered = append(covered, tenure)
		}
	}
	return covered
}

// hasCheckpoint reports whether valid checkpoints cover each of evicted in all of cell.
func (c *creator) hasCheckpoint(cell record.Range, evicted []voting.Tenure) bool {
	if len(evicted) == 0 {
		return true
	}
	coverage := c.getValidCoverage(cell)
	return !slices.ContainsFunc(evicted, func(tenure voting.Tenure) bool { return !coverage.ListKeys(tenure).Covers(cell) })
}

// getValidCoverage is listValidCoverage, but reads the disk only if cell is not verified.
func (c *creator) getValidCoverage(cell record.Range) cellreport.CoverageList {
	coverage := c.Log.ListCoverage(cell)
	if !c.verified.Covers(cell) || !c.Log.HasLists(cell) {
		coverage = c.listValidCoverage(cell)
		if len(coverage) == len(c.Log.ListCoverage(cell)) {
			c.verified = c.verified.Add(cell)
		}
	}
	return coverage
}

// createCheckpoint lists the keys of candidate, and keeps those of its evictions that the list covers.
func (c *creator) createCheckpoint(candidate cellreport.Coverage, selectCovered coverageRule) (created checkpointlog.Checkpoint, isCreated bool) {
	before := c.Membership.GetLocalState()
	candidate.Evicted = selectCovered(before, candidate)
	if len(candidate.Evicted) == 0 {
		return created, false
	}
	keys, isWhole := c.listKeys(before, candidate.Keys)
	return checkpointlog.Checkpoint{Coverage: candidate, Keys: keys}, isWhole
}

// listKeys returns the keys of cell, and whether those include every record that the node had to have in before.
func (c *creator) listKeys(before *membership.LocalState, cell record.Range) (keys []record.Key, isWhole bool) {
	if !c.mayCreate(before) || c.replicator.HasUnfetchableKey(cell) {
		return nil, false
	}
	keys, hasDamaged := c.scanKeys(cell)
	// A record leaves the index only after a loss, or once it is not retained, and each raises the epoch.
	isUnchanged := c.Membership.GetLocalState().Ledger.GetEpoch() == before.Ledger.GetEpoch()
	return keys, isUnchanged && !hasDamaged
}
