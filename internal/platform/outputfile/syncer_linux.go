package outputfile

import (
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// On these filesystems syncfs(2) does for every file what fsync does. On others, such as FUSE, it may do nothing.
var wholeSyncTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// filesystemSyncer syncs all files of one filesystem, and reports their write errors since it was opened. A nil value covers no file.
type filesystemSyncer struct {
	directory *os.File
	device    uint64
	// failure is the first error of syncfs. The kernel reports it only once, and it may concern any file written until then.
	failure atomic.Pointer[error]
	// syncFilesystem is unix.Syncfs, except in tests.
	syncFilesystem func(descriptor int) error
}

func openFilesystemSyncer(root *os.Root) *filesystemSyncer {
	directory, err := root.Open(".")
	if err != nil {
		return nil
	}
	var filesystem unix.Statfs_t
	var status unix.Stat_t
	if descriptor := int(directory.Fd()); unix.Fstatfs(descriptor, &filesystem) != nil || unix.Fstat(descriptor, &status) != nil ||
		!slices.Contains(wholeSyncTypes, uint32(filesystem.Type)) {
		directory.Close()
		return nil
	}
	return &filesystemSyncer{directory: directory, device: status.Dev, syncFilesystem: unix.Syncfs}
}

// covers is false for a file below a mount point, and for every file after a failure.
func (s *filesystemSyncer) covers(file *os.File) bool {
	var status unix.Stat_t
	return s != nil && s.failure.Load() == nil && unix.Fstat(int(file.Fd()), &status) == nil && status.Dev == s.device
}

// syncAll returns nil only if every file that covers has accepted so far is synced.
func (s *filesystemSyncer) syncAll() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	err := os.NewSyscallError("syncfs", s.syncFilesystem(int(s.directory.Fd())))
	if err != nil {
		s.failure.Store(&err)
	}
	return err
}

func (s *filesystemSyncer) close() {
	if s != nil {
		s.directory.Close()
	}
}
