package replica

import (
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// A key is unfetchable if a member lists it but no member can supply its record. It is never voted absent.
// The set is in memory and forgets a key that nobody lists, so no comparison may complete while a saved record in it can have an intact copy.

// MaxReportedUnfetchableCount bounds the unfetchable keys in a summary. A list of that length may be truncated.
const MaxReportedUnfetchableCount = 32

// UnfetchableSet has the unfetchable keys.
type UnfetchableSet struct {
	store *GatedStore

	mutex sync.Mutex // protects keys
	keys  map[record.Key]struct{}
}

// NewUnfetchableSet returns an empty set.
func NewUnfetchableSet(store *GatedStore) *UnfetchableSet {
	return &UnfetchableSet{store: store, keys: map[record.Key]struct{}{}}
}

// CountKeys returns the size of the set.
func (s *UnfetchableSet) CountKeys() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.keys)
}

// Update adds unfetched to the unfetchable keys. If isExhaustive, no other key in keys is unfetchable any more.
func (s *UnfetchableSet) Update(keys record.Range, unfetched []record.Key, isExhaustive bool, retained record.RangeSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range unfetched {
		s.keys[key] = struct{}{}
	}
	slices.SortFunc(unfetched, record.Key.Compare)
	maps.DeleteFunc(s.keys, func(key record.Key, _ struct{}) bool {
		_, isUnfetched := slices.BinarySearchFunc(unfetched, key, record.Key.Compare)
		return isExhaustive && keys.Contains(key) && !isUnfetched || !retained.Contains(key) || s.store.Has(key)
	})
}

// Contains also reports a key that has been stored, because a key stops being unfetchable only after that.
func (s *UnfetchableSet) Contains(key record.Key) bool {
	s.mutex.Lock()
	_, found := s.keys[key]
	s.mutex.Unlock()
	return found || s.store.Has(key)
}

// List returns the lowest unfetchable keys in keys, at most MaxReportedUnfetchableCount.
func (s *UnfetchableSet) List(keys record.Range) (listed []record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.keys {
		if keys.Contains(key) {
			listed = append(listed, key)
		}
	}
	slices.SortFunc(listed, record.Key.Compare)
	return listed[:min(len(listed), MaxReportedUnfetchableCount)]
}
