package vfs

import "golang.org/x/sys/unix"

// mapHugePages returns nil if it fails. Only the pages that are used take memory.
func mapHugePages(sizeBytes int) []byte {
	mapping, err := allocatePages(sizeBytes)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Ordinary pages work too.
	return mapping
}
