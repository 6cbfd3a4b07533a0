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

// ring is a set of positions in ascending order.
type ring []Hash

func newRing(positions []Hash) ring {
	return slices.Compact(slices.SortedFunc(slices.Values(positions), compareHashes))
}

// findNearest returns the count positions nearest to key that accept returns true for, nearest first.
// It calls accept in order of distance and no more often than needed. A nil accept takes every position.
func (r ring) findNearest(key Hash, count int, accept func(Hash) bool) []Hash {
	var nearest []Hash
	above, _ := slices.BinarySearchFunc(r, key, compareHashes)
	below := above - 1 + len(r)
	for visited := 0; visited < len(r) && len(nearest) < count; visited++ {
		position := r[above%len(r)]
		if lower := r[below%len(r)]; isNearer(key, lower, position) {
			position = lower
			below--
		} else {
			above++
		}
		if accept == nil || accept(position) {
			nearest = append(nearest, position)
		}
	}
	return nearest
}

// isInGroup reports whether node is one of the 7 positions nearest to key.
func (r ring) isInGroup(node, key Hash) bool {
	return slices.Contains(r.findNearest(key, groupSize, nil), node)
}
