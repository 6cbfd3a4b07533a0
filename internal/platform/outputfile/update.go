package outputfile

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// ReplaceResumable is CreateResumable for the existing file name, whose permissions it keeps. The old content stays until the new one is complete.
// It fails with ErrOtherContent if the file has changed since it had the state expected.
func (d *Directory) ReplaceResumable(name string, expected fs.FileInfo, write func(*os.File) error, isTemporary func(error) bool) error {
	return d.writeResumable(name, func(file *os.File) error {
		err := write(file)
		if err == nil {
			_ = file.Chmod(expected.Mode().Perm()) // Some filesystems have no permissions.
		}
		return err
	}, isTemporary, func(temporaryName string, writeErr error) error {
		return commitRename(d.Root, temporaryName, name, cmp.Or(writeErr, d.checkUnchanged(name, expected)))
	})
}

func (d *Directory) checkUnchanged(name string, expected fs.FileInfo) error {
	actual, err := d.Root.Lstat(name)
	if err == nil && (!os.SameFile(actual, expected) || actual.Size() != expected.Size() || !actual.ModTime().Equal(expected.ModTime())) {
		return ErrOtherContent
	}
	return err
}

// Remove is that of Root, within the limit of file descriptors.
func (d *Directory) Remove(name string) error {
	defer d.takeSlot()()
	d.markUnsynced(name)
	return d.Root.Remove(name)
}

// RemoveAll is that of Root.
func (d *Directory) RemoveAll(name string) error {
	d.markUnsynced(name)
	return d.Root.RemoveAll(name)
}

// IgnoresCase reports whether name also exists in upper and in lower case, as each does on a filesystem that ignores case.
func (d *Directory) IgnoresCase(name string) bool {
	directory, base := filepath.Split(name)
	_, upperErr := d.Lstat(directory + strings.ToUpper(base))
	_, lowerErr := d.Lstat(directory + strings.ToLower(base))
	return upperErr == nil && lowerErr == nil && strings.ToUpper(base) != strings.ToLower(base)
}
