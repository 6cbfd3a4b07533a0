package datadir

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// CheckFilesystem creates the empty directory at path, and returns an error that names its filesystem if a node must not use it.
func CheckFilesystem(path string) error {
	lock, err := lockEmpty(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	return inspectFilesystem(path, func(measured *vfs.OS) error { return vfs.CheckFilesystem(measured, measured.GetTypeName()) })
}

// CheckDeviceReads returns an error that wraps vfs.ErrUnsuitable if a node below the existing directory path could give no proofs.
func CheckDeviceReads(path string) error { return inspectFilesystem(path, (*vfs.OS).CheckDeviceReads) }

// inspectFilesystem measures the filesystem of the directory path, and leaves no file there.
func inspectFilesystem(path string, check func(measured *vfs.OS) error) error {
	filesystem, err := vfs.NewOS(path)
	if err != nil {
		return err
	}
	defer filesystem.Close()
	filesystem.MeasureCapabilities()
	_ = filesystem.Remove(vfs.SampleFileName) // It is missing if the directory is not writable.
	if err := check(filesystem); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
