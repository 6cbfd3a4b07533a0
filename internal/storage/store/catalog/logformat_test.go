package catalog

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

func TestHasLostEntries(t *testing.T) {
	open, sealed := Entry{IsListed: true, DataEnd: 100}, Entry{IsListed: true, IsSealed: true, DataEnd: 100}
	for _, testCase := range []struct {
		name       string
		entry      Entry
		content    *segment.Content
		tombstones segment.ExtentSet
		expected   bool
	}{
		{"missing and dead", sealed, nil, segment.ExtentSet{{Start: 0, End: 100}}, false},
		{"missing with one live byte", sealed, nil, segment.ExtentSet{{Start: 0, End: 99}}, true},
		{"missing and open", open, nil, segment.ExtentSet{{Start: 0, End: 100}}, true},
		{"intact", sealed, &segment.Content{DataEnd: 100}, nil, false},
		{"truncated", sealed, &segment.Content{DataEnd: 99}, nil, true},
		{"dead tail truncated", sealed, &segment.Content{DataEnd: 50}, segment.ExtentSet{{Start: 50, End: 100}}, false},
		{"gap before the end", open, &segment.Content{DataEnd: 200, Dead: segment.ExtentSet{{Start: 99, End: 150}}}, nil, true},
		{"torn write after the end", open, &segment.Content{DataEnd: 200, Dead: segment.ExtentSet{{Start: 100, End: 150}}}, nil, false},
		{"unreadable and not listed", Entry{}, &segment.Content{DataEnd: 100, Unreadable: segment.ExtentSet{{Start: 0, End: 100}}}, nil, true},
	} {
		if actual := testCase.entry.HasLostEntries(testCase.content, testCase.tombstones); actual != testCase.expected {
			t.Errorf("%s: hasLostEntries = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestMirrorOfAnotherLogRestoresNothing(t *testing.T) {
	log := slices.Concat(appendGeneration(nil, 1), make([]byte, TombstoneSize))
	for generation, expected := range map[uint64]bool{1: true, 2: false} {
		mirror := appendLogRecord(appendGeneration(nil, generation), logComplete, 0, 0, 0)
		if isRestored := !bytes.Equal(restoreLog(log, mirror), log); isRestored != expected {
			t.Errorf("a mirror of generation %d restores a record: %t, expected %t", generation, isRestored, expected)
		}
	}
}

// FuzzParseLog requires a log of any bytes to keep a valid record that precedes them.
func FuzzParseLog(f *testing.F) {
	f.Add(appendGeneration(nil, 1))
	f.Add(bytes.Repeat([]byte{1}, TombstoneSize+1))
	f.Fuzz(func(t *testing.T, tail []byte) {
		log := append(appendLogRecord(nil, logTombstone, 42, 100, 200), tail...)
		if tombstones := parseLog(log, nil).tombstones[42]; len(tombstones) == 0 || tombstones[0] != (segment.Extent{Start: 100, End: 200}) {
			t.Fatalf("tombstones = %v, expected the first to be from 100 to 200", tombstones)
		}
	})
}
