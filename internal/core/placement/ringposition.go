package placement

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/bits"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// DefaultRingCount is the ring count of a new network. See journal/decisions/rings.md.
	DefaultRingCount = 32
	// MaxRingCount bounds the size of a certificate and the number of a node's neighbors.
	MaxRingCount = 64

	prefixSize = 4
)

// CheckRingCount returns an error unless ringCount is a power of two from 1 to MaxRingCount.
func CheckRingCount(ringCount int) error {
	if ringCount < 1 || ringCount > MaxRingCount || ringCount&(ringCount-1) != 0 {
		return fmt.Errorf("ring count is %d, expected a power of two from 1 to %d", ringCount, MaxRingCount)
	}
	return nil
}

// FindRingIndex returns the ring of key, which its top log2(ringCount) bits select.
func FindRingIndex(key record.Key, ringCount int) int { return int(key[0]) * ringCount >> 8 }

// GetRingRange returns the keys of ring ringIndex.
func GetRingRange(ringIndex, ringCount int) record.Range {
	return record.Range{First: toKey(uint256{}, ringIndex, ringCount), Last: toKey(toUint256(record.FullRange.Last), ringIndex, ringCount)}
}

// toPoint returns the point of key on its ring: the bits that do not select the ring, shifted to the top.
func toPoint(key record.Key, ringCount int) uint256 {
	a, shift := toUint256(key), uint(bits.TrailingZeros(uint(ringCount)))
	return uint256{a.w3<<shift | a.w2>>(64-shift), a.w2<<shift | a.w1>>(64-shift), a.w1<<shift | a.w0>>(64-shift), a.w0 << shift}
}

// toKey returns the last key of ring ringIndex whose point is at most a.
func toKey(a uint256, ringIndex, ringCount int) record.Key {
	shift := uint(bits.TrailingZeros(uint(ringCount)))
	return uint256{a.w3>>shift | uint64(ringIndex)<<(64-shift), a.w2>>shift | a.w3<<(64-shift), a.w1>>shift | a.w2<<(64-shift), a.w0>>shift | a.w1<<(64-shift)}.toBytes()
}

// RingPrefixes has, for each ring of a network with several, the top 32 bits of a member's position on that ring, in
// big-endian order. Zero means that the member is not on the ring. In a network with one ring it is empty.
// It is a string so that certificates are immutable and comparable.
type RingPrefixes string

// NewRingPrefixes encodes one prefix for each of at least two rings.
func NewRingPrefixes(prefixes []uint32) RingPrefixes {
	encoded := make([]byte, 0, prefixSize*len(prefixes))
	for _, prefix := range prefixes {
		encoded = binary.BigEndian.AppendUint32(encoded, prefix)
	}
	return RingPrefixes(encoded)
}

// GetRingCount returns the ring count of the member's network.
func (p RingPrefixes) GetRingCount() int { return max(len(p)/prefixSize, 1) }

// HasRing reports whether the member is on ring ringIndex.
func (p RingPrefixes) HasRing(ringIndex int) bool {
	return ringIndex < p.GetRingCount() && (p == "" || p.getPrefix(ringIndex) != 0)
}

// CountAssigned returns the number of rings that the member is on.
func (p RingPrefixes) CountAssigned() (count int) {
	for ringIndex := range p.GetRingCount() {
		if p.HasRing(ringIndex) {
			count++
		}
	}
	return count
}

// WithKey returns p with the member moved to the point of key on the ring of key. An empty p stays empty.
func (p RingPrefixes) WithKey(key record.Key) RingPrefixes {
	if p == "" {
		return p
	}
	encoded, ringCount := []byte(p), p.GetRingCount()
	binary.BigEndian.PutUint32(encoded[prefixSize*FindRingIndex(key, ringCount):], max(toPoint(key, ringCount).getPrefix(), 1))
	return RingPrefixes(encoded)
}

func (p RingPrefixes) getPrefix(ringIndex int) uint32 {
	return binary.BigEndian.Uint32([]byte(p[prefixSize*ringIndex:][:prefixSize]))
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (p RingPrefixes) MarshalBinary() ([]byte, error) { return []byte(p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *RingPrefixes) UnmarshalBinary(data []byte) error {
	if len(data) > 0 && (len(data)%(2*prefixSize) != 0 || CheckRingCount(len(data)/prefixSize) != nil) {
		return fmt.Errorf("ring prefixes have %d bytes, expected %d for each ring, and a power of two from 2 to %d rings", len(data), prefixSize, MaxRingCount)
	}
	*p = RingPrefixes(data)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (p RingPrefixes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, []byte(p)), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *RingPrefixes) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("ring prefixes: %w", err)
	}
	return p.UnmarshalBinary(data)
}

// RingPositions is a member's position on each ring. With one ring that is its identity. With several it is the SHA-256 of its
// identity with the ring's prefix as the top 32 bits, so that members with equal prefixes still have distinct positions.
// The JSON form has one element per ring: 64 hexadecimal digits, or null.
type RingPositions struct {
	prefixes RingPrefixes
	// suffix has a zero prefix unless prefixes is empty.
	suffix uint256
}

// NewRingPositions returns the positions of the member with identity position.
func NewRingPositions(position Position, prefixes RingPrefixes) RingPositions {
	if prefixes == "" {
		return RingPositions{suffix: toUint256(position)}
	}
	return RingPositions{prefixes: prefixes, suffix: computeSuffix(position)}
}

func computeSuffix(position Position) uint256 {
	return toUint256(sha256.Sum256(position[:])).withPrefix(0)
}

// GetPrefixes returns the prefixes from which p was built.
func (p RingPositions) GetPrefixes() RingPrefixes { return p.prefixes }

func (p RingPositions) getPoint(ringIndex int) (uint256, bool) {
	switch {
	case !p.prefixes.HasRing(ringIndex):
		return uint256{}, false
	case p.prefixes == "":
		return p.suffix, true
	}
	return p.suffix.withPrefix(p.prefixes.getPrefix(ringIndex)), true
}

// GetPosition returns the position on ring ringIndex, and false if the member is not on that ring.
func (p RingPositions) GetPosition(ringIndex int) (Position, bool) {
	point, ok := p.getPoint(ringIndex)
	return point.toBytes(), ok
}

// GetKey returns the key at the position on ring ringIndex, and false if the member is not on that ring.
func (p RingPositions) GetKey(ringIndex int) (record.Key, bool) {
	point, ok := p.getPoint(ringIndex)
	return toKey(point, ringIndex, p.prefixes.GetRingCount()), ok
}

// IsNearer reports whether p ranks before other for key. A member that is not on the ring of key ranks last.
func (p RingPositions) IsNearer(key record.Key, other RingPositions) bool {
	ringCount := p.prefixes.GetRingCount()
	point, isOnRing := p.getPoint(FindRingIndex(key, ringCount))
	otherPoint, isOtherOnRing := other.getPoint(FindRingIndex(key, ringCount))
	return isOnRing && (!isOtherOnRing || isNearer(toPoint(key, ringCount), point, otherPoint))
}

// MarshalJSON implements json.Marshaler.
func (p RingPositions) MarshalJSON() ([]byte, error) {
	positions := make([]*Position, p.prefixes.GetRingCount())
	for ringIndex := range positions {
		if position, ok := p.GetPosition(ringIndex); ok {
			positions[ringIndex] = &position
		}
	}
	return json.Marshal(positions)
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *RingPositions) UnmarshalJSON(data []byte) error {
	var positions []*Position
	if err := json.Unmarshal(data, &positions); err != nil || positions == nil {
		return err
	}
	if err := CheckRingCount(len(positions)); err != nil {
		return fmt.Errorf("ring positions: %w", err)
	}
	*p = RingPositions{}
	prefixes := make([]uint32, len(positions))
	for ringIndex, position := range positions {
		if position != nil {
			p.suffix = toUint256(*position)
			prefixes[ringIndex] = p.suffix.getPrefix()
		}
	}
	if len(positions) > 1 {
		p.prefixes, p.suffix = NewRingPrefixes(prefixes), p.suffix.withPrefix(0)
	}
	return nil
}
