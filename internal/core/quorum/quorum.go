// Package quorum states every threshold of the protocol once. They are the same in every network and never shrink.
package quorum

// Thresholds within a close group.
const (
	// GroupSize is the number of members that store a record.
	GroupSize = 7
	// Write is the number of receipts at which a record is saved.
	Write = 5
	// Absent is the number of absent votes at which a read answers "not found".
	Absent = 5
	// Proof is the number of possession proofs at which a surplus copy may be deleted.
	Proof = 6

	// MaxMissing is the number of members of its group that may lack a saved record.
	MaxMissing = GroupSize - Write
	// Intersecting is the fewest members of a group that include a member of every write quorum.
	Intersecting = MaxMissing + 1
)

// PanelSize is the number of members that grant a member's lease and decide on its eviction. A small network has smaller panels.
const PanelSize = 16

// LeasedGrants is the number of a lease's OverOneThird grants that must come from members that hold leases themselves.
// With more, each lapsed lease takes others with it while half of a network is unreachable. See journal/decisions/lease-quorum.md.
const LeasedGrants = 4

// OverOneThird returns the fewest members that are more than 1/3 of panelSize. They intersect every set of TwoThirds members.
func OverOneThird(panelSize int) int { return OneThird(panelSize) + 1 }

// OneThird returns the most members that are at most 1/3 of panelSize. They can neither grant a lease nor prevent an eviction.
func OneThird(panelSize int) int { return panelSize / 3 }

// Majority returns the fewest members that are more than half of panelSize.
func Majority(panelSize int) int { return panelSize/2 + 1 }

// TwoThirds returns the fewest members that are at least 2/3 of panelSize.
func TwoThirds(panelSize int) int { return (2*panelSize + 2) / 3 }
