package inputfile

import (
	"sync"

	"golang.org/x/sys/unix"
)

// The types of statfs(2) that package unix lacks.
const zfsMagic, ntfsMagic = 0x2fc12fc1, 0x7366746e

// ClassifyFilesystem returns the class of the filesystem with the file descriptor.
func ClassifyFilesystem(descriptor int) FilesystemClass {
	var filesystem unix.Statfs_t
	if unix.Fstatfs(descriptor, &filesystem) != nil {
		return FilesystemShared
	}
	return classifyType(uint32(filesystem.Type))
}

func classifyType(filesystemType uint32) FilesystemClass {
	switch filesystemType {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC,
		unix.SQUASHFS_MAGIC, unix.EROFS_SUPER_MAGIC_V1, unix.ISOFS_SUPER_MAGIC:
		return FilesystemTimestamped
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, unix.MSDOS_SUPER_MAGIC, unix.EXFAT_SUPER_MAGIC, zfsMagic, ntfsMagic:
		return FilesystemLocal
	}
	return FilesystemShared
}

// classByDevice saves a statfs for each file, which is a round trip on a shared filesystem.
var classByDevice sync.Map

// classifyDevice is ClassifyFilesystem for a file descriptor on device.
func classifyDevice(descriptor int, device uint64) FilesystemClass {
	cached, _ := classByDevice.Load(device)
	class, isCached := cached.(FilesystemClass)
	if !isCached {
		class = ClassifyFilesystem(descriptor)
		classByDevice.Store(device, class)
	}
	return class
}

// protectMappedPages makes the next write to each mapped page set the timestamps, by writing the dirty pages back. The kernel may delay that for hours.
func protectMappedPages(descriptor int) error {
	return unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

func dropCachedPages(descriptor int) error {
	return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
}
