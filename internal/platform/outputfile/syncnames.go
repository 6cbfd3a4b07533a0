package outputfile

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// syncDirectoryFile is replaced in tests.
var syncDirectoryFile = (*os.File).Sync

// syncOpened syncs and closes directory, unless openErr is set. A directory that is unreadable or gone, or whose filesystem cannot sync one, is no error.
func syncOpened(directory *os.File, openErr error) error {
	err := openErr
	if err == nil {
		err = errors.Join(syncDirectoryFile(directory), directory.Close())
	}
	for _, ignored := range []error{fs.ErrPermission, fs.ErrNotExist, syscall.ENOTDIR, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS} {
		if errors.Is(err, ignored) {
			return nil
		}
	}
	return err
}

// directoryFlags keep an open from blocking on a pipe.
const directoryFlags = os.O_RDONLY | syscall.O_DIRECTORY

// SyncPath makes the names in the directory at path durable, and those that lead to it on its filesystem, which a command may have created.
func SyncPath(path string) error {
	var child *syscall.Stat_t
	for ; ; path += "/.." { // filepath.Dir would be wrong after a symbolic link.
		status := &syscall.Stat_t{}
		if syscall.Stat(path, status) != nil || child != nil && (status.Dev != child.Dev || status.Ino == child.Ino) {
			return nil
		}
		if err := syncOpened(os.OpenFile(path, directoryFlags, 0)); err != nil {
			return err
		}
		child = status
	}
}

// markUnsynced makes Close sync each directory on the way to name. An interrupted run may have created them, or name itself.
func (d *Directory) markUnsynced(name string) {
	for name = filepath.Dir(name); name != "." && name != "/"; name = filepath.Dir(name) {
		if _, isMarked := d.unsyncedDirectories.LoadOrStore(name, true); isMarked {
			return
		}
	}
}

// syncNames syncs the root and the marked directories. Many share one sync of their filesystem.
func (d *Directory) syncNames() (firstErr error) {
	directoryCount, needsSharedSync := 0, false
	for key := range d.unsyncedDirectories.Range {
		name, _ := key.(string)
		directory, err := d.Root.OpenFile(name, directoryFlags, 0)
		if directoryCount++; err == nil && directoryCount > minSharedSyncCount && d.syncer.covers(directory) {
			needsSharedSync = true
			directory.Close()
		} else {
			firstErr = cmp.Or(firstErr, syncOpened(directory, err))
		}
	}
	if needsSharedSync {
		firstErr = cmp.Or(firstErr, d.syncer.syncAll())
	}
	return cmp.Or(firstErr, SyncPath(d.Root.Name()))
}
