package membertable

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// overlay indexes the records of a table that are not in its base.
type overlay struct {
	entries        map[placement.Position]*Entry
	positionsByKey map[identity.PublicKey][]placement.Position
	// buckets has the entries other than tombstones, ascending by version.
	buckets            [wire.BucketCount][]versionedMember
	tombstoneByVersion map[wire.Version]*identity.Member
}

// versionedMember lets a search of a bucket follow no pointer.
type versionedMember struct {
	version wire.Version
	member  *identity.Member
}

func newOverlay() overlay {
	return overlay{
		entries: map[placement.Position]*Entry{}, positionsByKey: map[identity.PublicKey][]placement.Position{},
		tombstoneByVersion: map[wire.Version]*identity.Member{},
	}
}

func searchVersion(bucket []versionedMember, version wire.Version) (int, bool) {
	return slices.BinarySearchFunc(bucket, version, func(known versionedMember, version wire.Version) int { return cmp.Compare(known.version, version) })
}

// addEntry requires that the overlay has no entry at the position of added.
func (o *overlay) addEntry(added *Entry) {
	position, key := added.Member.Position(), added.Member.Certificate.PublicKey
	o.entries[position], o.positionsByKey[key] = added, append(o.positionsByKey[key], position)
	if added.Version == 0 {
		o.tombstoneByVersion[ComputeTombstoneVersion(added.Member)] = added.Member
		return
	}
	bucket := &o.buckets[added.Version%wire.BucketCount]
	index, _ := searchVersion(*bucket, added.Version)
	*bucket = slices.Insert(*bucket, index, versionedMember{added.Version, added.Member})
}

// removeEntry does nothing if the overlay has no entry at position.
func (o *overlay) removeEntry(position placement.Position) {
	removed := o.entries[position]
	if removed == nil {
		return
	}
	delete(o.entries, position)
	key := removed.Member.Certificate.PublicKey
	o.positionsByKey[key] = slices.DeleteFunc(o.positionsByKey[key], func(other placement.Position) bool { return other == position })
	if len(o.positionsByKey[key]) == 0 {
		delete(o.positionsByKey, key)
	}
	if removed.Version == 0 {
		delete(o.tombstoneByVersion, ComputeTombstoneVersion(removed.Member))
		return
	}
	bucket := &o.buckets[removed.Version%wire.BucketCount]
	index := slices.Index(*bucket, versionedMember{removed.Version, removed.Member})
	*bucket = slices.Delete(*bucket, index, index+1)
}

// findVersion returns the record or the tombstone with version, or nil.
func (o *overlay) findVersion(version wire.Version) *identity.Member {
	bucket := o.buckets[version%wire.BucketCount]
	if index, found := searchVersion(bucket, version); found {
		return bucket[index].member
	}
	return o.tombstoneByVersion[version]
}
