package datadir

import (
	"io/fs"
	"path/filepath"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// RemoveBootMarkers removes the files in shared memory of the data directories at or below root, which the caller is about to remove.
// It follows no symbolic link, and skips what it cannot read. A node that starts anyway confirms no clean start across that restart.
func RemoveBootMarkers(root string) {
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, _ error) error { // The callback returns no error.
		if entry == nil || !entry.IsDir() {
			return nil
		}
		if key, err := ReadKey(filepath.Join(path, KeyFile)); err == nil {
			statefile.RemoveBootMarker(vfs.OpenMemory(), key.Public())
			return fs.SkipDir
		}
		return nil
	})
}
