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
	keys          record.Range
	faultyHolders []*member
}

// String returns the first bytes of the cell's bounds, and its faulty holders.
func (c alarmedCell) String() string {
	return fmt.Sprintf("cell %.8s-%.8s with the faulty holders %v", c.keys.First, c.keys.Last, c.faultyHolders)
}

// isExcused reports whether the faulty holders could have been the write quorum of a record.
func (c alarmedCell) isExcused() bool { return len(c.faultyHolders) >= writeQuorum }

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
			cells = append(cells, alarmedCell{cell.Range, s.listFaultyHolders(cell.Range)})
		}
	}
	return cells
}

// listFaultyHolders returns the faulty members that may have been in a group of keys since the last convergence.
// From each bound, that search ends at the groupSize-th member that has been active throughout.
func (s *simulation) listFaultyHolders(keys record.Range) (faulty []*member) {
	candidates := s.selectMembers(func(m *member) bool {
		return !m.converged.isRetired && (m.certificate.RingPrefixes == "" || m.certificate.RingPrefixes.HasRing(placement.FindRingIndex(keys.First, s.networkFile.GetRingCount())))
	})
	for _, key := range []record.Key{keys.First, keys.Last} {
		activeCount := 0
		for _, m := range s.listNearest(key, candidates) {
			if m.isFaulty() && !slices.Contains(faulty, m) {
				faulty = append(faulty, m)
			}
			if m.isStaying() && m.converged.run != nil && m.getIncarnation() == m.converged.incarnation {
				activeCount++
			}
			if activeCount == groupSize {
				break
			}
		}
	}
	return faulty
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
