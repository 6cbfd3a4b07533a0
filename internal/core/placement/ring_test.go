package placement

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// rankNaively sorts the holders on the ring of key by a distance computed with math/big.
func rankNaively(holders []Holder, key record.Key, ringCount int) (ranked []Holder) {
	ringSize, point := new(big.Int).Lsh(big.NewInt(1), 256), new(big.Int).SetBytes(key[:])
	ringIndex, _ := new(big.Int).DivMod(new(big.Int).Mul(point, big.NewInt(int64(ringCount))), ringSize, point)
	distances, ringPositions := map[Position]*big.Int{}, map[Position]Position{}
	for _, holder := range holders {
		if position, ok := NewRingPositions(holder.Position, holder.Prefixes).GetPosition(int(ringIndex.Int64())); ok {
			arc := new(big.Int).SetBytes(position[:])
			arc.Sub(arc, point).Abs(arc)
			distances[holder.Position] = slices.MinFunc([]*big.Int{arc, new(big.Int).Sub(ringSize, arc)}, (*big.Int).Cmp)
			ranked, ringPositions[holder.Position] = append(ranked, holder), position
		}
	}
	slices.SortFunc(ranked, func(a, b Holder) int {
		return cmp.Or(distances[a.Position].Cmp(distances[b.Position]), ringPositions[a.Position].Compare(ringPositions[b.Position]))
	})
	return ranked
}

func findGroupNaively(holders []Holder, key record.Key, ringCount int) (group Group) {
	for _, holder := range rankNaively(holders, key, ringCount) {
		if len(group) < quorum.GroupSize && (holder.Reach == nil || holder.Reach.Contains(key)) {
			group = append(group, holder.Position)
		}
	}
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

// drawHolders returns up to count holders. A quarter have a limited reach, and each is on about 4 of 5 rings.
func drawHolders(random *rand.Rand, count, ringCount, style int) (holders []Holder) {
	for range count {
		holder, prefixes := Holder{Position: Position(drawKey(random, style))}, make([]uint32, ringCount)
		for ringIndex := range prefixes {
			if random.IntN(5) > 0 {
				prefixes[ringIndex] = max(toUint256(drawKey(random, style)).getPrefix(), 1)
			}
		}
		if ringCount > 1 {
			holder.Prefixes = NewRingPrefixes(prefixes)
		}
		for isLimited := random.IntN(4) == 0; isLimited; isLimited = random.IntN(2) == 0 {
			ends := []record.Key{drawKey(random, random.IntN(4)), drawKey(random, style)}
			slices.SortFunc(ends, record.Key.Compare)
			holder.Reach = holder.Reach.Add(record.Span(ends...))
		}
		if !slices.ContainsFunc(holders, func(other Holder) bool { return other.Position == holder.Position }) {
			holders = append(holders, holder)
		}
	}
	return holders
}

func checkAgainstNaivePlacement(t *testing.T, seed uint64, ring *Ring, holders []Holder) {
	t.Helper()
	ringCount, responsibilities := ring.GetRingCount(), map[Position]record.RangeSet{}
	var previous Cell
	for cell := range ring.SplitCells(record.RangeSet{record.FullRange}) {
		for _, key := range []record.Key{cell.Range.First, cell.Range.Interpolate(1, 2), cell.Range.Last} {
			if expected := findGroupNaively(holders, key, ringCount); !slices.Equal(cell.Group, expected) || !slices.Equal(ring.FindGroup(key), expected) {
				t.Fatalf("seed %d: key %s has cell group %v and group %v, expected %v", seed, key, cell.Group, ring.FindGroup(key), expected)
			}
		}
		ringIndex := FindRingIndex(cell.Range.First, ringCount)
		if ringIndex != FindRingIndex(cell.Range.Last, ringCount) {
			t.Fatalf("seed %d: the cell at %s spans two rings", seed, cell.Range.First)
		}
		if previous.Group != nil && slices.Equal(previous.Group, cell.Group) && FindRingIndex(previous.Range.Last, ringCount) == ringIndex {
			t.Fatalf("seed %d: the cell at %s continues the previous one", seed, cell.Range.First)
		}
		previous = cell
		for _, position := range cell.Group {
			responsibilities[position] = responsibilities[position].Add(cell.Range)
		}
	}
	for _, holder := range holders {
		if actual := ring.FindResponsibility(holder.Position); !slices.Equal(actual, responsibilities[holder.Position]) {
			t.Fatalf("seed %d: FindResponsibility(%s) = %v, expected %v", seed, holder.Position, actual, responsibilities[holder.Position])
		}
	}
	key := previous.Range.First
	for index, holder := range rankNaively(holders, key, ringCount) {
		if !ring.FindKeysWithinRank(holder.Position, index+1).Contains(key) || index > 0 && ring.FindKeysWithinRank(holder.Position, index).Contains(key) {
			t.Fatalf("seed %d: FindKeysWithinRank does not give %s the rank %d for key %s", seed, holder.Position, index+1, key)
		}
	}
	if actual, expected := slices.Collect(ring.WalkNearest(key)), rankNaively(holders, key, ringCount); !slices.EqualFunc(actual, expected,
		func(position Position, holder Holder) bool { return position == holder.Position }) {
		t.Fatalf("seed %d: WalkNearest(%s) = %v, expected %v", seed, key, actual, expected)
	}
	if actual, expected := ring.FindPhase(key), NewRings(ringCount, holders).FindPhase(key); actual != expected {
		t.Fatalf("seed %d: FindPhase(%s) = %d, expected %d as with a new index", seed, key, actual, expected)
	}
}

func TestCellsMatchNaivePlacement(t *testing.T) {
	for seed := range uint64(480) {
		random, ringCount := rand.New(rand.NewPCG(seed, 0)), 1
		if seed >= 300 {
			ringCount = 2 << (seed % 3)
		}
		holders := drawHolders(random, random.IntN(30), ringCount, int(seed%4))
		checkAgainstNaivePlacement(t, seed, NewRings(ringCount, holders), holders)
	}
}

func TestDerivedRingsMatchNaivePlacement(t *testing.T) {
	for seed := range uint64(24) {
		random, ringCount := rand.New(rand.NewPCG(seed, 1)), 1<<(seed%3)
		candidates, ring := drawHolders(random, 24, ringCount, int(seed%4)), NewRings(ringCount, nil)
		for range 8 {
			// The first candidate changes its prefixes, as a key does that is admitted twice from different ledgers.
			candidates[0].Prefixes = candidates[0].Prefixes.WithKey(drawKey(random, 0))
			holders := slices.DeleteFunc(slices.Clone(candidates), func(Holder) bool { return random.IntN(5) == 0 })
			ring = ring.deriveFrom(holders)
			checkAgainstNaivePlacement(t, seed, ring, holders)
		}
	}
}

func listFounders(count, ringCount int) (holders []Holder) {
	positions := SpreadPositions(count)
	for index, prefixes := range SpreadPrefixes(count, ringCount) {
		holders = append(holders, Holder{Position: positions[index], Prefixes: prefixes})
	}
	return holders
}

func TestDepartureAndReturnShareTheIndex(t *testing.T) {
	holders := listFounders(20, 8)
	before := NewRings(8, holders[:19])
	withNewcomer := before.deriveFrom(holders[1:])
	if withNewcomer.index == before.index || withNewcomer.WithHolder(holders[0].Position, holders[0].Prefixes).index != withNewcomer.index {
		t.Error("expected a new index for a newcomer, and the same index for a member that returns")
	}
}

func TestListNeighborsCoversEveryRing(t *testing.T) {
	const ringCount, count = 4, 2
	holders := listFounders(40, ringCount)
	member, others := NewRingPositions(holders[0].Position, holders[0].Prefixes), holders[1:]
	var expected []Position
	for ringIndex := range ringCount {
		key, _ := member.GetKey(ringIndex)
		for _, holder := range rankNaively(others, key, ringCount)[:2*count] { // Founders are evenly spaced.
			expected = append(expected, holder.Position)
		}
	}
	slices.SortFunc(expected, Position.Compare)
	expected = slices.Compact(expected)
	for _, ring := range []*Ring{NewRings(ringCount, holders), NewRings(ringCount, others)} {
		if actual := ring.ListNeighbors(member, count); !slices.Equal(actual, expected) {
			t.Errorf("ListNeighbors among %d holders = %v, expected %v", ring.Len(), actual, expected)
		}
	}
}

func TestHasFullGroupsCountsEachRing(t *testing.T) {
	small := Holder{Position: Position{1}, Prefixes: NewRingPrefixes([]uint32{5, 0})}
	joining := Holder{Position: Position{2}, Prefixes: NewRingPrefixes([]uint32{6, 6}), Reach: record.RangeSet{record.FullRange}}
	founders := listFounders(quorum.GroupSize, 2)
	ring := NewRings(2, slices.Concat(founders, []Holder{small, joining}))
	if !ring.HasFullGroups(small.Position) || ring.HasFullGroups(founders[0].Position) {
		t.Error("expected full groups without the member of ring 0, and not without a founder, which leaves 6 active members on ring 1")
	}
}

func TestRingPositionsJSON(t *testing.T) {
	position := Position{0xab, 31: 1}
	digest := Position(sha256.Sum256(position[:])).String()
	for prefixes, expected := range map[RingPrefixes]string{
		"":                                       `["` + position.String() + `"]`,
		NewRingPrefixes([]uint32{0, 0x01020304}): `[null,"01020304` + digest[8:] + `"]`,
	} {
		var decoded RingPositions
		encoded, err := json.Marshal(NewRingPositions(position, prefixes))
		if err != nil || string(encoded) != expected || json.Unmarshal(encoded, &decoded) != nil || decoded != NewRingPositions(position, prefixes) {
			t.Errorf("JSON is %s with error %v and decodes to %v, expected %s and the original value", encoded, err, decoded, expected)
		}
	}
}

func BenchmarkRings(b *testing.B) {
	for _, ringCount := range []int{1, 8, 16, 32} {
		holders := drawHolders(rand.New(rand.NewPCG(1, 1)), 40_000, ringCount, 0)
		for index := range holders {
			holders[index].Reach = nil
			for ringIndex := range ringCount {
				holders[index].Prefixes = holders[index].Prefixes.WithKey(GetRingRange(ringIndex, ringCount).Interpolate(rand.IntN(1<<30), 1<<30))
			}
		}
		ring := NewRings(ringCount, holders)
		smaller := NewRings(ringCount, holders[1:])
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"NewRings", func() { NewRings(ringCount, holders) }},
			{"Newcomer", func() { smaller.WithHolder(holders[0].Position, holders[0].Prefixes) }},
			{"Departure", func() { ring.WithoutHolder(holders[0].Position) }},
			{"FindResponsibility", func() { ring.FindResponsibility(holders[0].Position) }},
			{"FindGroup", func() { ring.FindGroup(record.Key(holders[rand.IntN(len(holders))].Position)) }},
		} {
			b.Run(fmt.Sprintf("%s/rings=%d", operation.name, ringCount), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					operation.run()
				}
			})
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
			positions = append(positions, ChoosePosition(positions))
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

func TestRingsThatShareAnIndex(t *testing.T) {
	active, joining, absent := Holder{Position: Position{1}}, Holder{Position: Position{2}}, Holder{Position: Position{3}}
	joining.Reach = record.RangeSet{record.Span(record.Key{2})}
	ring := NewRing([]Holder{active, joining, absent}).deriveFrom([]Holder{active, joining})
	for name, testCase := range map[string]struct {
		ring     *Ring
		expected []Holder
	}{
		"without limited holders": {ring.WithoutLimitedHolders(), []Holder{active}},
		"with a former holder":    {ring.WithHolder(absent.Position, ""), []Holder{active, joining, absent}},
		"with a limited holder":   {ring.WithHolder(joining.Position, ""), []Holder{active, {Position: joining.Position}}},
	} {
		if actual := testCase.ring.listHolders(); !reflect.DeepEqual(actual, testCase.expected) || testCase.ring.Len() != len(actual) {
			t.Errorf("%s: the ring has %v and length %d, expected %v", name, actual, testCase.ring.Len(), testCase.expected)
		}
	}
}
