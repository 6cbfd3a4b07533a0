package vfs

import "unsafe"

// NewAlignedBuffer returns size bytes at an address that is a multiple of BlockSize.
func NewAlignedBuffer(size int64) []byte {
	if buffer := make([]byte, size); getPadding(buffer, BlockSize) == 0 { // Go aligns large allocations.
		return buffer
	}
	buffer := make([]byte, size+BlockSize)
	return buffer[getPadding(buffer, BlockSize):][:size:size]
}

// getPadding returns the index of the first byte of buffer whose address is a multiple of alignment, a power of two.
func getPadding(buffer []byte, alignment uintptr) int {
	return int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % alignment)
}
