package vfs

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// isReadSubmitted caches the first block of f, and reports whether a direct read of it makes this thread submit a block request.
// It returns false on a kernel without I/O accounting.
func (f osFile) isReadSubmitted(shouldEvict bool) bool {
	// Network filesystems and ZFS also count reads that a cache serves. They have no device number, and neither has overlayfs.
	info, err := f.Stat()
	if err != nil || f.fs.typeName == typeFUSE || unix.Major(info.ID.Device) == 0 && f.fs.typeName != typeOverlay {
		return false
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	block := make([]byte, BlockSize)
	for range 2 { // The first pass can also count page faults of the executable.
		var before, after unix.Rusage
		if _, err := f.ReadAt(block, 0); err != nil || unix.Getrusage(unix.RUSAGE_THREAD, &before) != nil {
			return false
		}
		if _, err := f.readDirect(block, 0, shouldEvict); err != nil || unix.Getrusage(unix.RUSAGE_THREAD, &after) != nil {
			return false
		}
		if after.Inblock-before.Inblock < BlockSize/statBlockSize {
			return false
		}
	}
	return true
}

// GetFreeBytes implements FS. The block counts are in units of f_frsize. f_bsize is only the preferred size of a transfer.
func (o *OS) GetFreeBytes() (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(o.root.Name(), &status)
	return int64(status.Bavail * uint64(status.Frsize)), err
}
