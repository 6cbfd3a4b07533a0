package outputfile

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// On these filesystems syncfs(2) does for every file what fsync does. On others, such as FUSE, it may do nothing.
var wholeSyncTypes = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// filesystemSyncer syncs all files of one filesystem, and reports their write errors since it was opened. A nil value covers no file.
type filesystemSyncer struct {
	directory *os.File
	device    uint64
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
	return &filesystemSyncer{directory, status.Dev}
}

// covers is false for a file below a mount point.
func (s *filesystemSyncer) covers(file *os.File) bool {
	var status unix.Stat_t
	return s != nil && unix.Fstat(int(file.Fd()), &status) == nil && status.Dev == s.device
}

func (s *filesystemSyncer) syncAll() error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(s.directory.Fd())))
}

// renameNew renames a file within parent, and returns false if newName exists or anything else fails.
func (s *filesystemSyncer) renameNew(parent *os.File, oldName, newName string) bool {
	renameMutex.Lock()
	defer renameMutex.Unlock()
	return unix.Renameat2(int(parent.Fd()), oldName, int(parent.Fd()), newName, unix.RENAME_NOREPLACE) == nil
}

func (s *filesystemSyncer) close() {
	if s != nil {
		s.directory.Close()
	}
}
