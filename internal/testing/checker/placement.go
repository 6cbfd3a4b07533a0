package checker

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
)

// The quorums that the promises state.
const (
	groupSize    = 7
	writeQuorum  = 5
	proofQuorum  = 6
	maxDownCount = 2
)

// Hash is a 256-bit value: a record key, a node position, a nonce, a digest or a public key.
type Hash [32]byte

// String returns the first 12 hex digits, which identify the value in a report.
func (h Hash) String() string { return hex.EncodeToString(h[:6]) }

// Hex returns all 64 hex digits.
func (h Hash) Hex() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("parse %.80q: %d characters, expected 64 hex digits", text, len(text))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// parseKeyList parses whitespace-separated keys, ignoring a byte order mark.
func parseKeyList(text []byte) ([]Hash, error) {
	fields := bytes.Fields(bytes.TrimPrefix(text, []byte("\uFEFF")))
	keys := make([]Hash, len(fields))
	for index, field := range fields {
		if err := keys[index].UnmarshalText(field); err != nil {
			return nil, fmt.Errorf("key %d: %w", index+1, err)
		}
	}
	return keys, nil
}

func makeSet(values []Hash) map[Hash]bool {
	set := make(map[Hash]bool, len(values))
	for _, value := range values {
		set[value] = true
	}
	return set
}

// subtractHashes returns a - b modulo 2^256.
func subtractHashes(a, b Hash) (difference Hash) {
	var word, borrow uint64
	for offset := 24; offset >= 0; offset -= 8 {
		word, borrow = bits.Sub64(binary.BigEndian.Uint64(a[offset:]), binary.BigEndian.Uint64(b[offset:]), borrow)
		binary.BigEndian.PutUint64(difference[offset:], word)
	}
	return difference
}

// measureDistance returns the shorter way around the ring between a and b.
func measureDistance(a, b Hash) Hash {
	forward, backward := subtractHashes(a, b), subtractHashes(b, a)
	if compareHashes(forward, backward) < 0 {
		return forward
	}
	return backward
}

// isNearer reports whether position a ranks before position b for key. Ties go to the lower position.
func isNearer(key, a, b Hash) bool {
	if order := compareHashes(measureDistance(key, a), measureDistance(key, b)); order != 0 {
		return order < 0
	}
	return compareHashes(a, b) < 0
}

// locateKey returns the ring of key among ringCount, and its point there: the quotient and the remainder of key × ringCount by 2^256.
func locateKey(key Hash, ringCount int) (ringIndex int, point Hash) {
	carry := 0
	for index := len(key) - 1; index >= 0; index-- {
		product := int(key[index])*ringCount + carry
		point[index], carry = byte(product), product>>8
	}
	return carry, point
}

// ringMember is a node and its position on one ring.
type ringMember struct{ node, position Hash }

// layout has the members of each ring, in ascending order of their positions there.
type layout [][]ringMember

func newLayout(nodes []Node) layout {
	rings := layout{nil}
	for _, node := range nodes {
		positions := node.RingPositions
		if len(positions) == 0 {
			positions = []*Hash{&node.Position}
		}
		rings = append(rings, make(layout, max(len(positions)-len(rings), 0))...)
		for ringIndex, position := range positions {
			if position != nil {
				rings[ringIndex] = append(rings[ringIndex], ringMember{node.Position, *position})
			}
		}
	}
	for _, ring := range rings {
		slices.SortFunc(ring, func(a, b ringMember) int { return compareHashes(a.position, b.position) })
	}
	return rings
}

// selectNodes returns the layout of the nodes for which isSelected returns true.
func (l layout) selectNodes(isSelected func(node Hash) bool) layout {
	selected := make(layout, len(l))
	for ringIndex, ring := range l {
		selected[ringIndex] = slices.DeleteFunc(slices.Clone(ring), func(member ringMember) bool { return !isSelected(member.node) })
	}
	return selected
}

// findNearest returns the count nodes nearest to key on its ring that accept returns true for, nearest first.
// It calls accept in order of distance and no more often than needed. A nil accept takes every node.
func (l layout) findNearest(key Hash, count int, accept func(node Hash) bool) []Hash {
	var nearest []Hash
	ringIndex, point := locateKey(key, len(l))
	ring := l[ringIndex]
	above, _ := slices.BinarySearchFunc(ring, point, func(member ringMember, point Hash) int { return compareHashes(member.position, point) })
	below := above - 1 + len(ring)
	for visited := 0; visited < len(ring) && len(nearest) < count; visited++ {
		member := ring[above%len(ring)]
		if lower := ring[below%len(ring)]; isNearer(point, lower.position, member.position) {
			member = lower
			below--
		} else {
			above++
		}
		if accept == nil || accept(member.node) {
			nearest = append(nearest, member.node)
		}
	}
	return nearest
}

// isInGroup reports whether node is one of the 7 nodes nearest to key.
func (l layout) isInGroup(node, key Hash) bool {
	return slices.Contains(l.findNearest(key, groupSize, nil), node)
}

// sortDistinct returns the distinct values in ascending order.
func sortDistinct(values []Hash) []Hash {
	return slices.Compact(slices.SortedFunc(slices.Values(values), compareHashes))
}
