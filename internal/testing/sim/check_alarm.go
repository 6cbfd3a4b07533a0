package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// alarmedCell is a cell for which a serving member reports a possible loss.
type alarmedCell struct {
	keys record.Range
	// faultyHolders has those with a fault since the last convergence, and earlierHolders those that had departed by then.
	faultyHolders, earlierHolders []*member
}

// String returns the first bytes of the cell's bounds, and its faulty holders.
func (c alarmedCell) String() string {
	return fmt.Sprintf("cell %.8s-%.8s with the faulty holders %v, and %v that departed earlier", c.keys.First, c.keys.Last, c.faultyHolders, c.earlierHolders)
}

// isExcused reports whether the faulty holders could have been the write quorum of a record.
func (c alarmedCell) isExcused() bool {
	return len(c.faultyHolders) > 0 && len(c.faultyHolders)+len(c.earlierHolders) >= writeQuorum
}

// revokeOnAlarm does what the possible-loss alarm asks of the operator, if every alarmed cell is excused. In addition, more than maxLossCount
// members must be gone for good, or one with a write quorum of members that have started or been evicted since the last convergence.
// Old departures count towards none of these, so no alarm for them alone is excused.
func (s *simulation) revokeOnAlarm() {
	retired := s.selectMembers(func(m *member) bool { return m.isRetired })
	suspects := s.selectMembers(func(m *member) bool {
		return m.run == nil || m.run != m.converged.run || m.getIncarnation() != m.converged.incarnation
	})
	cells := s.listAlarmedCells()
	if len(cells) == 0 || len(retired) == 0 || len(retired) <= maxLossCount && len(suspects) < writeQuorum || s.describeUnexcusedAlarm() != "" {
		return
	}
	s.logEvent("excused alarms: %v", cells)
	s.useExemption(exemptRevocation)
	if slices.ContainsFunc(cells, func(cell alarmedCell) bool { return len(cell.faultyHolders) < writeQuorum }) {
		s.useExemption(exemptEarlierHolders)
	}
	s.alarmRevokedAt = s.scheduler.Now()
	s.acceptOldLosses()
	s.revokeMembers(retired)
}

// describeUnexcusedAlarm returns a clause that names the first alarmed cell that is not excused, or "".
func (s *simulation) describeUnexcusedAlarm() string {
	for _, cell := range s.listAlarmedCells() {
		if !cell.isExcused() {
			return fmt.Sprintf("; a possible loss is reported for %v, which are fewer than %d", cell, writeQuorum)
		}
	}
	return ""
}

// listAlarmedCells divides the alarmed keys of all serving members by the groups of the staying ones.
func (s *simulation) listAlarmedCells() (cells []alarmedCell) {
	var alarmed record.RangeSet
	for _, m := range s.selectMembers((*member).isServing) {
		alarmed = alarmed.Add(m.run.node.ListPossibleLossKeys()...)
	}
	if len(alarmed) == 0 {
		return nil
	}
	var holders []placement.Holder
	for _, m := range s.selectMembers((*member).isStaying) {
		holders = append(holders, placement.Holder{Position: m.certificate.Position, Prefixes: m.certificate.RingPrefixes})
	}
	for cell := range placement.NewRings(s.networkFile.GetRingCount(), holders).SplitCells(record.RangeSet{record.FullRange}) {
		if alarmed.Overlaps(cell.Range) {
			cells = append(cells, s.findFaultyHolders(cell.Range))
		}
	}
	return cells
}

// findFaultyHolders searches the members that may have been in a group of keys: those within keys, and from each bound
// those up to the groupSize-th member that has been active since the last convergence.
func (s *simulation) findFaultyHolders(keys record.Range) alarmedCell {
	ringIndex, isHolder := placement.FindRingIndex(keys.First, s.networkFile.GetRingCount()), map[*member]bool{}
	candidates := s.selectMembers(func(m *member) bool {
		return m.certificate.RingPrefixes == "" || m.certificate.RingPrefixes.HasRing(ringIndex)
	})
	for _, m := range candidates { // The only cell of a ring with groupSize members extends beyond both searches.
		key, isOnRing := m.ringPositions.GetKey(ringIndex)
		isHolder[m] = isOnRing && keys.Contains(key)
	}
	for _, key := range []record.Key{keys.First, keys.Last} {
		for nearest, activeCount := s.listNearest(key, candidates), 0; len(nearest) > 0 && activeCount < groupSize; nearest = nearest[1:] {
			m := nearest[0]
			if isHolder[m] = true; m.isStaying() && m.converged.run != nil && m.getIncarnation() == m.converged.incarnation {
				activeCount++
			}
		}
	}
	return alarmedCell{
		keys:           keys,
		faultyHolders:  s.selectMembers(func(m *member) bool { return isHolder[m] && !m.converged.isRetired && m.isFaulty() }),
		earlierHolders: s.selectMembers(func(m *member) bool { return isHolder[m] && m.converged.isRetired }),
	}
}

// isFaulty reports whether m has departed, restarted, been evicted or lost a copy since the last convergence. A first start is no fault.
func (m *member) isFaulty() bool {
	hasLostCopy := slices.ContainsFunc(slices.Collect(maps.Values(m.destroyedAt)), func(lostAt time.Duration) bool { return lostAt > m.converged.time })
	switch {
	case !m.isStaying() || m.run == nil || hasLostCopy:
		return true
	case m.converged.run == nil:
		return m.startCount > 1
	}
	return m.run != m.converged.run || m.getIncarnation() != m.converged.incarnation
}
