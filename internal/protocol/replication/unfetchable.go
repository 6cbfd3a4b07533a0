package replication

import (
	"maps"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A key is unfetchable if a member lists it but no member can supply its record. It is never voted absent.
// The set is in memory and forgets a key that nobody lists, so no comparison may complete while a saved record in it can have an intact copy.

// maxReportedUnfetchableCount bounds the unfetchable keys in a summary. A list of that length may be truncated.
const maxReportedUnfetchableCount = 32

// unfetchableSet has the unfetchable keys.
type unfetchableSet struct {
	store *GatedStore

	mutex sync.Mutex // protects keys
	keys  map[record.Key]struct{}
}

func (s *unfetchableSet) countKeys() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.keys)
}

// update adds unfetched to the unfetchable keys. If isExhaustive, no other key in keys is unfetchable any more.
func (s *unfetchableSet) update(keys record.Range, unfetched []record.Key, isExhaustive bool, retained record.RangeSet) {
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

// contains also reports a key that has been stored, because a key stops being unfetchable only after that.
func (s *unfetchableSet) contains(key record.Key) bool {
	s.mutex.Lock()
	_, found := s.keys[key]
	s.mutex.Unlock()
	return found || s.store.Has(key)
}

// list returns the lowest unfetchable keys in keys, at most maxReportedUnfetchableCount.
func (s *unfetchableSet) list(keys record.Range) (listed []record.Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.keys {
		if keys.Contains(key) {
			listed = append(listed, key)
		}
	}
	slices.SortFunc(listed, record.Key.Compare)
	return listed[:min(len(listed), maxReportedUnfetchableCount)]
}

// selectUnreadable returns those of denied, which lister has listed and not supplied, that it does not report as corrupt. A read error can pass.
func (s *comparisonService) selectUnreadable(lister *identity.Member, denied []record.Key) (unreadable []record.Key) {
	results := sched.NewQueue[summaryResult](s.Runtime)
	for _, key := range denied {
		s.summaries.request(lister, wire.SummaryQuery{Range: record.Span(key)}, results.Push)
	}
	for range denied {
		if result, _ := results.Pop(sched.Forever); result.answer == nil || !result.answer.IsCorrupt {
			unreadable = append(unreadable, result.keys.First)
		}
	}
	return unreadable
}
