package population

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
)

const (
	// ringNeighborCount members on each side of the node, on each ring, include its nearby members after a tenth has departed.
	ringNeighborCount = 2*quorum.GroupSize + 2
	// panelGapCount times the mean gap between identities is the largest distance of a panel's member from its point, but for 1 in a million.
	panelGapCount = 7
)

// vicinity knows which members the node under test has to talk to. It is safe for concurrent use.
type vicinity struct {
	table *membertable.SharedTable
	node  placement.Position
	// arcs has the members that can share a cell with the node, and announcingArcs those that push their records to it.
	arcs, announcingArcs placement.Neighborhood
	// panelPoints has the node's position and the points of its panel.
	panelPoints      []record.Key
	maxPanelDistance uint64

	mutex sync.Mutex // protects the fields below
	// members has the node, and every member that was ever in its vicinity. subjects has those whose panels may have the node.
	members, subjects map[placement.Position]bool
	// ring has the present members. It is right only near the node.
	ring        *placement.Ring
	isRingStale bool
}

func newVicinity(table *membertable.SharedTable, node *identity.Certificate, active []*identity.Member, ringCount int) *vicinity {
	holders := make([]placement.Holder, len(active))
	for index, member := range active {
		holders[index] = member.Certificate.ToHolder()
	}
	ring, points := placement.NewRings(ringCount, holders), memberview.ComputePanelPoints(node.Position)
	maxPanelDistance := math.MaxUint64 / uint64(len(active)) * panelGapCount
	// The node displaces the next member on each side from panels, and needs its reply to become active, however far that is.
	for _, side := range []iter.Seq[placement.Position]{ring.WalkSuccessors(node.Position), ring.WalkPredecessors(node.Position)} {
		for neighbor := range side {
			maxPanelDistance = max(maxPanelDistance, computeDistance(record.Key(node.Position), neighbor))
			break
		}
	}
	return &vicinity{
		table: table, node: node.Position, panelPoints: append(points[:], record.Key(node.Position)),
		arcs: ring.FindNeighborhood(node.GetRingPositions(), ringNeighborCount), announcingArcs: ring.FindNeighborhood(node.GetRingPositions(), quorum.GroupSize+1),
		maxPanelDistance: maxPanelDistance,
		members:          map[placement.Position]bool{node.Position: true}, subjects: map[placement.Position]bool{},
		ring: placement.NewRings(ringCount, nil), isRingStale: true,
	}
}

// computeDistance uses the first 8 bytes of point and position.
func computeDistance(point record.Key, position placement.Position) uint64 {
	difference := binary.BigEndian.Uint64(point[:]) - binary.BigEndian.Uint64(position[:])
	return min(difference, -difference)
}

func (v *vicinity) isAnyNear(points []record.Key, position placement.Position) bool {
	return slices.ContainsFunc(points, func(point record.Key) bool { return computeDistance(point, position) <= v.maxPanelDistance })
}

// addIfNear reports whether the member with certificate is in the vicinity.
func (v *vicinity) addIfNear(certificate *identity.Certificate) bool {
	points := memberview.ComputePanelPoints(certificate.Position)
	isSubject := v.isAnyNear(points[:], v.node)
	if !isSubject && !v.isAnyNear(v.panelPoints, certificate.Position) && !v.arcs.Contains(certificate.GetRingPositions()) {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.members[certificate.Position] = true; isSubject {
		v.subjects[certificate.Position] = true
	}
	return true
}

// noteChange follows a change of the table's record at position.
func (v *vicinity) noteChange(position placement.Position) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isRingStale = v.isRingStale || v.members[position]
}

func (v *vicinity) getRing() *placement.Ring {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isRingStale {
		var changes []placement.RoleChange
		for position := range v.members {
			change := placement.NewRemoval(position)
			if member := v.table.FindMember(position); member != nil && member.IsPresent() && (member.State == identity.StateActive || len(member.Reach) > 0) {
				holder := member.Certificate.ToHolder()
				holder.Reach = member.Reach
				change = holder.ToRoleChange()
			}
			changes = append(changes, change)
		}
		v.ring, v.isRingStale = v.ring.ChangeRoles(changes...), false
	}
	return v.ring
}

// listSubjects returns the present members whose panels have the node.
func (v *vicinity) listSubjects() (subjects []*identity.Member) {
	ring := v.getRing().WithoutLimitedHolders()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for position := range v.subjects {
		if member := v.table.FindMember(position); member != nil && member.IsPresent() && slices.Contains(memberview.SelectPanel(ring, position), v.node) {
			subjects = append(subjects, member)
		}
	}
	return subjects
}
