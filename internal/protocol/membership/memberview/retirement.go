package memberview

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// ErrRetired is wrapped by the errors of CheckNotRetired.
var ErrRetired = errors.New("a membership snapshot has retired this incarnation")

// CheckNotRetired refuses a retired record, unless it supersedes that of a present member. known is the table's record, or nil.
func (v *View) CheckNotRetired(member, known *identity.Member) error {
	if (known == nil || !known.IsPresent()) && v.GetSnapshot().Retires(membertable.GetTenure(member)) {
		return fmt.Errorf("%w: position %s, incarnation %d", ErrRetired, member.Position(), member.Incarnation)
	}
	return nil
}

// GetSnapshot returns the membership snapshot that the node has applied, or a zero one.
func (v *View) GetSnapshot() *retirement.Snapshot { return &v.Retirement.Snapshot }

// GetLostKeys returns the keys in which the authority has accepted the loss of the retired members.
func (v *View) GetLostKeys() record.RangeSet { return v.Retirement.LostKeys }

// addMarker returns evicted, which is ascending by position, with the marker of the retired tenures, if there can be any.
func (v *View) addMarker(evicted []voting.Tenure) []voting.Tenure {
	marker := v.Retirement.Mark.Marker
	if !marker.IsMarker() {
		return evicted
	}
	index, _ := slices.BinarySearchFunc(evicted, marker, func(a, b voting.Tenure) int { return a.Position.Compare(b.Position) })
	return slices.Insert(evicted, index, marker)
}

// MayNeedCheckpoints reports whether a checkpoint can have anything to cover.
func (v *View) MayNeedCheckpoints() bool {
	return v.CountEvicted()+v.roster.left.Len() > 0 || v.GetSnapshot().Floor != 0 || v.ActiveCount >= nearbyActiveCount
}

// ListMarkers returns the markers of the membership snapshot.
func (v *View) ListMarkers() (markers []voting.Tenure) {
	for _, listing := range []*retirement.Listing{&v.GetSnapshot().Previous, &v.GetSnapshot().Listing} {
		if listing.Floor != 0 {
			markers = append(markers, listing.Marker)
		}
	}
	return markers
}
