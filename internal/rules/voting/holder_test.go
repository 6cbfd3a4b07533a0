package voting

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestMergedHoldersMatchOneSpanPerMember(t *testing.T) {
	const memberCount = 12
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var merged HolderList
		var incarnations, firstBytes, lastBytes [memberCount][]byte
		for range 1 + random.IntN(4) {
			ledger := NewLedger()
			for range random.IntN(8) {
				index, incarnation, first := random.IntN(memberCount), byte(1+random.IntN(3)), byte(random.IntN(200))
				last := first + byte(random.IntN(50))
				ledger.AddFormerHolder(Tenure{Position: placement.Position{byte(index)}, Incarnation: uint64(incarnation)}, record.RangeSet{buildRange(first, last)}, 0)
				incarnations[index], firstBytes[index], lastBytes[index] = append(incarnations[index], incarnation), append(firstBytes[index], first), append(lastBytes[index], last)
			}
			merged = mergeHolders(merged, ledger.ListFormerHolders(record.FullRange))
		}
		var expected HolderList
		for index := range memberCount {
			position, isNamed := placement.Position{byte(index)}, len(incarnations[index]) > 0
			if isNamed {
				tenure := Tenure{Position: position, Incarnation: uint64(slices.Max(incarnations[index]))}
				expected = append(expected, NamedHolder{Tenure: tenure, Keys: buildRange(slices.Min(firstBytes[index]), slices.Max(lastBytes[index]))})
			}
			if found := merged.FindHolder(position); (found != nil) != isNamed || isNamed && found.Tenure.Position != position {
				t.Fatalf("FindHolder(%v) = %v in %v", position, found, merged)
			}
		}
		if !slices.Equal(merged, expected) {
			t.Fatalf("merged holders are %v, expected %v", merged, expected)
		}
	}
}

func TestHolderListIsValid(t *testing.T) {
	keys := buildRange(10, 20)
	buildHolder := func(position, first, last byte) NamedHolder {
		return NamedHolder{Tenure: Tenure{Position: placement.Position{position}}, Keys: buildRange(first, last)}
	}
	for _, testCase := range []struct {
		name     string
		holders  HolderList
		expected bool
	}{
		{"empty", nil, true},
		{"ascending", HolderList{buildHolder(1, 10, 20), buildHolder(2, 12, 12)}, true},
		{"descending", HolderList{buildHolder(2, 10, 20), buildHolder(1, 10, 20)}, false},
		{"duplicate member", HolderList{buildHolder(1, 10, 12), buildHolder(1, 14, 20)}, false},
		{"keys outside the cell", HolderList{buildHolder(1, 10, 21)}, false},
		{"reversed keys", HolderList{buildHolder(1, 15, 12)}, false},
	} {
		if actual := testCase.holders.IsValid(keys); actual != testCase.expected {
			t.Errorf("%s: IsValid = %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
