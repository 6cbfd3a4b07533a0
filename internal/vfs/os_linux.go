package vfs

import (
	"golang.org/x/sys/unix"
)

const accessTimeFlag = unix.O_NOATIME

func (f osFile) Sync() error {
	return f.runSystemCall("fdatasync", func(descriptor int) error {
		err := unix.Fdatasync(descriptor)
		if err != nil {
			// Linux marks the pages that it failed to write as clean. Evict them, or the next
			// process would read bytes that are not on the disk and fsync them successfully.
			_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
		}
		return err
	})
}

func (f osFile) PunchHole(offset, length int64) error {
	return f.runSystemCall("punch hole", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f osFile) Allocate(size int64) error {
	return f.runSystemCall("allocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
}
