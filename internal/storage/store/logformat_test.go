package store

import (
	"bytes"
	"slices"
	"testing"
)

func TestHasLostEntries(t *testing.T) {
	open, sealed := catalogEntry{isListed: true, dataEnd: 100}, catalogEntry{isListed: true, isSealed: true, dataEnd: 100}
	for _, testCase := range []struct {
		name       string
		entry      catalogEntry
		content    *segmentContent
		tombstones extentSet
		expected   bool
	}{
		{"missing and dead", sealed, nil, extentSet{{0, 100}}, false},
		{"missing with one live byte", sealed, nil, extentSet{{0, 99}}, true},
		{"missing and open", open, nil, extentSet{{0, 100}}, true},
		{"intact", sealed, &segmentContent{dataEnd: 100}, nil, false},
		{"truncated", sealed, &segmentContent{dataEnd: 99}, nil, true},
		{"dead tail truncated", sealed, &segmentContent{dataEnd: 50}, extentSet{{50, 100}}, false},
		{"gap before the end", open, &segmentContent{dataEnd: 200, dead: extentSet{{99, 150}}}, nil, true},
		{"torn write after the end", open, &segmentContent{dataEnd: 200, dead: extentSet{{100, 150}}}, nil, false},
		{"unreadable and not listed", catalogEntry{}, &segmentContent{dataEnd: 100, unreadable: extentSet{{0, 100}}}, nil, true},
	} {
		if actual := testCase.entry.hasLostEntries(testCase.content, testCase.tombstones); actual != testCase.expected {
			t.Errorf("%s: hasLostEntries = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestMirrorOfAnotherLogRestoresNothing(t *testing.T) {
	log := slices.Concat(appendGeneration(nil, 1), make([]byte, tombstoneSize))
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
	f.Add(bytes.Repeat([]byte{1}, tombstoneSize+1))
	f.Fuzz(func(t *testing.T, tail []byte) {
		log := append(appendLogRecord(nil, logTombstone, 42, 100, 200), tail...)
		if tombstones := parseLog(log, nil).tombstones[42]; len(tombstones) == 0 || tombstones[0] != (extent{100, 200}) {
			t.Fatalf("tombstones = %v, expected the first to be from 100 to 200", tombstones)
		}
	})
}
