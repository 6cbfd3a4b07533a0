package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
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

func sortByKey(entries []indexEntry) {
	slices.SortFunc(entries, func(a, b indexEntry) int {
		if order := cmp.Compare(getPrefix(&a.key), getPrefix(&b.key)); order != 0 {
			return order
		}
		return a.key.Compare(b.key)
	})
}

type page struct {
	firstPrefix uint64 // of the first key
	entries     *[pageCapacity]indexEntry
	count       uint32
	bytes       uint32 // sum of the record sizes
}

func (p *page) getEntries() []indexEntry { return p.entries[:p.count] }

// indexReader is the part of an Index that does not modify it. Its callers must not modify the visited entries.
type indexReader interface {
	getCount() int64
	getBytes() int64
	visitRange(bounds record.Range, visit func(*indexEntry) bool)
	computeRanks() byteRanks
}

// index maps keys to locations, in ascending pages of which none is empty. It is not safe for concurrent use.
type index struct {
	pages        []page
	count, bytes int64
	scratch      []indexEntry
}

// getCount returns the number of entries.
func (x *index) getCount() int64 { return x.count }

// getBytes returns the sum of the record sizes.
func (x *index) getBytes() int64 { return x.bytes }

// getPrefix returns the first 8 bytes of key, whose order is that of the keys.
func getPrefix(key *record.Key) uint64 { return binary.BigEndian.Uint64(key[:]) }

// makePrefixKey returns the lowest key that has prefix.
func makePrefixKey(prefix uint64) (key record.Key) {
	binary.BigEndian.PutUint64(key[:], prefix)
	return key
}

// search returns the position at which key is, or would be inserted.
func (x *index) search(key *record.Key) (pageIndex, slot int, isFound bool) {
	if len(x.pages) == 0 {
		return 0, 0, false
	}
	prefix := getPrefix(key)
	for end := len(x.pages); end-pageIndex > 1; {
		middle := (pageIndex + end) / 2
		if first := x.pages[middle].firstPrefix; first < prefix || first == prefix && x.pages[middle].entries[0].key.Compare(*key) <= 0 {
			pageIndex = middle
		} else {
			end = middle
		}
	}
	entries := x.pages[pageIndex].getEntries()
	for end := len(entries); slot < end; {
		middle := (slot + end) / 2
		other := &entries[middle].key
		if otherPrefix := getPrefix(other); otherPrefix < prefix || otherPrefix == prefix && bytes.Compare(other[:], key[:]) < 0 {
			slot = middle + 1
		} else {
			end = middle
		}
	}
	return pageIndex, slot, slot < len(entries) && entries[slot].key == *key
}

// searchEnd returns the position after every key that is at most last.
func (x *index) searchEnd(last *record.Key) (pageIndex, slot int) {
	pageIndex, slot, isFound := x.search(last)
	if isFound {
		slot++
	}
	return pageIndex, slot
}

// find returns the entry of key, valid until the next update, or nil.
func (x *index) find(key record.Key) *indexEntry {
	if pageIndex, slot, isFound := x.search(&key); isFound {
		return &x.pages[pageIndex].entries[slot]
	}
	return nil
}

// cursor is the position after the entry that findNext returned last. Any value is valid, whatever has changed since.
type cursor struct{ pageIndex, slot int }

// findNext is find, without a search if key is at the cursor, as it is for consecutive keys.
func (x *index) findNext(next *cursor, key *record.Key) *indexEntry {
	if next.pageIndex >= len(x.pages) || next.slot >= int(x.pages[next.pageIndex].count) || x.pages[next.pageIndex].entries[next.slot].key != *key {
		var isFound bool
		if next.pageIndex, next.slot, isFound = x.search(key); !isFound {
			return nil
		}
	}
	next.slot++
	return &x.pages[next.pageIndex].entries[next.slot-1]
}

func (x *index) put(entry indexEntry) (replaced indexEntry, isReplacement bool) {
	if len(x.pages) == 0 {
		x.pages = []page{{entries: new([pageCapacity]indexEntry)}}
	}
	pageIndex, slot, isReplacement := x.search(&entry.key)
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

func (x *index) remove(key record.Key) (removed indexEntry, isFound bool) {
	pageIndex, slot, isFound := x.search(&key)
	if !isFound {
		return indexEntry{}, false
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
func (x *index) countEntry(target *page, entry indexEntry, sign int64) {
	size := sign * int64(entry.getSize())
	x.count, x.bytes = x.count+sign, x.bytes+size
	target.count, target.bytes = target.count+uint32(sign), target.bytes+uint32(size)
	target.firstPrefix = getPrefix(&target.entries[0].key)
}

// rebalance spreads the entries of the pages around pageIndex evenly over as few pages as leave room for insertions.
func (x *index) rebalance(pageIndex int) {
	start := max(0, min(pageIndex-rebalanceWidth/2, len(x.pages)-rebalanceWidth))
	end := min(len(x.pages), start+rebalanceWidth)
	x.scratch = x.scratch[:0]
	for _, source := range x.pages[start:end] {
		x.scratch = append(x.scratch, source.getEntries()...)
	}
	newEnd := start + (len(x.scratch)+maxRebalancedCount-1)/maxRebalancedCount
	for ; end < newEnd; end++ {
		x.pages = slices.Insert(x.pages, end, page{entries: new([pageCapacity]indexEntry)})
	}
	x.pages = slices.Delete(x.pages, newEnd, end)
	remaining := x.scratch
	for current := start; current < newEnd; current++ {
		target, count := &x.pages[current], len(remaining)/(newEnd-current)
		copy(target.entries[:], remaining[:count])
		target.firstPrefix, target.count, target.bytes = getPrefix(&remaining[0].key), uint32(count), uint32(sumSizes(remaining[:count]))
		remaining = remaining[count:]
	}
}

// visitRange calls visit for the entries of the valid range bounds in ascending order, until it returns false.
func (x *index) visitRange(bounds record.Range, visit func(*indexEntry) bool) {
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

func (x *index) countRange(bounds record.Range) (count, bytes int64) {
	if len(x.pages) == 0 || !bounds.IsValid() {
		return 0, 0
	}
	firstPageIndex, startSlot, _ := x.search(&bounds.First)
	lastPageIndex, endSlot := x.searchEnd(&bounds.Last)
	for _, current := range x.pages[firstPageIndex:lastPageIndex] {
		count, bytes = count+int64(current.count), bytes+int64(current.bytes)
	}
	bytes += sumSizes(x.pages[lastPageIndex].entries[:endSlot]) - sumSizes(x.pages[firstPageIndex].entries[:startSlot])
	return count + int64(endSlot-startSlot), bytes
}

// byteRanks gives the rank of a key: the total size of the records before it. It is valid until the next update of index.
type byteRanks struct {
	index     *index
	pageRanks []int64
}

func (x *index) computeRanks() byteRanks {
	pageRanks := make([]int64, len(x.pages)+1)
	for pageIndex, current := range x.pages {
		pageRanks[pageIndex+1] = pageRanks[pageIndex] + int64(current.bytes)
	}
	return byteRanks{x, pageRanks}
}

// findRanks returns the record bytes before bounds, and those up to its end.
func (r byteRanks) findRanks(bounds record.Range) (startRank, endRank int64) {
	if len(r.index.pages) == 0 {
		return 0, 0
	}
	getRank := func(pageIndex, slot int) int64 {
		return r.pageRanks[pageIndex] + sumSizes(r.index.pages[pageIndex].entries[:slot])
	}
	pageIndex, slot, _ := r.index.search(&bounds.First)
	return getRank(pageIndex, slot), getRank(r.index.searchEnd(&bounds.Last))
}
