package index

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

func TestIndexMatchesMap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() record.Key { // Many keys share their first 8 bytes.
		return record.Key{0: byte(random.IntN(8)), 20: byte(random.IntN(32)), 31: byte(random.IntN(32))}
	}
	var actual Index
	expected := map[record.Key]segment.Entry{}
	for step := range 200_000 {
		entry := segment.Entry{Key: drawKey(), Location: segment.NewLocation(0, 0, random.Uint32N(record.MaxSize+1))}
		old, isPresent := expected[entry.Key]
		var previous segment.Entry
		var wasPresent bool
		if isGrowing := step/50_000%2 == 0; isGrowing && random.IntN(4) > 0 {
			previous, wasPresent = actual.Put(entry)
			expected[entry.Key] = entry
		} else {
			previous, wasPresent = actual.Remove(entry.Key)
			delete(expected, entry.Key)
		}
		if previous != old || wasPresent != isPresent {
			t.Fatalf("step %d: previous entry = %v, %t, expected %v, %t", step, previous, wasPresent, old, isPresent)
		}
		if bounds := (record.Range{First: drawKey(), Last: drawKey()}); step%1000 == 0 && bounds.IsValid() {
			keys := slices.DeleteFunc(slices.SortedFunc(maps.Keys(expected), record.Key.Compare), func(key record.Key) bool { return !bounds.Contains(key) })
			var visited []segment.Entry
			actual.VisitRange(bounds, func(entry *segment.Entry) bool {
				visited = append(visited, *entry)
				return true
			})
			count, bytes := actual.CountRange(bounds)
			if !slices.EqualFunc(visited, keys, func(entry segment.Entry, key record.Key) bool { return entry == expected[key] }) || count != int64(len(keys)) || bytes != segment.SumSizes(visited) {
				t.Fatalf("step %d: visited %d and counted %d entries, expected %d", step, len(visited), count, len(keys))
			}
		}
	}
	for key := range expected {
		actual.Remove(key)
	}
	if len(actual.pages) != 0 || actual.count != 0 || actual.bytes != 0 {
		t.Errorf("empty index has %d pages, %d entries and %d bytes", len(actual.pages), actual.count, actual.bytes)
	}
}

func TestIndexPagesStayFull(t *testing.T) {
	keys := make([]record.Key, 100_000)
	for position := range keys {
		keys[position] = record.ComputeKey(binary.BigEndian.AppendUint64(nil, uint64(position)))
	}
	for name, ordered := range map[string][]record.Key{"random": keys, "ascending": slices.SortedFunc(slices.Values(keys), record.Key.Compare)} {
		var actual Index
		for _, key := range ordered {
			actual.Put(segment.Entry{Key: key})
		}
		if bytesPerRecord := len(actual.pages) * 16384 / len(keys); bytesPerRecord > 56 {
			t.Errorf("%s order takes %d bytes per record, expected at most 56", name, bytesPerRecord)
		}
	}
}

// BenchmarkIndexInsert inserts in random order, the worst case for Open.
func BenchmarkIndexInsert(b *testing.B) {
	var filled Index
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		var entry segment.Entry
		binary.LittleEndian.PutUint64(entry.Key[:], random.Uint64())
		filled.Put(entry)
	}
	b.ReportMetric(float64(len(filled.pages)*16384)/float64(filled.count), "B/record")
}
