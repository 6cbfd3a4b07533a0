// Package index maps keys to the locations of their copies, in memory and in key order. It has no I/O and no lock.
//
// Invariants:
//   - A key has at most one entry.
//   - The pages ascend, none is empty, and their counts and sizes equal those of their entries.
package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// pageCapacity is the number of entries that fill a 16 KiB allocation.
	pageCapacity = 372
	// A page that is full or nearly empty shares its entries with its neighbours, rebalanceWidth pages
	// in all, filling each to at most maxRebalancedCount. That keeps growing pages about 88% full.
	rebalanceWidth     = 4
	maxRebalancedCount = pageCapacity * 31 / 32
	minPageCount       = pageCapacity / 4
)

func SortByKey(entries []segment.Entry) {
	slices.SortFunc(entries, func(a, b segment.Entry) int {
		if order := cmp.Compare(GetPrefix(&a.Key), GetPrefix(&b.Key)); order != 0 {
			return order
		}
		return a.Key.Compare(b.Key)
	})
}

type page struct {
	firstPrefix uint64 // of the first key
	entries     *[pageCapacity]segment.Entry
	count       uint32
	bytes       uint32 // sum of the record sizes
}

func (p *page) getEntries() []segment.Entry { return p.entries[:p.count] }

// Reader is the part of an Index that does not modify it. Its callers must not modify the visited entries.
type Reader interface {
	GetCount() int64
	GetBytes() int64
	VisitRange(bounds record.Range, visit func(*segment.Entry) bool)
	ComputeRanks() ByteRanks
}

// Index maps keys to locations, in ascending pages of which none is empty. It is not safe for concurrent use.
type Index struct {
	pages        []page
	count, bytes int64
	scratch      []segment.Entry
}

// GetCount returns the number of entries.
func (x *Index) GetCount() int64 { return x.count }

// GetBytes returns the sum of the record sizes.
func (x *Index) GetBytes() int64 { return x.bytes }

// GetPrefix returns the first 8 bytes of key, whose order is that of the keys.
func GetPrefix(key *record.Key) uint64 { return binary.BigEndian.Uint64(key[:]) }

// MakePrefixKey returns the lowest key that has prefix.
func MakePrefixKey(prefix uint64) (key record.Key) {
	binary.BigEndian.PutUint64(key[:], prefix)
	return key
}

// search returns the position at which key is, or would be inserted.
func (x *Index) search(key *record.Key) (pageIndex, slot int, isFound bool) {
	if len(x.pages) == 0 {
		return 0, 0, false
	}
	prefix := GetPrefix(key)
	for end := len(x.pages); end-pageIndex > 1; {
		middle := (pageIndex + end) / 2
		if first := x.pages[middle].firstPrefix; first < prefix || first == prefix && x.pages[middle].entries[0].Key.Compare(*key) <= 0 {
			pageIndex = middle
		} else {
			end = middle
		}
	}
	entries := x.pages[pageIndex].getEntries()
	for end := len(entries); slot < end; {
		middle := (slot + end) / 2
		other := &entries[middle].Key
		if otherPrefix := GetPrefix(other); otherPrefix < prefix || otherPrefix == prefix && bytes.Compare(other[:], key[:]) < 0 {
			slot = middle + 1
		} else {
			end = middle
		}
	}
	return pageIndex, slot, slot < len(entries) && entries[slot].Key == *key
}

// searchEnd returns the position after every key that is at most last.
func (x *Index) searchEnd(last *record.Key) (pageIndex, slot int) {
	pageIndex, slot, isFound := x.search(last)
	if isFound {
		slot++
	}
	return pageIndex, slot
}

// Find returns the entry of key, valid until the next update, or nil.
func (x *Index) Find(key record.Key) *segment.Entry {
	if pageIndex, slot, isFound := x.search(&key); isFound {
		return &x.pages[pageIndex].entries[slot]
	}
	return nil
}

// Cursor is the position after the entry that FindNext returned last. Any value is valid, whatever has changed since.
type Cursor struct{ pageIndex, slot int }

// FindNext is find, without a search if key is at the cursor, as it is for consecutive keys.
func (x *Index) FindNext(next *Cursor, key *record.Key) *segment.Entry {
	if next.pageIndex >= len(x.pages) || next.slot >= int(x.pages[next.pageIndex].count) || x.pages[next.pageIndex].entries[next.slot].Key != *key {
		var isFound bool
		if next.pageIndex, next.slot, isFound = x.search(key); !isFound {
			return nil
		}
	}
	next.slot++
	return &x.pages[next.pageIndex].entries[next.slot-1]
}

func (x *Index) Put(entry segment.Entry) (replaced segment.Entry, isReplacement bool) {
	if len(x.pages) == 0 {
		x.pages = []page{{entries: new([pageCapacity]segment.Entry)}}
	}
	pageIndex, slot, isReplacement := x.search(&entry.Key)
	target := &x.pages[pageIndex]
	if isReplacement {
		replaced = target.entries[slot]
		x.countEntry(target, replaced, -1)
	} else {
		copy(target.entries[slot+1:], target.entries[slot:target.count])
	}
	target.entries[slot] = entry
	if x.countEntry(target, entry, 1); target.count == pageCapacity {
		x.rebalance(pageIndex)
	}
	return replaced, isReplacement
}

func (x *Index) Remove(key record.Key) (removed segment.Entry, isFound bool) {
	pageIndex, slot, isFound := x.search(&key)
	if !isFound {
		return segment.Entry{}, false
	}
	target := &x.pages[pageIndex]
	removed = target.entries[slot]
	copy(target.entries[slot:], target.entries[slot+1:target.count])
	if x.countEntry(target, removed, -1); target.count == 0 || target.count < minPageCount && len(x.pages) > 1 {
		x.rebalance(pageIndex)
	}
	return removed, true
}

// countEntry updates the summaries after entry was added to target (sign 1) or removed from it (sign -1).
func (x *Index) countEntry(target *page, entry segment.Entry, sign int64) {
	size := sign * int64(entry.GetSize())
	x.count, x.bytes = x.count+sign, x.bytes+size
	target.count, target.bytes = target.count+uint32(sign), target.bytes+uint32(size)
	target.firstPrefix = GetPrefix(&target.entries[0].Key)
}

// rebalance spreads the entries of the pages around pageIndex evenly over as few pages as leave room for insertions.
func (x *Index) rebalance(pageIndex int) {
	start := max(0, min(pageIndex-rebalanceWidth/2, len(x.pages)-rebalanceWidth))
	end := min(len(x.pages), start+rebalanceWidth)
	x.scratch = x.scratch[:0]
	for _, source := range x.pages[start:end] {
		x.scratch = append(x.scratch, source.getEntries()...)
	}
	newEnd := start + (len(x.scratch)+maxRebalancedCount-1)/maxRebalancedCount
	for ; end < newEnd; end++ {
		x.pages = slices.Insert(x.pages, end, page{entries: new([pageCapacity]segment.Entry)})
	}
	x.pages = slices.Delete(x.pages, newEnd, end)
	remaining := x.scratch
	for current := start; current < newEnd; current++ {
		target, count := &x.pages[current], len(remaining)/(newEnd-current)
		copy(target.entries[:], remaining[:count])
		target.firstPrefix, target.count, target.bytes = GetPrefix(&remaining[0].Key), uint32(count), uint32(segment.SumSizes(remaining[:count]))
		remaining = remaining[count:]
	}
}

// VisitRange calls visit for the entries of the valid range bounds in ascending order, until it returns false.
func (x *Index) VisitRange(bounds record.Range, visit func(*segment.Entry) bool) {
	pageIndex, slot, _ := x.search(&bounds.First)
	lastPageIndex, endSlot := x.searchEnd(&bounds.Last)
	for ; pageIndex <= lastPageIndex && pageIndex < len(x.pages); pageIndex, slot = pageIndex+1, 0 {
		entries := x.pages[pageIndex].getEntries()
		if pageIndex == lastPageIndex {
			entries = entries[:endSlot]
		}
		for ; slot < len(entries); slot++ {
			if !visit(&entries[slot]) {
				return
			}
		}
	}
}

func (x *Index) CountRange(bounds record.Range) (count, bytes int64) {
	if len(x.pages) == 0 || !bounds.IsValid() {
		return 0, 0
	}
	firstPageIndex, startSlot, _ := x.search(&bounds.First)
	lastPageIndex, endSlot := x.searchEnd(&bounds.Last)
	for _, current := range x.pages[firstPageIndex:lastPageIndex] {
		count, bytes = count+int64(current.count), bytes+int64(current.bytes)
	}
	bytes += segment.SumSizes(x.pages[lastPageIndex].entries[:endSlot]) - segment.SumSizes(x.pages[firstPageIndex].entries[:startSlot])
	return count + int64(endSlot-startSlot), bytes
}

// ByteRanks gives the rank of a key: the total size of the records before it. It is valid until the next update of index.
type ByteRanks struct {
	index     *Index
	pageRanks []int64
}

func (x *Index) ComputeRanks() ByteRanks {
	pageRanks := make([]int64, len(x.pages)+1)
	for pageIndex, current := range x.pages {
		pageRanks[pageIndex+1] = pageRanks[pageIndex] + int64(current.bytes)
	}
	return ByteRanks{x, pageRanks}
}

// FindRanks returns the record bytes before bounds, and those up to its end.
func (r ByteRanks) FindRanks(bounds record.Range) (startRank, endRank int64) {
	if len(r.index.pages) == 0 {
		return 0, 0
	}
	getRank := func(pageIndex, slot int) int64 {
		return r.pageRanks[pageIndex] + segment.SumSizes(r.index.pages[pageIndex].entries[:slot])
	}
	pageIndex, slot, _ := r.index.search(&bounds.First)
	return getRank(pageIndex, slot), getRank(r.index.searchEnd(&bounds.Last))
}
