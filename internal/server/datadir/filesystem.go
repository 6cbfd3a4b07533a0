package datadir

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// CheckFilesystem creates the empty directory at path, and returns an error that names its filesystem if a node must not use it.
func CheckFilesystem(path string) error {
	if err := CreateEmpty(path); err != nil {
		return err
	}
	filesystem, err := vfs.NewOS(path)
	if err != nil {
		return err
	}
	defer filesystem.Close()
	if err := vfs.CheckFilesystem(filesystem, filesystem.GetTypeName()); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
