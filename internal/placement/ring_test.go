package placement

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/quorum"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// findGroupNaively sorts all eligible holders by a distance computed with math/big.
func findGroupNaively(holders []Holder, key record.Key) Group {
	ringSize := new(big.Int).Lsh(big.NewInt(1), 256)
	distances := map[Position]*big.Int{}
	var group Group
	for _, holder := range holders {
		if holder.Reach == nil || holder.Reach.Contains(key) {
			arc := new(big.Int).SetBytes(holder.Position[:])
			arc.Sub(arc, new(big.Int).SetBytes(key[:])).Abs(arc)
			distances[holder.Position] = slices.MinFunc([]*big.Int{arc, new(big.Int).Sub(ringSize, arc)}, (*big.Int).Cmp)
			group = append(group, holder.Position)
		}
	}
	slices.SortFunc(group, Position.Compare)
	slices.SortStableFunc(group, func(a, b Position) int { return distances[a].Cmp(distances[b]) })
	group = group[:min(len(group), quorum.GroupSize)]
	slices.SortFunc(group, Position.Compare)
	return group
}

// drawKey returns a uniform key, a multiple of 2^251 (ties), a key in a tight cluster, or one in a cluster around zero.
func drawKey(random *rand.Rand, style int) (key record.Key) {
	switch style {
	case 0:
		for index := range key {
			key[index] = byte(random.Uint32())
		}
	case 1:
		key[0] = byte(8 * random.IntN(32))
	case 2:
		key[0], key[31] = 0x40, byte(random.IntN(40))
	default:
		if key[31] = byte(random.IntN(20)); random.IntN(2) == 0 {
			key = record.FullRange.Last
			key[31] -= byte(random.IntN(20))
		}
	}
	return key
}

func TestCellsMatchNaivePlacement(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var holders []Holder
		for range random.IntN(30) {
			holder := Holder{Position: Position(drawKey(random, int(seed%4)))}
			if random.IntN(4) == 0 {
				ends := []record.Key{drawKey(random, random.IntN(4)), drawKey(random, int(seed%4))}
				slices.SortFunc(ends, record.Key.Compare)
				holder.Reach = record.RangeSet{record.Span(ends...)}
			}
			if !slices.ContainsFunc(holders, func(other Holder) bool { return other.Position == holder.Position }) {
				holders = append(holders, holder)
			}
		}
		ring, responsibilities := NewRing(holders), map[Position]record.RangeSet{}
		var previous Group
		for cell := range ring.SplitCells(record.RangeSet{record.FullRange}) {
			for _, key := range []record.Key{cell.Range.First, cell.Range.Interpolate(1, 2), cell.Range.Last} {
				if expected := findGroupNaively(holders, key); !slices.Equal(cell.Group, expected) || !slices.Equal(ring.FindGroup(key), expected) {
					t.Fatalf("seed %d: key %s has cell group %v and group %v, expected %v", seed, key, cell.Group, ring.FindGroup(key), expected)
				}
			}
			if previous != nil && slices.Equal(previous, cell.Group) {
				t.Fatalf("seed %d: the cell at %s continues the previous one", seed, cell.Range.First)
			}
			previous = cell.Group
			for _, position := range cell.Group {
				responsibilities[position] = responsibilities[position].Add(cell.Range)
			}
		}
		for _, holder := range holders {
			if actual := ring.FindResponsibility(holder.Position); !slices.Equal(actual, responsibilities[holder.Position]) {
				t.Fatalf("seed %d: FindResponsibility(%s) = %v, expected %v", seed, holder.Position, actual, responsibilities[holder.Position])
			}
		}
	}
}

func TestChoosePositionBalancesChurn(t *testing.T) {
	const memberCount = 400
	random, positions := rand.New(rand.NewPCG(1, 2)), SpreadPositions(memberCount)
	for range 15 {
		// A fifth of the members leave before any is replaced, so that newcomers cannot simply refill each gap.
		random.Shuffle(memberCount, func(a, b int) { positions[a], positions[b] = positions[b], positions[a] })
		for positions = positions[:memberCount*4/5]; len(positions) < memberCount; {
			positions = append(positions, ChoosePosition(positions, nil))
		}
	}
	ring, fullest := NewRingOf(positions), 0.0
	for _, position := range positions {
		share := 0.0
		for _, keys := range ring.FindResponsibility(position) {
			share += float64(toUint256(keys.Last).subtract(toUint256(keys.First)).w3) / (1 << 64)
		}
		fullest = max(fullest, share*memberCount/quorum.GroupSize)
	}
	if t.Logf("fullest member / mean = %.3f", fullest); fullest > 1.3 {
		t.Errorf("the fullest member holds %.2f times the mean, expected at most 1.3", fullest)
	}
}

func TestChoosePositionSkipsReserved(t *testing.T) {
	positions := SpreadPositions(8)
	reserved := ChoosePosition(positions, nil)
	if chosen := ChoosePosition(positions, func(position Position) bool { return position == reserved }); chosen == reserved {
		t.Errorf("ChoosePosition returned the reserved position %s", reserved)
	}
}
