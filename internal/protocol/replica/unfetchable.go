package replica

import (
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// A key is unfetchable if a member lists it but no member can supply its record. It is never voted absent.
// The set is in memory and forgets a key that nobody lists, so no comparison may complete while a saved record in it can have an intact copy.
// So a complete comparison resolves the keys that it has found unfetchable: each was never saved, or has no intact copy left.
// A node that had not reached their listers would have completed the cell too, so they prevent neither a checkpoint nor a seal.

// MaxReportedUnfetchableCount bounds the unfetchable keys in a summary. A list of that length may be truncated.
const MaxReportedUnfetchableCount = 32

// UnfetchableSet has the unfetchable keys.
type UnfetchableSet struct {
	store *GatedStore

	mutex sync.Mutex // protects keys
	// keys is true for the resolved keys.
	keys map[record.Key]bool
}

// NewUnfetchableSet returns an empty set.
func NewUnfetchableSet(store *GatedStore) *UnfetchableSet {
	return &UnfetchableSet{store: store, keys: map[record.Key]bool{}}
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
		if _, found := s.keys[key]; !found {
			s.keys[key] = false
		}
	}
	slices.SortFunc(unfetched, record.Key.Compare)
	maps.DeleteFunc(s.keys, func(key record.Key, _ bool) bool {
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

// ResolveKeys follows the Update of a complete comparison that has found unfetched unfetchable.
func (s *UnfetchableSet) ResolveKeys(unfetched []record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range unfetched {
		if _, found := s.keys[key]; found {
			s.keys[key] = true
		}
	}
}

// HasUnresolvedKey reports whether keys has an unfetchable key whose record may be saved and have an intact copy.
func (s *UnfetchableSet) HasUnresolvedKey(keys record.Range) bool {
	unresolved, _ := s.partitionKeys(keys)
	return len(unresolved) > 0
}

// List returns the lowest unfetchable keys in keys, in ascending order. Only unresolved ones fill it to MaxReportedUnfetchableCount,
// because a list of that length makes its source suspect.
func (s *UnfetchableSet) List(keys record.Range) []record.Key {
	unresolved, resolved := s.partitionKeys(keys)
	if len(unresolved) >= MaxReportedUnfetchableCount {
		return unresolved[:MaxReportedUnfetchableCount]
	}
	listed := append(unresolved, resolved[:min(len(resolved), MaxReportedUnfetchableCount-1-len(unresolved))]...)
	slices.SortFunc(listed, record.Key.Compare)
	return listed
}

// partitionKeys returns the unfetchable keys in keys, in ascending order.
func (s *UnfetchableSet) partitionKeys(keys record.Range) (unresolved, resolved []record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, isResolved := range s.keys {
		switch {
		case !keys.Contains(key):
		case isResolved:
			resolved = append(resolved, key)
		default:
			unresolved = append(unresolved, key)
		}
	}
	slices.SortFunc(unresolved, record.Key.Compare)
	slices.SortFunc(resolved, record.Key.Compare)
	return unresolved, resolved
}
