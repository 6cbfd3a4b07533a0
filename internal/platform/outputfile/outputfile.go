// Package outputfile writes a command's output files. A file gets its name only once it is complete and synced,
// so a kill or a power loss leaves at most a temporary file whose name starts with TemporaryPrefix.
package outputfile

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// TemporaryPrefix starts the name of an incomplete file.
const TemporaryPrefix = ".fenwick-partial-"

// renameMutex makes the check for an existing entry and the rename one step, also for names that the filesystem treats as equal.
// renameNew does that across processes too, but not every filesystem supports it.
var renameMutex sync.Mutex

// Create makes the file name under root with the bytes of write. It fails with fs.ErrExist instead of replacing an entry.
// It does not sync the directory, which Directory.Close does.
func Create(root *os.Root, name string, write func(io.Writer) error) error {
	if err := checkAbsent(root, name); err != nil {
		return err
	}
	file, temporaryName, err := createLockedTemporary(root, name)
	if err != nil {
		return err
	}
	defer file.Close() // The lock lasts until the file has its name.
	if err = write(file); err == nil {
		err = file.Sync()
	}
	return commitNew(root, temporaryName, name, err)
}

// commitNew renames the temporary file to name, unless writeErr is set or name exists. It removes the file after an error.
func commitNew(root *os.Root, temporaryName, name string, writeErr error) error {
	if parent, err := root.Open(filepath.Dir(name)); err == nil {
		defer parent.Close()
		if writeErr == nil && renameNew(parent, filepath.Base(temporaryName), filepath.Base(name)) {
			return nil
		}
	}
	renameMutex.Lock()
	defer renameMutex.Unlock()
	return commitRename(root, temporaryName, name, cmp.Or(writeErr, checkAbsent(root, name)))
}

// renameNew renames a file within parent, and returns false if newName exists or anything else fails.
func renameNew(parent *os.File, oldName, newName string) bool {
	renameMutex.Lock()
	defer renameMutex.Unlock()
	return renameExclusively(int(parent.Fd()), oldName, newName) == nil
}

// commitRename renames the temporary file to name, unless err is set. It removes the file after an error.
func commitRename(root *os.Root, temporaryName, name string, err error) error {
	if err == nil {
		err = root.Rename(temporaryName, name)
	}
	if err != nil {
		_ = root.Remove(temporaryName) // A leftover only wastes space.
	}
	return err
}

func checkAbsent(root *os.Root, name string) error {
	if _, err := root.Lstat(name); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or[error](err, &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist})
	}
	return nil
}

// ErrOtherContent reports an existing entry that a command must not replace. It wraps fs.ErrExist.
var ErrOtherContent = fmt.Errorf("%w with other content, and is not replaced", fs.ErrExist)

// CheckOverwrite fails with ErrOtherContent if writing to path would destroy content, unless isOwnOutput, which may be nil, accepts that content.
// An empty file, a device or a pipe has none.
func CheckOverwrite(path string, isOwnOutput func(io.Reader) bool) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || info.Size() == 0) {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if isOwnOutput == nil || !isOwnOutput(file) {
		return fmt.Errorf("%q: %w", path, ErrOtherContent)
	}
	return nil
}

// Replace writes content to path, if CheckOverwrite allows it. It renames a new file if that can stand for the existing one, and otherwise writes in place.
func Replace(path string, content *io.SectionReader, isOwnOutput func(io.Reader) bool) error {
	if err := CheckOverwrite(path, isOwnOutput); err != nil {
		return err
	}
	existing, err := os.Lstat(path)
	if err != nil || isReplaceable(existing) {
		err := replaceByRename(path, content, existing)
		// A bind mount gives EBUSY, or EROFS in a read-only container.
		if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EBUSY) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	return errors.Join(writeInPlace(file, content), file.Close())
}

// writeInPlace writes the bytes beyond a regular file's end first, so that a full disk leaves the file as it was.
func writeInPlace(file *os.File, content *io.SectionReader) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		_, err := io.Copy(file, io.NewSectionReader(content, 0, content.Size()))
		return err
	}
	sharedBytes := min(info.Size(), content.Size())
	if _, err := io.Copy(io.NewOffsetWriter(file, sharedBytes), io.NewSectionReader(content, sharedBytes, content.Size()-sharedBytes)); err != nil {
		return errors.Join(err, file.Truncate(info.Size()))
	}
	if _, err := io.Copy(file, io.NewSectionReader(content, 0, sharedBytes)); err != nil {
		return err
	}
	return errors.Join(file.Truncate(content.Size()), file.Sync())
}

// isReplaceable reports whether a new file can stand for existing: not a device, a pipe or a link such as /dev/stdout, not write-protected,
// and without another owner or name.
func isReplaceable(existing fs.FileInfo) bool {
	status, ok := existing.Sys().(*syscall.Stat_t)
	return ok && existing.Mode().IsRegular() && existing.Mode()&0o200 != 0 && status.Nlink == 1 && int(status.Uid) == os.Geteuid() && int(status.Gid) == os.Getegid()
}

// replaceByRename gives the new file the permissions of existing, unless that is nil.
func replaceByRename(path string, content *io.SectionReader, existing fs.FileInfo) error {
	directory, name := filepath.Split(path)
	root, err := os.OpenRoot(cmp.Or(directory, "."))
	if err != nil {
		return err
	}
	defer root.Close()
	file, temporaryName, err := createLockedTemporary(root, name)
	if err != nil {
		return err
	}
	defer file.Close()
	if existing != nil {
		_ = file.Chmod(existing.Mode().Perm()) // Some filesystems have no permissions.
	}
	if _, err = io.Copy(file, io.NewSectionReader(content, 0, content.Size())); err == nil {
		err = file.Sync()
	}
	if err := commitRename(root, temporaryName, name, err); err != nil {
		return err
	}
	return syncOpened(root.OpenFile(".", directoryFlags, 0))
}

// getTemporaryPrefix returns how the temporary files for name start. It has a hash, because name may have the maximum length.
func getTemporaryPrefix(name string) string {
	digest := sha256.Sum256([]byte(filepath.Base(name)))
	return TemporaryPrefix + hex.EncodeToString(digest[:8]) + "-"
}

func createTemporary(root *os.Root, name string) (file *os.File, temporaryName string, err error) {
	temporaryName = filepath.Join(filepath.Dir(name), getTemporaryPrefix(name)+rand.Text()[:12])
	file, err = root.OpenFile(temporaryName, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o666)
	return file, temporaryName, err
}

// createLockedTemporary is createTemporary with a lock, which keeps another process from taking the file for a leftover.
func createLockedTemporary(root *os.Root, name string) (file *os.File, temporaryName string, err error) {
	for {
		if file, temporaryName, err = createTemporary(root, name); err != nil {
			return nil, "", err
		}
		// Any other error means a filesystem without locks. Another process may have removed the file just before the lock.
		if !errors.Is(lockFile(file), syscall.EWOULDBLOCK) && checkAbsent(root, temporaryName) != nil {
			return file, temporaryName, nil
		}
		file.Close()
	}
}

func lockFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}
