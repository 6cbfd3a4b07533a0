package results

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// KeySample has those keys of a multiset whose IDs end in at least Level zero bits. So all hosts sample the same keys without agreeing on a level.
type KeySample struct {
	Level int      `json:"level"`
	IDs   []uint64 `json:"ids"`
}

// AddKeys adds those of keys that the sample covers, and raises the level until it has at most maxCount.
func (s *KeySample) AddKeys(keys []record.Key, maxCount int) {
	for _, key := range keys {
		s.IDs = append(s.IDs, binary.BigEndian.Uint64(key[record.KeySize-8:]))
	}
	for s.RaiseLevel(s.Level); len(s.IDs) > maxCount && s.Level < 64; {
		s.RaiseLevel(s.Level + 1)
	}
}

// RaiseLevel removes the keys that level does not cover.
func (s *KeySample) RaiseLevel(level int) {
	s.Level, s.IDs = max(s.Level, level), slices.DeleteFunc(s.IDs, func(id uint64) bool { return bits.TrailingZeros64(id) < level })
}
