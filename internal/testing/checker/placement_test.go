package checker

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func newSingleRing(positions []Hash) layout {
	nodes := make([]Node, len(positions))
	for index, position := range positions {
		nodes[index].Position = position
	}
	return newLayout(nodes)
}

func TestFindNearestUsesTheRingOfTheKey(t *testing.T) {
	a, b, c := Hash{1}, Hash{2}, Hash{3}
	rings := newLayout([]Node{
		{Position: a, RingPositions: []*Hash{{0x10}, {0x90}}}, {Position: b, RingPositions: []*Hash{{0x20}, nil}}, {Position: c, RingPositions: []*Hash{{0x90}, {0x10}}},
	})
	for key, expected := range map[Hash][]Hash{{0x10}: {b, a, c}, {0x7f}: {a, b, c}, {0x90}: {c, a}, {0xc0}: {a, c}} {
		if actual := rings.findNearest(key, groupSize, nil); !slices.Equal(actual, expected) {
			t.Errorf("findNearest(%s) = %v, expected %v", key, actual, expected)
		}
	}
}

// TestFindNearest compares the ring walk with a sort by big-integer distance. Coarse values produce ties.
func TestFindNearest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawHash := func() Hash {
		return Hash{0: byte(random.IntN(16) << 4), 7: byte(random.IntN(2)), 31: byte(random.IntN(2))}
	}
	modulus := new(big.Int).Lsh(big.NewInt(1), 256)
	for range 2000 {
		key, positions := drawHash(), make([]Hash, 1+random.IntN(20))
		for index := range positions {
			positions[index] = drawHash()
		}
		measure := func(position Hash) *big.Int {
			direct := new(big.Int).Sub(new(big.Int).SetBytes(key[:]), new(big.Int).SetBytes(position[:]))
			around := new(big.Int).Sub(modulus, direct.Abs(direct))
			return slices.MinFunc([]*big.Int{direct, around}, (*big.Int).Cmp)
		}
		members := sortDistinct(positions)
		expected := slices.SortedStableFunc(slices.Values(members), func(a, b Hash) int { return measure(a).Cmp(measure(b)) })
		expected = expected[:min(groupSize, len(expected))]
		if actual := newSingleRing(members).findNearest(key, groupSize, nil); !slices.Equal(actual, expected) {
			t.Fatalf("findNearest(%x) = %x, expected %x", key, actual, expected)
		}
	}
}

func TestParseKeyList(t *testing.T) {
	key := Hash{0xab}
	if keys, err := parseKeyList([]byte("\uFEFF" + key.Hex() + "\r\n\r\nAB" + key.Hex()[2:])); err != nil || !slices.Equal(keys, []Hash{key, key}) {
		t.Errorf("parseKeyList = %v, %v, expected the key twice", keys, err)
	}
	if _, err := parseKeyList([]byte("error: no store")); err == nil {
		t.Error("parseKeyList accepted text that is not a key")
	}
}
