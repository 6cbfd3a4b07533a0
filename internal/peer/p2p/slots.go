package p2p

import (
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

const (
	maxReservationCount = 32
	// abandonmentTimeout allows for a renewal that is late by its own timeout, or by a pause of either node.
	abandonmentTimeout = renewalInterval * 5 / 2
)

// reservationSlots limits a relay's reservations. libp2p's own limit counts one until its holder has no connection left,
// which between neighbors is never, and its protocol cannot give one up. The zero value is empty.
type reservationSlots struct {
	mutex     sync.Mutex // protects renewedAt
	renewedAt map[identity.PublicKey]instant
}

// claimSlot grants or renews the slot of key at now. If none is free, it first frees those that are abandoned or whose holder is not connected.
func (s *reservationSlots) claimSlot(key identity.PublicKey, now instant, isConnected func(identity.PublicKey) bool) (isGranted bool, freed []identity.PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isHeld := s.renewedAt[key]; !isHeld && len(s.renewedAt) >= maxReservationCount {
		for holder, renewedAt := range s.renewedAt {
			if now-renewedAt > abandonmentTimeout || !isConnected(holder) {
				delete(s.renewedAt, holder)
				freed = append(freed, holder)
			}
		}
		if len(freed) == 0 {
			return false, nil
		}
	}
	if s.renewedAt == nil {
		s.renewedAt = map[identity.PublicKey]instant{}
	}
	s.renewedAt[key] = now
	return true, freed
}

// transferSlot gives key, which has no relay, the slot of a holder that has another. The holder learns of it at its next renewal.
func (s *reservationSlots) transferSlot(key identity.PublicKey, now instant, hasSeveralRelays func(identity.PublicKey) bool) (isGranted bool, freed []identity.PublicKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for holder := range s.renewedAt {
		if hasSeveralRelays(holder) && holder != key {
			delete(s.renewedAt, holder)
			s.renewedAt[key] = now
			return true, []identity.PublicKey{holder}
		}
	}
	return false, nil
}
