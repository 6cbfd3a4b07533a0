package voting

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Source is a member with the asker's group for the cell, all of whose keys there the asker has stored or marked as unfetchable.
type Source struct {
	Position placement.Position
	Report   Report
}

// findSuspectKeys spans the keys of cell in which the source may lack records for which it has voted, and returns false if there is none.
func (s *Source) findSuspectKeys(cell record.Range, named HolderList) (record.Range, bool) {
	if holder := named.FindHolder(s.Position); holder != nil && s.Report.Disk == DiskUnverified {
		return spanOverlap(s.Report.UnverifiedKeys, holder.Keys)
	}
	return cell, s.Report.Disk == DiskSuspect
}

// Presence is the state of a former holder in the asker's table.
type Presence uint8

// The presences.
const (
	// PresenceEvicted is also that of a member that the table lacks.
	PresenceEvicted Presence = iota
	// PresenceMember can be asked.
	PresenceMember
	// PresenceGone is revoked or has left. Its copies count as destroyed, because a leaver hands over only what it has not lost.
	PresenceGone
)

// Survey is what a comparison of one cell has learned so far.
type Survey struct {
	Keys  record.Range
	Group placement.Group
	// Sources begins with the asker itself.
	Sources      []Source
	FindPresence func(Tenure) Presence
	// IsNearer reports whether the member at a is nearer to key than the one at b. It is false if either is unknown.
	IsNearer func(key record.Key, a, b placement.Position) bool
	// IsNearbyCovered reports that every present member near the cell is among Sources.
	IsNearbyCovered bool
	// HasUnaskedDistant reports that a present member beyond those can have been in the group.
	HasUnaskedDistant bool
	// DistantPresent has the present members within the search radius in the asker's table.
	DistantPresent []*identity.Member
	// DistantEvicted has the evicted members within the search radius in the asker's table.
	DistantEvicted []Tenure
	// Marker is that of the asker's table, or zero.
	Marker      Tenure
	Checkpoints Checkpoints
}

func (s *Survey) findSource(position placement.Position) *Source {
	for index := range s.Sources {
		if s.Sources[index].Position == position {
			return &s.Sources[index]
		}
	}
	return nil
}

// Outcome is what a comparison proves.
type Outcome uint8

// The outcomes.
const (
	// OutcomeFailed means that too few members took part.
	OutcomeFailed Outcome = iota
	// OutcomeIncomplete means that a silent or evicted member could have the last copy of a saved record.
	OutcomeIncomplete
	// OutcomeComplete means that the sources include a holder of every saved record that still has one.
	OutcomeComplete
)

// Verdict is the evaluation of a Survey. The possible holders of a cell are its group and the former holders that any source names.
type Verdict struct {
	Outcome Outcome
	// FormerHolders has the unresolved former holders.
	FormerHolders HolderList
	// Silent has the possible holders that are present but not sources.
	Silent []placement.Position
	// Unreadable has the sources whose unreadable data may have a record that the others lack.
	Unreadable []placement.Position
	// Evicted has the possible holders that cannot be asked until they return.
	Evicted []Tenure
	// Gone has the former holders with PresenceGone that no checkpoint covers.
	Gone []Tenure
	// NeedsDistantSources reports that only Survey.HasUnaskedDistant prevents OutcomeComplete.
	NeedsDistantSources bool
}

// RulesOutFormerHolder reports whether every present possible holder has answered, and none names the member at position.
func (v *Verdict) RulesOutFormerHolder(position placement.Position) bool {
	return len(v.Silent) == 0 && v.FormerHolders.FindHolder(position) == nil
}

// HasTooManySilentHolders reports whether the comparison has failed, and only possible holders can change that.
// Any nearby member can make up the sources that a group of fewer than quorum.GroupSize lacks.
func (v *Verdict) HasTooManySilentHolders() bool {
	return v.Outcome == OutcomeFailed && len(v.Silent) > quorum.MaxMissing
}

// Evaluate returns the verdict on the sources so far.
func (s *Survey) Evaluate() (verdict Verdict) {
	named := make(HolderList, 0, typicalHolderCount)
	for index := range s.Sources {
		named = mergeHolders(named, s.Sources[index].Report.FormerHolders)
	}
	verdict.FormerHolders = slices.Grow(verdict.FormerHolders, len(named))
	counts, faulty := tally{peerCount: len(s.Sources) - 1}, make([]faultyHolder, 0, 2*quorum.GroupSize)
	complete := make([]*Source, 0, quorum.GroupSize)
	countPresent := func(position placement.Position, keys record.Range) {
		if source := s.findSource(position); source == nil {
			verdict.Silent, faulty = append(verdict.Silent, position), append(faulty, faultyHolder{position, keys})
		} else if suspectKeys, isSuspect := source.findSuspectKeys(keys, named); isSuspect {
			if faulty = append(faulty, faultyHolder{position, suspectKeys}); source.Report.HasUnreadableData {
				verdict.Unreadable = append(verdict.Unreadable, position)
			}
		} else if source.Report.Disk == DiskComplete && s.Group.Contains(position) {
			complete = append(complete, source)
		}
	}
	for _, position := range s.Group {
		countPresent(position, s.Keys)
	}
	for _, holder := range named {
		tenure := holder.Tenure
		switch presence := s.FindPresence(tenure); {
		case s.Group.Contains(tenure.Position):
		case presence != PresenceMember && s.IsCovered(tenure):
			continue
		case presence == PresenceMember:
			countPresent(tenure.Position, holder.Keys)
		case presence == PresenceGone:
			verdict.Gone, faulty = append(verdict.Gone, tenure), append(faulty, faultyHolder{tenure.Position, holder.Keys})
		default:
			verdict.Evicted, faulty = append(verdict.Evicted, tenure), append(faulty, faultyHolder{tenure.Position, holder.Keys})
		}
		verdict.FormerHolders = append(verdict.FormerHolders, holder)
	}
	counts.hasCredibleQuorum = hasCredibleQuorum(complete)
	// The search for a faulty quorum is expensive, and most outcomes are complete even with one.
	if counts.silentCount, counts.hasFaultyQuorum = len(verdict.Silent), true; counts.decide() != OutcomeComplete {
		counts.hasFaultyQuorum = s.containsWriteQuorum(faulty)
	}
	// Where the other rules fail, the group may have lost every ledger that named a former holder.
	if s.IsNearbyCovered && counts.decide() != OutcomeComplete && len(verdict.Unreadable) == 0 {
		verdict.Evicted = slices.DeleteFunc(verdict.Evicted, s.isDecidedByTables)
		verdict.Silent, verdict.Evicted = s.appendSilentReturners(verdict.Silent), s.appendDistantEvictions(s.appendForgottenEvictions(verdict.Evicted))
		verdict.Unreadable = s.listUnreadableSources()
		counts.isEveryDiskListed = !s.hasOmittedEvictions() && len(verdict.Unreadable)+len(verdict.Silent)+len(verdict.Evicted) == 0
		// A displaced member keeps its surplus while the group is full, however far from the cell further joins put it.
		// No history rules that out, because it may be from a snapshot that was taken before that member joined.
		if counts.isEveryDiskListed && s.HasUnaskedDistant {
			counts.isEveryDiskListed, verdict.NeedsDistantSources = false, true
		}
	}
	verdict.Outcome = counts.decide()
	return verdict
}

// tally counts the possible holders of a cell.
type tally struct {
	// peerCount is the number of sources other than the asker.
	peerCount int
	// hasCredibleQuorum is the result of that function for the sources in the group with DiskComplete.
	hasCredibleQuorum bool
	silentCount       int
	// hasFaultyQuorum is the result of Survey.containsWriteQuorum.
	hasFaultyQuorum, isEveryDiskListed bool
}

// decide states the rules. A saved record has had quorum.Write holders, and is missing on at most quorum.MaxMissing complete members.
func (t tally) decide() Outcome {
	switch {
	case t.peerCount < quorum.Intersecting: // Fewer peers could all be dishonest.
		return OutcomeFailed
	case t.hasCredibleQuorum: // One of them has the record.
		return OutcomeComplete
	case !t.hasFaultyQuorum: // One of the record's holders is a source with an intact disk.
		return OutcomeComplete
	case t.isEveryDiskListed: // No other disk can have the record.
		return OutcomeComplete
	case t.silentCount <= quorum.MaxMissing:
		return OutcomeIncomplete
	}
	return OutcomeFailed
}
