package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// absentHolder is a member that may have the only copies of records in Keys.
type absentHolder struct {
	_        struct{} `cbor:",toarray"`
	Position placement.Position
	Keys     record.RangeSet
}

// AddAbsentHolders makes later reconciliations of keys count the members at positions, however many newcomers lie in between by then.
// It returns once that is durable: nothing else tells a restarted node that those members once held the keys.
func (s *Service) AddAbsentHolders(keys record.Range, positions []placement.Position) error {
	s.mutex.Lock()
	for _, position := range positions {
		index := slices.IndexFunc(s.absentHolders, func(holder absentHolder) bool { return holder.Position == position })
		if index < 0 {
			index, s.absentHolders = len(s.absentHolders), append(s.absentHolders, absentHolder{Position: position})
		}
		if holder := &s.absentHolders[index]; !holder.Keys.Covers(keys) {
			holder.Keys = holder.Keys.Add(keys)
			s.changeCount++
		}
	}
	s.mutex.Unlock()
	return s.saveChanges()
}

// ListAbsentHolders returns the members that AddAbsentHolders has recorded for any of keys.
func (s *Service) ListAbsentHolders(keys record.Range) (positions []placement.Position) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, holder := range s.absentHolders {
		if len(holder.Keys.Intersect(record.RangeSet{keys})) > 0 {
			positions = append(positions, holder.Position)
		}
	}
	return positions
}

// ForgetAbsentHolders is for a node that is active and has its whole range complete.
func (s *Service) ForgetAbsentHolders() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.changeCount += len(s.absentHolders)
	s.absentHolders = nil
}
