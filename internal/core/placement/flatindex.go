package placement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/uniformsearch"
)

const (
	positionSize = len(Position{})
	// wordSize is that of a count or a slot in a FlatIndex. Those are little-endian.
	wordSize = 4
)

// FlatIndex is the order of a fixed set of members on every ring, read in place from bytes that may be a mapped file.
// A member's slot is its rank by identity. The encoding is:
//
//	ring count, member count
//	the position of each member, in ascending order
//
// With several rings there follow:
//
//	the member count of each ring
//	the suffix of each member's points, as in RingPositions
//	the prefixes of each member, which are zero if its certificate is for another ring count
//	for each ring, the slots of its members in ascending order of their points
type FlatIndex struct {
	ringCount, memberCount                int
	positions, suffixes, prefixes, orders []byte
	// orderStarts has the index in orders of each ring's first slot, and then their total number.
	orderStarts []int
	// owner keeps the bytes valid. Every method that reads them ends with runtime.KeepAlive.
	owner any
}

// BoundFlatIndexSize returns the most bytes that AppendFlatIndex appends for memberCount holders.
func BoundFlatIndexSize(ringCount, memberCount int) int {
	return wordSize*(2+ringCount) + memberCount*(2*positionSize+(prefixSize+wordSize)*ringCount)
}

// AppendFlatIndex appends the encoding of holders, which have ascending positions. It is deterministic, and ignores their reach.
func AppendFlatIndex(content []byte, ringCount int, holders []Holder) []byte {
	count := len(holders)
	content = slices.Grow(content, BoundFlatIndexSize(ringCount, count))
	content = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(content, uint32(ringCount)), uint32(count))
	for index := range holders {
		content = append(content, holders[index].Position[:]...)
	}
	if ringCount == 1 {
		return content
	}
	sizesOffset, suffixes := len(content), make([]uint256, count)
	content = append(content, make([]byte, wordSize*ringCount)...)
	for slot := range holders {
		suffixes[slot] = computeSuffix(holders[slot].Position)
		suffix := suffixes[slot].toBytes()
		content = append(content, suffix[:]...)
	}
	prefixesOffset := len(content)
	for index := range holders {
		content = appendPrefixes(content, holders[index].Prefixes, ringCount)
	}
	entries, scratch := make([]ringEntry, 0, count), make([]ringEntry, count)
	for ringIndex := range ringCount {
		entries = entries[:0]
		for slot := range count {
			if prefix := binary.BigEndian.Uint32(content[prefixesOffset+prefixSize*(slot*ringCount+ringIndex):]); prefix != 0 {
				entries = append(entries, ringEntry{prefix, uint32(slot)})
			}
		}
		sortByPoint(entries, scratch[:len(entries)], suffixes)
		binary.LittleEndian.PutUint32(content[sizesOffset+wordSize*ringIndex:], uint32(len(entries)))
		for _, entry := range entries {
			content = binary.LittleEndian.AppendUint32(content, entry.slot)
		}
	}
	return content
}

// appendPrefixes appends prefixes, or zeros if they are for another ring count than ringCount, which is above 1.
func appendPrefixes(content []byte, prefixes RingPrefixes, ringCount int) []byte {
	if len(prefixes) != prefixSize*ringCount {
		return append(content, make([]byte, prefixSize*ringCount)...)
	}
	return append(content, prefixes...)
}

// sortByPoint overwrites scratch, which is as long as entries. suffixes is by slot.
func sortByPoint(entries, scratch []ringEntry, suffixes []uint256) {
	const minRadixSortCount = 512
	if len(entries) >= minRadixSortCount {
		sortByPrefix(entries, scratch) // The comparison sort then takes linear time.
	}
	slices.SortFunc(entries, func(a, b ringEntry) int {
		if a.prefix < b.prefix || a.prefix == b.prefix && suffixes[a.slot].isLess(suffixes[b.slot]) {
			return -1
		}
		return 1
	})
}

// OpenFlatIndex returns the index at the start of content, and the remaining bytes. content must stay unchanged while owner is reachable.
// It checks what keeps every later read within content, and leaves the detection of other damage to the caller.
func OpenFlatIndex(content []byte, owner any) (_ *FlatIndex, remainder []byte, _ error) {
	isTruncated := false
	takeBytes := func(size int) (taken []byte) {
		if isTruncated = isTruncated || size > len(content); isTruncated {
			return nil
		}
		taken, content = content[:size:size], content[size:]
		return taken
	}
	takeWord := func() int {
		if word := takeBytes(wordSize); word != nil {
			return int(binary.LittleEndian.Uint32(word))
		}
		return 0
	}
	x := &FlatIndex{ringCount: takeWord(), memberCount: takeWord(), orderStarts: []int{0}, owner: owner}
	if err := CheckRingCount(x.ringCount); err != nil {
		return nil, nil, fmt.Errorf("ring index: %w", err)
	}
	x.positions = takeBytes(positionSize * x.memberCount)
	if x.ringCount > 1 {
		for ringIndex := range x.ringCount {
			x.orderStarts = append(x.orderStarts, x.orderStarts[ringIndex]+takeWord())
		}
		x.suffixes, x.prefixes = takeBytes(positionSize*x.memberCount), takeBytes(prefixSize*x.ringCount*x.memberCount)
		x.orders = takeBytes(wordSize * x.orderStarts[x.ringCount])
	}
	if isTruncated {
		return nil, nil, fmt.Errorf("ring index of %d members on %d rings is truncated", x.memberCount, x.ringCount)
	}
	for index := range len(x.orders) / wordSize {
		if slot := x.getOrderedSlot(index); int(slot) >= x.memberCount {
			return nil, nil, fmt.Errorf("ring index has slot %d, expected one below %d", slot, x.memberCount)
		}
	}
	return x, content, nil
}

func buildFlatIndex(ringCount int, holders []Holder) *FlatIndex {
	x, _, err := OpenFlatIndex(AppendFlatIndex(nil, ringCount, holders), nil)
	if err != nil {
		panic(err) // Only a ringCount that fails CheckRingCount causes this.
	}
	return x
}

// GetRingCount returns the number of rings.
func (x *FlatIndex) GetRingCount() int { return x.ringCount }

// Len returns the number of members.
func (x *FlatIndex) Len() int { return x.memberCount }

// GetPosition returns the position of the member at slot.
func (x *FlatIndex) GetPosition(slot int) Position {
	position := Position(x.positions[positionSize*slot:])
	runtime.KeepAlive(x)
	return position
}

// FindSlot is slices.BinarySearch for position.
func (x *FlatIndex) FindSlot(position Position) (slot int, found bool) {
	leading := binary.BigEndian.Uint64(position[:])
	slot = uniformsearch.FindFirst(x.memberCount, leading, func(slot int) bool {
		other := x.positions[positionSize*slot:][:positionSize]
		otherLeading := binary.BigEndian.Uint64(other)
		return otherLeading > leading || otherLeading == leading && bytes.Compare(other, position[:]) >= 0
	})
	found = slot < x.memberCount && x.GetPosition(slot) == position
	runtime.KeepAlive(x)
	return slot, found
}

// GetPrefixes returns a copy of the prefixes that the index has for the member at slot.
func (x *FlatIndex) GetPrefixes(slot int) RingPrefixes {
	if x.ringCount == 1 {
		return ""
	}
	prefixes := RingPrefixes(x.prefixes[prefixSize*x.ringCount*slot:][:prefixSize*x.ringCount])
	runtime.KeepAlive(x)
	return prefixes
}

// getPrefix requires several rings, like getSuffix and getOrderedSlot.
func (x *FlatIndex) getPrefix(slot, ringIndex int) uint32 {
	prefix := binary.BigEndian.Uint32(x.prefixes[prefixSize*(x.ringCount*slot+ringIndex):])
	runtime.KeepAlive(x)
	return prefix
}

func (x *FlatIndex) getSuffix(slot int) uint256 {
	suffix := toUint256(Position(x.suffixes[positionSize*slot:]))
	runtime.KeepAlive(x)
	return suffix
}

func (x *FlatIndex) getOrderedSlot(index int) uint32 {
	slot := binary.LittleEndian.Uint32(x.orders[wordSize*index:])
	runtime.KeepAlive(x)
	return slot
}

func (x *FlatIndex) getIdentityPrefix(slot int) uint32 {
	prefix := binary.BigEndian.Uint32(x.positions[positionSize*slot:])
	runtime.KeepAlive(x)
	return prefix
}

// NewRing returns a ring that shares x. getRole returns the role of the member at a slot, and its reach if that is RoleLimited.
func (x *FlatIndex) NewRing(getRole func(slot int) (Role, record.RangeSet)) *Ring {
	editor := newEmptyRing(newPositionIndex(x)).edit()
	for slot := range x.memberCount {
		role, reach := getRole(slot)
		editor.setRole(uint32(slot), role, reach)
	}
	return editor.finish()
}
