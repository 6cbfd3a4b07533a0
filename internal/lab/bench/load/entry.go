package load

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// EntrySet is the gateways that requests may enter through. The zero value is empty. It is safe for concurrent use.
type EntrySet struct {
	mutex   sync.RWMutex
	entries []*entry
}

type entry struct {
	gateway  string
	requests sync.WaitGroup
}

// Add includes gateways, which must not be in the set.
func (s *EntrySet) Add(gateways ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, gateway := range gateways {
		s.entries = append(s.entries, &entry{gateway: gateway})
	}
}

// Remove excludes gateway, if it is in the set, and waits for its requests in flight. Its node can then be killed or paused.
func (s *EntrySet) Remove(gateway string) {
	s.mutex.Lock()
	index := slices.IndexFunc(s.entries, func(candidate *entry) bool { return candidate.gateway == gateway })
	if index < 0 {
		s.mutex.Unlock()
		return
	}
	removed := s.entries[index]
	s.entries = slices.Delete(s.entries, index, index+1)
	s.mutex.Unlock()
	removed.requests.Wait()
}

// acquire returns a random entry, or nil if the set is empty. The caller calls requests.Done on it.
func (s *EntrySet) acquire() *entry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.entries) == 0 {
		return nil
	}
	chosen := s.entries[rand.IntN(len(s.entries))]
	chosen.requests.Add(1)
	return chosen
}

// Len returns the number of gateways.
func (s *EntrySet) Len() int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.entries)
}
