package vfs

import (
	"cmp"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const accessTimeFlag = unix.O_NOATIME

const (
	typeFUSE    = "fuse"
	typeOverlay = "overlay"

	zfsMagic = 0x2fc12fc1
	// btrfsExtentBytes bounds a preallocated extent on btrfs, where a truncation returns only whole extents.
	btrfsExtentBytes = 1 << 20
	// attributeBytes is the size of an extended attribute that fits the smallest tree node of btrfs.
	attributeBytes = 3500
)

var typeNames = map[uint32]string{
	unix.EXT4_SUPER_MAGIC: typeExt4, unix.XFS_SUPER_MAGIC: typeXFS, unix.BTRFS_SUPER_MAGIC: typeBtrfs, zfsMagic: typeZFS,
	unix.TMPFS_MAGIC: typeTmpfs, unix.RAMFS_MAGIC: "ramfs", unix.MSDOS_SUPER_MAGIC: "vfat", unix.EXFAT_SUPER_MAGIC: "exfat",
	unix.NFS_SUPER_MAGIC: "nfs", unix.CIFS_SUPER_MAGIC: "cifs", unix.SMB2_SUPER_MAGIC: "smb", unix.V9FS_MAGIC: "9p",
	unix.FUSE_SUPER_MAGIC: typeFUSE, unix.OVERLAYFS_SUPER_MAGIC: typeOverlay, unix.ECRYPTFS_SUPER_MAGIC: "ecryptfs",
}

func getChangeTime(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }

func readTypeName(directory string) (string, error) {
	var status unix.Statfs_t
	err := unix.Statfs(directory, &status)
	return cmp.Or(typeNames[uint32(status.Type)], fmt.Sprintf("type %#x", status.Type)), err
}

// SyncFreedSpace implements FS. Btrfs frees blocks when it commits a transaction, by default every 30 s.
// It may be the upper layer of an overlay.
func (o *OS) SyncFreedSpace() error {
	if o.typeName != typeBtrfs && (o.typeName != typeOverlay || o.hasInodeLimit()) {
		return nil
	}
	root, err := o.openEntry(".", unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer root.Close()
	return root.runSystemCall("syncfs", unix.Syncfs)
}

// hasInodeLimit returns false for btrfs, also below an overlay, which reports the counts of its upper layer.
func (o *OS) hasInodeLimit() bool {
	var status unix.Statfs_t
	return unix.Statfs(o.root.Name(), &status) == nil && status.Files > 0
}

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

// WriteAt first allocates the blocks of a write that extends a file on XFS. XFS would otherwise allocate
// up to the file's size again beyond its end, outside the quota, and keep that while the file is open.
func (f osFile) WriteAt(content []byte, offset int64) (int, error) {
	if f.fs.typeName == typeXFS {
		if info, err := f.Stat(); err == nil && offset+int64(len(content)) > RoundUp(info.Size) {
			_ = f.runSystemCall("allocate", func(descriptor int) error { // The write reports a lack of space.
				return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, int64(len(content)))
			})
		}
	}
	return f.File.WriteAt(content, offset)
}

func (f osFile) DisableReadahead() { f.giveAdvice(0, 0, unix.FADV_RANDOM) }

func (f osFile) Prefetch(offset, length int64) { f.giveAdvice(offset, length, unix.FADV_WILLNEED) }

func (f osFile) giveAdvice(offset, length int64, advice int) {
	_ = f.runSystemCall("fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, length, advice) }) // A failure only costs speed.
}

func (f osFile) punchHole(offset, length int64) error {
	return f.runSystemCall("punch hole", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f osFile) allocateSpace(size int64) error {
	stepBytes := size
	if f.fs.typeName == typeBtrfs {
		stepBytes = btrfsExtentBytes
	}
	return f.runSystemCall("allocate", func(descriptor int) (err error) {
		for offset := int64(0); offset < size && err == nil; offset += stepBytes {
			err = unix.Fallocate(descriptor, 0, offset, min(stepBytes, size-offset))
		}
		return err
	})
}

// ReserveMetadata writes extended attributes, which btrfs keeps in its metadata block groups.
func (f osFile) ReserveMetadata(size int64) error {
	if f.fs.typeName != typeBtrfs {
		return nil
	}
	value := make([]byte, attributeBytes)
	return f.runSystemCall("reserve metadata", func(descriptor int) (err error) {
		for index := int64(0); index*attributeBytes < size && err == nil; index++ {
			err = unix.Fsetxattr(descriptor, fmt.Sprint("user.reserve.", index), value, 0)
		}
		return err
	})
}

// SyncFilesystem writes all modified data of the filesystem that has path. Unlike sync(2), it waits for no other filesystem.
func SyncFilesystem(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd())))
}
