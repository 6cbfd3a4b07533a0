package memberview

import (
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

const (
	// A panel point skips at most its subject and the selections of the earlier points, so it selects one of panelReach members on either side.
	panelReach = quorum.PanelSize + 1
	// cachedPanelReach lets half of the active members around the node depart before the base is hashed again.
	cachedPanelReach = 2 * panelReach
)

// subjectCache has the members of one base with a panel point near the node. Finding those takes 16 hashes for each member.
type subjectCache struct {
	mutex sync.Mutex // protects the fields below
	// positions has every member of the base with a panel point in points.
	points    record.RangeSet
	positions []placement.Position
}

// listSubjects returns, in ascending order, a superset of the members of table whose panels among the holders of active have self.
func (c *subjectCache) listSubjects(table membertable.Snapshot, active *placement.Ring, self placement.Position) []placement.Position {
	nearby := findPanelPointRange(active, self, panelReach)
	c.mutex.Lock()
	if len(nearby.Subtract(c.points)) > 0 {
		c.points, c.positions = findPanelPointRange(active, self, cachedPanelReach), nil
		for index, slot := table.GetBase().GetIndex(), 0; slot < index.Len(); slot++ {
			if position := index.GetPosition(slot); hasPanelPoint(position, c.points) {
				c.positions = append(c.positions, position)
			}
		}
	}
	subjects := slices.AppendSeq(slices.Clone(c.positions), table.WalkAddedPositions())
	c.mutex.Unlock()
	subjects = slices.DeleteFunc(subjects, func(subject placement.Position) bool { return !hasPanelPoint(subject, nearby) })
	slices.SortFunc(subjects, placement.Position.Compare)
	return subjects
}

func hasPanelPoint(subject placement.Position, keys record.RangeSet) bool {
	points := ComputePanelPoints(subject)
	return slices.ContainsFunc(points[:], keys.Contains)
}

// findPanelPointRange returns the keys as far as neighborCount other holders of active on each side of its holder self.
func findPanelPointRange(active *placement.Ring, self placement.Position, neighborCount int) record.RangeSet {
	if active.Len()-1 <= 2*neighborCount {
		return record.RangeSet{record.FullRange}
	}
	first := record.Key(listOthers(active.WalkPredecessors(self), self, neighborCount)[neighborCount-1])
	last := record.Key(listOthers(active.WalkSuccessors(self), self, neighborCount)[neighborCount-1])
	if first.Compare(last) < 0 {
		return record.RangeSet{{First: first, Last: last}}
	}
	return record.RangeSet{{Last: last}, {First: first, Last: record.FullRange.Last}}
}
