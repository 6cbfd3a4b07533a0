package vfs

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

const accessTimeFlag = 0

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }

func readTypeName(directory string) (string, error) {
	var status unix.Statfs_t
	err := unix.Statfs(directory, &status)
	return unix.ByteSliceToString(status.Fstypename[:]), err
}

// GetFreeBytes implements FS. On macOS, f_bsize is the unit of the block counts.
func (o *OS) GetFreeBytes() (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(o.root.Name(), &status)
	return int64(status.Bavail * uint64(status.Bsize)), err
}

// isReadSubmitted returns false, because macOS does not count the block requests of a thread.
func (osFile) isReadSubmitted(bool) bool { return false }

// SyncFreedSpace implements FS.
func (*OS) SyncFreedSpace() error { return nil }

// ReserveMetadata does nothing, because APFS and HFS+ take metadata from the same blocks as data.
func (osFile) ReserveMetadata(int64) error { return nil }

func (f osFile) punchHole(offset, length int64) error {
	return f.runSystemCall("punch hole", func(descriptor int) error {
		// The layout of fpunchhole_t is a prefix of that of fstore_t.
		return unix.FcntlFstore(uintptr(descriptor), unix.F_PUNCHHOLE, &unix.Fstore_t{Offset: offset, Length: length})
	})
}

func (f osFile) allocateSpace(size int64) error {
	info, err := f.Stat()
	if err != nil || info.Size >= size {
		return err
	}
	err = f.runSystemCall("allocate", func(descriptor int) error {
		request := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: size - info.Size}
		return unix.FcntlFstore(uintptr(descriptor), unix.F_PREALLOCATE, &request)
	})
	if err != nil {
		return err
	}
	return f.Truncate(size)
}

// ReadUncached evicts the pages first, because F_NOCACHE still reads those that are cached.
func (f osFile) ReadUncached(buffer []byte, offset int64) (int, error) {
	start := offset &^ int64(unix.Getpagesize()-1)
	err := f.runSystemCall("evict pages", func(descriptor int) error {
		pages, err := unix.Mmap(descriptor, start, int(offset-start)+max(len(buffer), 1), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		return errors.Join(unix.Msync(pages, unix.MS_SYNC|unix.MS_INVALIDATE), unix.Munmap(pages))
	})
	if err != nil {
		return 0, err
	}
	return f.ReadAt(buffer, offset)
}

// DisableReadahead and Prefetch leave readahead to macOS, where no alternative has been measured.
func (osFile) DisableReadahead()   {}
func (osFile) Prefetch(_, _ int64) {}

// mapHugePages returns nil, because macOS has no transparent huge pages.
func mapHugePages(int) []byte { return nil }

// SyncFilesystem writes all modified data of every filesystem, because macOS cannot select one.
func SyncFilesystem(string) error { return unix.Sync() }
