// Package cellreport has the values in which a member describes its state in a cell. Package wire carries them,
// and package voting draws the conclusions.
package cellreport

import (
	"sort"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// MaxFormerHolderCount is the most former holders that peers accept in a Report.
const MaxFormerHolderCount = 256

// Disk is what a source knows about its own copies of a cell.
type Disk uint8

// The claims about a disk, in ascending order of strength.
const (
	// DiskSuspect may lack records for which the source has voted.
	DiskSuspect Disk = iota
	// DiskUnverified is DiskSuspect where the source is a former holder. Otherwise no record depends on its tenures before its restart or its last exit.
	DiskUnverified
	// DiskIntact has every record for which the source has voted and that it has not pruned.
	DiskIntact
	// DiskComplete is DiskIntact in StateComplete.
	DiskComplete
)

// Report is a source's state in a cell, from just before it listed its keys.
type Report struct {
	_    struct{} `cbor:",toarray"`
	Disk Disk
	// UnverifiedKeys spans the keys to which DiskUnverified applies.
	UnverifiedKeys record.RangeSet
	FormerHolders  HolderList
	// HasUnreadableData reports that the disk may have records that the source cannot list yet. Ledger.BuildReport leaves it to the caller.
	HasUnreadableData bool
	// Nearby is empty with DiskComplete. Ledger.BuildReport leaves it to the caller.
	Nearby NearbyEvictions
	// HasHistory reports that the source has completed the cell with this disk, and has been in its group since.
	HasHistory bool
	// PartialHistory is at most one range for which that holds, if it does not for the whole cell.
	PartialHistory record.RangeSet
	// Entrants has the members that have entered the group since the source last completed the cell.
	Entrants []placement.Position
}

// MarkLostRecord corrects the report of a source that lacks a record which it may have had.
func (r *Report) MarkLostRecord() { r.Disk, r.HasHistory, r.PartialHistory = DiskSuspect, false, nil }

// NearbyEvictions is what a source's member table says about the evictions near a cell.
// It outlasts the ledgers that name those members as former holders, which can be lost with the disks of a whole group.
type NearbyEvictions struct {
	_ struct{} `cbor:",toarray"`
	// Evicted has the members that have not returned, left or been revoked.
	Evicted []Tenure
	// Returned has the members that have returned and are not active yet. They change no group, so the asker may not know of them.
	Returned []placement.Position
	// IsOmitted reports that the lists are empty because they exceed the limit of the message, or the source's table may lack members.
	IsOmitted bool
}

// Limit returns n if it has at most maxCount members, and otherwise a value with IsOmitted.
func (n NearbyEvictions) Limit(maxCount int) NearbyEvictions {
	if len(n.Evicted)+len(n.Returned) > maxCount {
		return NearbyEvictions{IsOmitted: true}
	}
	return n
}

// Tenure names a member up to one of its incarnations.
type Tenure struct {
	_           struct{} `cbor:",toarray"`
	Position    placement.Position
	Incarnation uint64
}

// NamedHolder is a former holder in a Report.
type NamedHolder struct {
	_      struct{} `cbor:",toarray"`
	Tenure Tenure
	// Keys spans the keys that it held in the cell. Cells merge when groups change, so those may be only a part.
	Keys record.Range
}

// HolderList has one element for each member, in ascending order of position.
type HolderList []NamedHolder

// IsValid reports whether l has the order that its methods assume, and names only valid parts of keys.
func (l HolderList) IsValid(keys record.Range) bool {
	for index := range l {
		if overlap, overlaps := l[index].Keys.Intersect(keys); !overlaps || overlap != l[index].Keys || index > 0 && l[index-1].Tenure.Position.Compare(l[index].Tenure.Position) >= 0 {
			return false
		}
	}
	return true
}

// FindHolder returns the member at position, or nil.
func (l HolderList) FindHolder(position placement.Position) *NamedHolder {
	if index, found := sort.Find(len(l), func(index int) int { return position.Compare(l[index].Tenure.Position) }); found {
		return &l[index]
	}
	return nil
}

// ExtendTo makes h include the tenure and the keys of other, which names the same member.
func (h *NamedHolder) ExtendTo(other *NamedHolder) {
	h.Tenure.Incarnation = max(h.Tenure.Incarnation, other.Tenure.Incarnation)
	if record.IsLess(&other.Keys.First, &h.Keys.First) {
		h.Keys.First = other.Keys.First
	}
	if record.IsLess(&h.Keys.Last, &other.Keys.Last) {
		h.Keys.Last = other.Keys.Last
	}
}
