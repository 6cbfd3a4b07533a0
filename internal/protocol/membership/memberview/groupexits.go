package memberview

import (
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// exitList has one element for each member of view that has left groups.
type exitList struct {
	view    *View
	holders []voting.FormerHolder
	indexes map[placement.Position]int
}

// findOrAddKeys returns the keys of the member at position. The result is valid until the next call.
func (l *exitList) findOrAddKeys(position placement.Position) *record.RangeSet {
	index, found := l.indexes[position]
	if !found {
		index, l.indexes[position] = len(l.holders), len(l.holders)
		l.holders = append(l.holders, voting.FormerHolder{Tenure: membertable.GetTenure(l.view.GetMember(position))})
	}
	return &l.holders[index].Keys
}

// compareGroups returns the members that are in a group of keys in previous but not in next. It visits each cell of either view there.
func compareGroups(previous, next *View, keys record.RangeSet) exitList {
	exits := exitList{view: previous, indexes: map[placement.Position]int{}}
	for oldCell := range previous.Ring.SplitCells(keys) {
		for newCell := range next.Ring.SplitCells(record.RangeSet{oldCell.Range}) {
			for _, position := range oldCell.Group {
				if !newCell.Group.Contains(position) {
					exited := exits.findOrAddKeys(position)
					*exited = record.AppendRange(*exited, newCell.Range)
				}
			}
		}
	}
	return exits
}

// listGroupExits returns the members that are in a group in previous but not in next, for the keys that the node retains in either.
// next must be derived from previous, or from no view.
func listGroupExits(previous, next *View) []voting.FormerHolder {
	if next.Ring.Len() <= 2*previous.Ring.Len() {
		return compareGroups(previous, next, next.ListTrackedKeys().Add(previous.ListTrackedKeys()...).Intersect(next.changedRings)).holders
	}
	exits := compareGroups(previous, next, next.ListTrackedKeys())
	// The keys that the node loses with its first table have a million cells in next, so they are compared by member.
	lost, isCompared := previous.ListTrackedKeys().Subtract(next.ListTrackedKeys()), map[placement.Position]bool{}
	for oldCell := range previous.Ring.SplitCells(lost) {
		for _, position := range oldCell.Group {
			if isCompared[position] {
				continue
			}
			isCompared[position] = true
			keys := previous.Ring.FindResponsibility(position).Intersect(lost).Subtract(next.Ring.FindResponsibility(position))
			if len(keys) > 0 {
				exited := exits.findOrAddKeys(position)
				*exited = exited.Add(keys...)
			}
		}
	}
	return exits.holders
}
