package proof

import "math/bits"

// Bitmap has one bit per key of a batch. Bit i is the bit of value 1<<(i%8) in byte i/8.
type Bitmap []byte

// ComputeBitmapSize returns the size in bytes of a bitmap of length bits.
func ComputeBitmapSize(length int) int { return (length + 7) / 8 }

// NewBitmap returns a bitmap of length zero bits.
func NewBitmap(length int) Bitmap { return make(Bitmap, ComputeBitmapSize(length)) }

// Set sets the bit at index.
func (b Bitmap) Set(index int) { b[index/8] |= 1 << (index % 8) }

// Get reports whether the bit at index is set. Bits past the end of b are not set.
func (b Bitmap) Get(index int) bool { return index/8 < len(b) && b[index/8]>>(index%8)&1 != 0 }

// Count returns the number of set bits.
func (b Bitmap) Count() int {
	count := 0
	for _, value := range b {
		count += bits.OnesCount8(value)
	}
	return count
}

// IsValidFor reports whether b has the size of a bitmap of length bits, and no set bit at or past length.
func (b Bitmap) IsValidFor(length int) bool {
	return len(b) == ComputeBitmapSize(length) && (length%8 == 0 || b[len(b)-1]>>(length%8) == 0)
}
