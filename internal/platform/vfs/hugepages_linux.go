package vfs

import "golang.org/x/sys/unix"

// mapHugePages returns nil if it fails. Only the pages that are used take memory.
func mapHugePages(sizeBytes int) []byte {
	mapping, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Ordinary pages work too.
	return mapping
}

func unmapPages(mapping []byte) { _ = unix.Munmap(mapping) } // It fails only for an invalid range.
