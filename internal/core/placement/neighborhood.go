package placement

// Neighborhood is an arc around one member on each of its rings.
type Neighborhood struct{ arcs []arc }

// arc is the points of a ring from first up to last. It wraps around if last is the lower one.
type arc struct {
	ringIndex   int
	first, last uint256
	isWholeRing bool
}

// FindNeighborhood returns the arcs that end at the last holders of ListNeighbors(member, count).
func (r *Ring) FindNeighborhood(member RingPositions, count int) (neighborhood Neighborhood) {
	for ringIndex := range r.index.rings {
		point, isOnRing := member.getPoint(ringIndex)
		if !isOnRing {
			continue
		}
		order := &r.index.rings[ringIndex]
		successor := order.findSuccessor(point)
		firstRank, lastRank := r.findLastNeighbor(order, point, successor-1, -1, count), r.findLastNeighbor(order, point, successor, 1, count)
		found := arc{ringIndex: ringIndex, isWholeRing: lastRank-firstRank >= order.countMembers()}
		if !found.isWholeRing {
			found.first, found.last = order.getPoint(firstRank), order.getPoint(lastRank)
		}
		neighborhood.arcs = append(neighborhood.arcs, found)
	}
	return neighborhood
}

// findLastNeighbor walks from rank in the direction of step, and returns the rank of the count-th holder that is not at point.
// With fewer such holders, the result is a whole ring away.
func (r *Ring) findLastNeighbor(order *ringOrder, point uint256, rank, step, count int) int {
	for range order.countMembers() {
		if r.isHolder(order.getSlot(rank)) && order.getPoint(rank) != point {
			count--
		}
		if count == 0 {
			break
		}
		rank += step
	}
	return rank
}

// Contains reports whether other is on any of the arcs.
func (n Neighborhood) Contains(other RingPositions) bool {
	for index := range n.arcs {
		if point, isOnRing := other.getPoint(n.arcs[index].ringIndex); isOnRing && n.arcs[index].contains(point) {
			return true
		}
	}
	return false
}

func (a *arc) contains(point uint256) bool {
	isFromFirst, isUpToLast := !point.isLess(a.first), !a.last.isLess(point)
	if a.last.isLess(a.first) {
		return isFromFirst || isUpToLast
	}
	return a.isWholeRing || isFromFirst && isUpToLast
}
