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

// IgnoresCase reports whether the directory of name finds a file by a name in another case. It tests a temporary file,
// because FUSE caches each spelling that is looked up, and keeps it after the file's removal.
func (d *Directory) IgnoresCase(name string) bool {
	defer d.takeSlot()()
	file, temporaryName, err := createTemporary(d.Root, name)
	if err != nil {
		return false
	}
	directory, base := filepath.Split(temporaryName)
	_, err = d.Root.Lstat(directory + strings.ToUpper(base))
	_, _ = file.Close(), d.Root.Remove(temporaryName) // A later run removes a leftover.
	return err == nil
}
