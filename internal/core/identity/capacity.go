package identity

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"
)

const (
	// assumedStandardCapacityBytes decides the number of a node's rings in a network that states no standard capacity.
	assumedStandardCapacityBytes = 2_000_000_000_000
	// minCapacityRatio is the part of its share that a node needs. A network is sized so that its fullest node uses that much.
	minCapacityRatio = 0.75
)

// CountAffordableRings returns the number of rings for a node of capacityBytes, which is at least 1. Zero means the standard capacity.
func (n *Network) CountAffordableRings(capacityBytes int64) int {
	standardBytes := cmp.Or(n.StandardCapacityBytes, assumedStandardCapacityBytes)
	ratio := float64(min(cmp.Or(capacityBytes, standardBytes), standardBytes)) / float64(standardBytes)
	return max(int(ratio*float64(n.GetRingCount())), 1)
}

// CheckCapacity returns an error if capacityBytes is too small for the share of the archive that certificate assigns.
// In a network that states no standard capacity, any capacity is sufficient.
func (n *Network) CheckCapacity(certificate Certificate, capacityBytes int64) error {
	assignedCount := certificate.RingPrefixes.CountAssigned()
	shareBytes := float64(n.StandardCapacityBytes) * float64(assignedCount) / float64(n.GetRingCount())
	if float64(capacityBytes) >= minCapacityRatio*shareBytes {
		return nil
	}
	remedy := "raise the capacity"
	if assignedCount > 1 {
		remedy += `, or have a new key admitted with "fenwick admit --capacity"`
	}
	return fmt.Errorf("capacity of %s is too small for the node's certificate, which is for %s (%d of %d rings): %s",
		humanize.Bytes(uint64(capacityBytes)), humanize.Bytes(uint64(shareBytes)), assignedCount, n.GetRingCount(), remedy)
}
