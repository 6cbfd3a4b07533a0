// Package placement maps keys to close groups on one or more rings of 2^256 points. It performs no I/O.
//
// The top bits of a key select its ring, so each ring is one contiguous key range, and a member has at most one position on each.
package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Position is a point on a ring, as a big-endian integer. A member's position is its identity; see RingPositions for its points.
type Position [record.KeySize]byte

// ParsePosition parses 64 hexadecimal digits in either case.
func ParsePosition(text string) (Position, error) {
	var position Position
	err := position.UnmarshalText([]byte(text))
	return position, err
}

// String returns the position in lower-case hexadecimal.
func (p Position) String() string { return hex.EncodeToString(p[:]) }

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, p[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) error { return record.DecodeHex("position", p[:], text) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (p Position) MarshalBinary() ([]byte, error) { return p[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *Position) UnmarshalBinary(data []byte) error {
	return record.DecodeBinary("position", p[:], data)
}

// Compare returns -1, 0 or 1 as p is less than, equal to or greater than other.
func (p Position) Compare(other Position) int { return record.Key(p).Compare(record.Key(other)) }

// IsNearer reports whether a ranks before b for key on a single ring: by the shorter way around the ring, then by the lower position.
func IsNearer(key record.Key, a, b Position) bool {
	point := toUint256(key)
	return isNearer(point, toUint256(a), toUint256(b))
}

// Group is a close group in ascending order of position. It is shorter than quorum.GroupSize only in a network that is too small.
type Group []Position

// GroupID identifies a group in requests.
type GroupID [16]byte

// ComputeID returns the truncated SHA-256 of the group's positions.
func (g Group) ComputeID() GroupID {
	buffer := make([]byte, 0, quorum.GroupSize*record.KeySize)
	for index := range g {
		buffer = append(buffer, g[index][:]...)
	}
	digest := sha256.Sum256(buffer)
	return GroupID(digest[:len(GroupID{})])
}

// Contains reports whether position is in g.
func (g Group) Contains(position Position) bool { return slices.Contains(g, position) }

// uint256 is an integer modulo 2^256.
type uint256 struct{ w3, w2, w1, w0 uint64 }

func toUint256(value [record.KeySize]byte) uint256 {
	order := binary.BigEndian
	return uint256{order.Uint64(value[0:]), order.Uint64(value[8:]), order.Uint64(value[16:]), order.Uint64(value[24:])}
}

func (a uint256) toBytes() (value [record.KeySize]byte) {
	for index, word := range [...]uint64{a.w3, a.w2, a.w1, a.w0} {
		binary.BigEndian.PutUint64(value[8*index:], word)
	}
	return value
}

// getPrefix returns the top 32 bits of a.
func (a uint256) getPrefix() uint32 { return uint32(a.w3 >> 32) }

func (a uint256) withPrefix(prefix uint32) uint256 {
	a.w3 = uint64(prefix)<<32 | uint64(uint32(a.w3))
	return a
}

func (a uint256) subtractWithBorrow(b uint256) (difference uint256, borrow uint64) {
	difference.w0, borrow = bits.Sub64(a.w0, b.w0, 0)
	difference.w1, borrow = bits.Sub64(a.w1, b.w1, borrow)
	difference.w2, borrow = bits.Sub64(a.w2, b.w2, borrow)
	difference.w3, borrow = bits.Sub64(a.w3, b.w3, borrow)
	return difference, borrow
}

func (a uint256) subtract(b uint256) uint256 {
	difference, _ := a.subtractWithBorrow(b)
	return difference
}

func (a uint256) isLess(b uint256) bool {
	_, borrow := a.subtractWithBorrow(b)
	return borrow != 0
}

// computeMidpoint returns the point halfway along the ascending arc from a to b, rounded towards a.
func computeMidpoint(a, b uint256) uint256 {
	arc := b.subtract(a)
	half := uint256{arc.w3 >> 1, arc.w2>>1 | arc.w3<<63, arc.w1>>1 | arc.w2<<63, arc.w0>>1 | arc.w1<<63}
	return a.subtract(uint256{}.subtract(half))
}

func computeDistance(a, b uint256) uint256 {
	if arc := a.subtract(b); arc.w3>>63 == 0 {
		return arc
	}
	return b.subtract(a)
}

func isNearer(point, a, b uint256) bool {
	distanceA, distanceB := computeDistance(point, a), computeDistance(point, b)
	if distanceA == distanceB {
		return a.isLess(b)
	}
	return distanceA.isLess(distanceB)
}

// compareByPrefix is negative if every point with prefix a is nearer to point than those with prefix b, and positive in the opposite case.
// The distance between two prefixes differs from the exact one by less than 1.
func compareByPrefix(point uint256, a, b uint32) int64 {
	offsetA, offsetB := int64(int32(a-point.getPrefix())), int64(int32(b-point.getPrefix()))
	return (max(offsetA, -offsetA) - max(offsetB, -offsetB)) / 2
}
