package lease

import "time"

// DiskReport is what a heartbeat or its reply says about the disk of its sender.
type DiskReport struct {
	IsFailed bool
	// HangDuration is positive if the only failure is a write or fsync that has been running for that long.
	HangDuration time.Duration
}

// IsFit reports whether the sender may keep its lease, according to a member whose own disk is slow enough to explain a hang of tolerance.
// A successor would be no faster in an overload that both share, and each lapse and eviction adds to it.
// No vote relies on this rule, because each checks the voter's disk itself.
func (r DiskReport) IsFit(tolerance time.Duration) bool {
	return !r.IsFailed || r.HangDuration > 0 && r.HangDuration <= tolerance
}
