package placement

import (
	"math/rand/v2"
	"testing"
)

func TestPrefixOrderMatchesExactOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20000 {
		point, distance := uint256{w3: random.Uint64()}, [...]uint32{0, 5, 1 << 31}[random.IntN(3)]
		drawHolder := func(prefix uint32) Holder {
			return Holder{Position: Position{byte(random.Uint32())}, Prefixes: NewRingPrefixes([]uint32{prefix + random.Uint32N(5) - 2, 1})}
		}
		key, a, b := toKey(point, 0, 2), drawHolder(point.getPrefix()+distance), drawHolder(point.getPrefix()-distance)
		if expected := NewRingPositions(a.Position, a.Prefixes).IsNearer(key, NewRingPositions(b.Position, b.Prefixes)); a.IsNearer(key, b) != expected {
			t.Fatalf("IsNearer(%v) for prefixes %x and %x = %v, expected %v", key, a.Prefixes, b.Prefixes, !expected, expected)
		}
	}
}
