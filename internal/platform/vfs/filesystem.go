package vfs

import (
	"errors"
	"fmt"
)

// Names of the filesystems that need their own treatment.
const (
	typeBtrfs = "btrfs"
	typeZFS   = "zfs"
	typeExt4  = "ext2/ext3/ext4"
	typeXFS   = "xfs"
	typeAPFS  = "apfs"
	typeTmpfs = "tmpfs"
)

const (
	// CheckFileName exists only while CheckFilesystem runs.
	CheckFileName  = "filesystem-check"
	checkFileBytes = 16 * BlockSize
)

// ErrUnsuitable is wrapped by the refusal of a filesystem.
var ErrUnsuitable = errors.New("a node cannot keep its promises on this filesystem")

// findKnownDefect returns the reason, which no system call reveals, for which a filesystem of typeName is unsuitable, or nil.
func findKnownDefect(typeName string) error {
	switch typeName {
	case typeTmpfs, "ramfs":
		return errors.New("its files do not survive a restart of the machine")
	case "vfat", "msdos", "exfat":
		return errors.New("it has no journal, so a power loss can destroy synced files")
	case typeZFS:
		return errors.New("it reserves no space for a preallocated file, so a full node could not prune")
	}
	return nil
}

// CheckFilesystem returns an error that wraps ErrUnsuitable and names typeName, the type of filesystem,
// unless that keeps synced files, reserves preallocated space and reads its device. It creates and removes one file in the root.
func CheckFilesystem(filesystem FS, typeName string) error {
	defect := findKnownDefect(typeName)
	if defect == nil {
		file, err := filesystem.Create(CheckFileName)
		if err != nil {
			return err
		}
		defect = findDefect(filesystem, file)
		if err := errors.Join(file.Close(), filesystem.Remove(CheckFileName)); err != nil {
			return err
		}
	}
	if defect == nil {
		return filesystem.CheckDeviceReads()
	}
	if IsNoSpace(defect) {
		return defect
	}
	return newUnsuitableError(typeName, defect)
}

func findDefect(filesystem FS, file File) error {
	if err := file.Allocate(checkFileBytes); err != nil {
		return fmt.Errorf("it cannot preallocate %d bytes: %w", checkFileBytes, err)
	}
	if err := errors.Join(file.Sync(), filesystem.SyncDirectory(".")); err != nil {
		return fmt.Errorf("fsync fails: %w", err)
	}
	info, err := file.Stat()
	if err == nil && info.AllocatedBytes < checkFileBytes {
		return fmt.Errorf("it reserves %d of %d preallocated bytes, so a full node could not prune", info.AllocatedBytes, checkFileBytes)
	}
	return err
}
