package record

import (
	"fmt"
	"math/big"
	"slices"
)

// minPackedKeySize bounds the memory that a RangeSet takes to 6.4 times its encoded size.
const minPackedKeySize = 4

// MarshalBinary implements encoding.BinaryMarshaler. Each bound is a length byte and that many of its leading bytes.
// The omitted bytes are 0x00 in First and 0xff in Last.
func (s RangeSet) MarshalBinary() (packed []byte, _ error) {
	packed = slices.Grow(packed, len(s)*(2+KeySize))
	for _, current := range s {
		packed = appendPackedKey(appendPackedKey(packed, current.First, 0x00), current.Last, 0xff)
	}
	return packed, nil
}

func appendPackedKey(packed []byte, key Key, padding byte) []byte {
	size := KeySize
	for size > minPackedKeySize && key[size-1] == padding {
		size--
	}
	return append(append(packed, byte(size)), key[:size]...)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. It does not check IsValid.
func (s *RangeSet) UnmarshalBinary(packed []byte) error {
	keyCount := 0
	for offset := 0; offset < len(packed); keyCount++ {
		size := int(packed[offset])
		if offset += 1 + size; size < minPackedKeySize || size > KeySize || offset > len(packed) {
			return fmt.Errorf("bound %d of a range set of %d bytes has %d bytes, expected %d to %d within the input", keyCount, len(packed), size, minPackedKeySize, KeySize)
		}
	}
	if keyCount%2 != 0 {
		return fmt.Errorf("range set has %d bounds, expected an even count", keyCount)
	}
	*s = slices.Grow(RangeSet(nil), keyCount/2)
	for len(packed) > 0 {
		next := FullRange
		for _, key := range [...]*Key{&next.First, &next.Last} {
			packed = packed[1+copy(key[:packed[0]], packed[1:]):]
		}
		*s = append(*s, next)
	}
	return nil
}

// RoundInward returns all but at most 2/65,536 of r, with bounds that RangeSet.MarshalBinary encodes in few bytes.
func (r Range) RoundInward() Range {
	const precisionBits = 16
	first, end := new(big.Int).SetBytes(r.First[:]), new(big.Int).SetBytes(r.Last[:])
	shift := uint(max(new(big.Int).Sub(end, first).BitLen()-1-precisionBits, 0) / 8 * 8)
	one := big.NewInt(1)
	first.Sub(first, one).Rsh(first, shift).Add(first, one).Lsh(first, shift).FillBytes(r.First[:])
	end.Add(end, one).Rsh(end, shift).Lsh(end, shift).Sub(end, one).FillBytes(r.Last[:])
	return r
}
