// Package batchhash computes the SHA-256 or HMAC-SHA256 of many messages at once. With AVX-512 it hashes 16 of them in parallel,
// which is about three times as fast as crypto/sha256, and with the SHA instructions 2. See journal/decisions/batch-hashing.md.
package batchhash

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"math/bits"
	"slices"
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
	if len(kernels) > 0 {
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
	for _, current := range kernels {
		// Lanes finish together if they start with the longest messages, and if none of those is much more than its share.
		longCount, longBytes := 0, 0
		for ; longCount < len(order); longCount++ {
			size := getPaddedSize(messages[order[longCount]])
			if current.minBusyLaneCount*float64(size) <= float64(remainingBytes-longBytes) {
				break
			}
			longBytes += size
		}
		h.hashInLanes(current.laneCount, messages, order[longCount:])
		order, remainingBytes = order[:longCount], longBytes
	}
	for _, index := range order {
		h.hashSerially(messages[index], &h.sums[index])
	}
	return h.sums
}

func (h *Hasher) hashInLanes(laneCount int, messages [][]byte, order []int) {
	h.lanes.laneCount = laneCount
	h.lanes.hashMessages(h.inner, order, func(index int) []byte { return messages[index] }, h.sums)
	if h.outer != nil {
		h.lanes.hashMessages(h.outer, order, func(index int) []byte { return h.sums[index][:] }, h.sums)
	}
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
