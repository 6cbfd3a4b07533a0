package placement

import (
	"iter"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// WalkMidpoints yields, for each holder on each ring, the key halfway to the holder that is distance ranks after it.
// It skips the rings with at most distance holders.
func (r *Ring) WalkMidpoints(distance int) iter.Seq[record.Key] {
	return func(yield func(record.Key) bool) {
		var points []uint256
		for ringIndex := range r.index.rings {
			order := &r.index.rings[ringIndex]
			points = points[:0]
			for rank := range order.countMembers() {
				if r.isHolder(order.getSlot(rank)) {
					points = append(points, order.getPoint(rank))
				}
			}
			for index := 0; index < len(points) && distance < len(points); index++ {
				if !yield(toKey(computeMidpoint(points[index], points[(index+distance)%len(points)]), ringIndex, r.GetRingCount())) {
					return
				}
			}
		}
	}
}
