package checkpoint

import (
	"slices"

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

// Replicator is the subset of replication.Service that the creation of checkpoints calls.
type Replicator interface {
	// HasUnfetchableKey reports whether the node knows of a record in a range that it lacks.
	HasUnfetchableKey(record.Range) bool
	CompareCompleteCells(record.RangeSet)
}

// creator is the task that creates checkpoints.
type creator struct {
	*Service
	replicator Replicator
	// verified has the keys whose checkpoints were found valid since distrustEpoch, and stay so until the node loses records.
	verified      record.RangeSet
	distrustEpoch voting.Epoch
}

// Start starts the creation of checkpoints.
func (s *Service) Start(replicator Replicator) {
	c := &creator{Service: s, replicator: replicator}
	s.Runtime.Go(func() {
		// All cells that become due between two passes share one write. The first passes are early, because an upgraded node has no checkpoint.
		interval := sched.Backoff{First: s.Network.DepartureTimeout() / 8, Max: s.Network.DepartureTimeout()}
		for marker := (voting.Tenure{}); ; {
			sched.Sleep(s.Runtime, interval.NextDelay())
			c.runPass()
			standing := s.Membership.GetStanding()
			c.requestComparisons(standing)
			if latest := standing.GetSnapshot().Marker; latest != marker {
				marker = latest
				interval.Reset()
			}
		}
	})
}

// requestComparisons starts the comparisons that a checkpoint of the latest marker needs.
func (c *creator) requestComparisons(standing *membership.Standing) {
	if standing.GetSnapshot().Floor == 0 {
		return
	}
	var due record.RangeSet
	for cell := range standing.Ring.SplitCells(standing.Responsibility) {
		if standing.NeedsComparison(cell.Range) {
			due = record.AppendRange(due, cell.Range)
		}
	}
	if len(due) > 0 {
		c.replicator.CompareCompleteCells(due)
	}
}

func (c *creator) runPass() {
	standing := c.Membership.GetStanding()
	if epoch := standing.Ledger.GetDistrustEpoch(); epoch != c.distrustEpoch {
		c.verified, c.distrustEpoch = nil, epoch
	}
	c.verified = c.verified.Intersect(standing.Responsibility)
	due := c.listDueCoverage(standing)
	if len(due) == 0 {
		return
	}
	defer c.lockLog()()
	err := c.Log.Append(func(yield func(checkpointlog.Checkpoint) bool) {
		for _, coverage := range due {
			if created, isCreated := c.createCheckpoint(coverage); isCreated && !yield(created) {
				return
			}
		}
	}, standing.Retained)
	if err != nil {
		c.Logger.Warn("cannot save range checkpoints", "cell_count", len(due), "error", err)
	}
}

// listDueCoverage returns the statement to save for each cell without a valid checkpoint of every nearby eviction that it has resolved.
func (c *creator) listDueCoverage(standing *membership.Standing) (due cellreport.CoverageList) {
	for _, keys := range listRingRanges(standing.View) {
		nearby := standing.ListEvictedTenures(keys, 0)
		if len(nearby) == 0 && standing.GetSnapshot().Floor == 0 {
			continue
		}
		var evicted []voting.Tenure
		for cell := range standing.Ring.SplitCells(record.RangeSet{keys}) {
			if !standing.MayVoteAbsent(c.Runtime.Now(), cell.Range) || c.hasCheckpoint(cell.Range, selectCoverable(standing, cell.Range, nearby)) {
				continue
			}
			if evicted == nil {
				evicted = standing.ListEvictedTenures(keys, coverageMargin)
			}
			due = append(due, cellreport.Coverage{Keys: cell.Range, Evicted: evicted})
		}
	}
	return due
}

// selectCoverable returns those of evicted, and the markers of the membership snapshot, that a checkpoint of cell may cover.
func selectCoverable(standing *membership.Standing, cell record.Range, evicted []voting.Tenure) []voting.Tenure {
	return standing.Ledger.SelectCoverable(cell, slices.Concat(evicted, standing.ListCoverableMarkers(cell)))
}

// hasCheckpoint reports whether valid checkpoints cover each of evicted in all of cell.
func (c *creator) hasCheckpoint(cell record.Range, evicted []voting.Tenure) bool {
	if len(evicted) == 0 {
		return true
	}
	coverage := c.Log.ListCoverage(cell)
	if !c.verified.Covers(cell) || !c.Log.HasLists(cell) {
		coverage = c.VerifyCoverage(cell)
		if len(coverage) == len(c.Log.ListCoverage(cell)) {
			c.verified = c.verified.Add(cell)
		}
	}
	return !slices.ContainsFunc(evicted, func(tenure voting.Tenure) bool { return !coverage.ListKeys(tenure).Covers(cell) })
}

// createCheckpoint lists the keys of candidate, and keeps those of its evictions that the list covers.
func (c *creator) createCheckpoint(candidate cellreport.Coverage) (created checkpointlog.Checkpoint, isCreated bool) {
	before := c.Membership.GetStanding()
	candidate.Evicted = selectCoverable(before, candidate.Keys, candidate.Evicted)
	if len(candidate.Evicted) == 0 {
		return created, false
	}
	keys, isWhole := c.listKeys(before, candidate.Keys)
	return checkpointlog.Checkpoint{Coverage: candidate, Keys: keys}, isWhole
}

// listKeys returns the keys of cell, and whether those include every record that the node had to have in before.
func (c *creator) listKeys(before *membership.Standing, cell record.Range) (keys []record.Key, isWhole bool) {
	if !before.MayVoteAbsent(c.Runtime.Now(), cell) || c.replicator.HasUnfetchableKey(cell) {
		return nil, false
	}
	keys, hasDamaged := c.scanKeys(cell)
	// A record leaves the index only after a loss or an exit from its group, and each raises the epoch.
	isUnchanged := c.Membership.GetStanding().Ledger.GetEpoch() == before.Ledger.GetEpoch()
	return keys, isUnchanged && !hasDamaged
}
