package node

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership"
)

// groupCoverage is what a leaver knows about the groups of the records that it cannot read, and whose keys it does not know.
type groupCoverage struct {
	// completeKeys has the cells whose groups had every saved record at some time during the leave.
	completeKeys record.RangeSet
	// isComplete reports that completeKeys has every key that the leaver may hold.
	isComplete bool
}

// checkNearbyGroups reads a missing key in each remaining cell, until one gives another answer than "not found".
// A group gives that answer only if it has every saved record. One that cannot tell may be waiting for this node's unreadable data.
func (n *Node) checkNearbyGroups(coverage *groupCoverage) {
	view := n.membership.GetLocalState().View
	for cell := range view.Ring.SplitCells(findNearbyKeys(view).Subtract(coverage.completeKeys)) {
		_, err := n.replication.Reader.ReadForCheck(cell.Range.First)
		if isMissing := errors.Is(err, api.ErrNotFound); !isMissing {
			return
		}
		coverage.completeKeys = coverage.completeKeys.Add(cell.Range)
	}
	coverage.isComplete = true
}

// findNearbyKeys returns the range that the leaver would have without its neighbors, which may have displaced it.
func findNearbyKeys(view *membership.View) record.RangeSet {
	self := view.Self.Certificate
	changes := []placement.RoleChange{self.ToHolder().ToRoleChange()}
	for _, position := range view.Ring.ListNeighbors(self.GetRingPositions(), quorum.GroupSize) {
		changes = append(changes, placement.NewRemoval(position))
	}
	return view.Ring.WithRoles(placement.RoleLimited).ChangeRoles(changes...).FindResponsibility(self.Position)
}
