// Package batchhash computes the SHA-256 or HMAC-SHA256 of many messages at once. With AVX-512 it hashes 16 of them in parallel,
// which is about three times as fast as the processor's SHA instructions. See journal/batch-hashing.md.
package batchhash

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"math/bits"
	"slices"
)

const (
	// minBusyLaneCount is the mean number of lanes in use below which crypto/sha256 is about as fast.
	minBusyLaneCount = 6
)

// Sum is a SHA-256 or an HMAC-SHA256.
type Sum = [sha256.Size]byte

// Hasher computes one function of messages. It is not safe for concurrent use.
type Hasher struct {
	serial hash.Hash
	// outer is nil for plain SHA-256.
	inner, outer *prefix

	lanes lanes
	order []int
	sums  []Sum
}

// NewSHA256 returns a Hasher for SHA-256.
func NewSHA256() *Hasher {
	return &Hasher{serial: sha256.New(), inner: &emptyPrefix}
}

// NewHMAC is NewSHA256 for the HMAC with key.
func NewHMAC(key [32]byte) *Hasher {
	hasher := &Hasher{serial: hmac.New(sha256.New, key[:])}
	if hasLanes {
		hasher.inner, hasher.outer = hasher.newKeyPrefix(key, 0x36), hasher.newKeyPrefix(key, 0x5c)
	}
	return hasher
}

// newKeyPrefix returns the padded key of RFC 2104.
func (h *Hasher) newKeyPrefix(key [32]byte, pad byte) *prefix {
	var block [blockSize]byte
	copy(block[:], key[:])
	for index := range block {
		block[index] ^= pad
	}
	return new(h.lanes.computePrefix(&block))
}

// ComputeSums returns the sum of each of messages. The result is valid until the next call.
func (h *Hasher) ComputeSums(messages [][]byte) []Sum {
	h.sums = slices.Grow(h.sums[:0], len(messages))[:len(messages)]
	order, remainingBytes := h.sortBySize(messages)
	// Lanes finish together if they start with the longest messages, and if none of those is much more than its share.
	for ; len(order) > 0 && (!hasLanes || minBusyLaneCount*getPaddedSize(messages[order[0]]) > remainingBytes); order = order[1:] {
		h.hashSerially(messages[order[0]], &h.sums[order[0]])
		remainingBytes -= getPaddedSize(messages[order[0]])
	}
	if len(order) == 0 {
		return h.sums
	}
	h.lanes.hashMessages(h.inner, order, func(index int) []byte { return messages[index] }, h.sums)
	if h.outer != nil {
		h.lanes.hashMessages(h.outer, order, func(index int) []byte { return h.sums[index][:] }, h.sums)
	}
	return h.sums
}

func getPaddedSize(message []byte) int { return len(message) + blockSize }

// sortBySize returns the indexes of messages by descending size class, and the sum of their padded sizes.
// A class is a power of two, so that a counting sort suffices.
func (h *Hasher) sortBySize(messages [][]byte) (order []int, byteCount int) {
	var starts [bits.UintSize + 2]int
	for _, message := range messages {
		starts[bits.LeadingZeros(uint(len(message)))+1]++
		byteCount += getPaddedSize(message)
	}
	for class := range len(starts) - 1 {
		starts[class+1] += starts[class]
	}
	h.order = slices.Grow(h.order[:0], len(messages))[:len(messages)]
	for index, message := range messages {
		start := &starts[bits.LeadingZeros(uint(len(message)))]
		h.order[*start] = index
		*start++
	}
	return h.order, byteCount
}

func (h *Hasher) hashSerially(message []byte, sum *Sum) {
	h.serial.Reset()
	h.serial.Write(message)
	h.serial.Sum(sum[:0])
}
