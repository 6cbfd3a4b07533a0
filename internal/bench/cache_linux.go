package bench

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// evictPageCache drops the cached pages of the files under directory, and no others.
func evictPageCache(directory string) error {
	return walkFiles(directory, func(path string, _ fs.FileInfo) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		// The kernel ignores the advice for dirty pages.
		if err := file.Sync(); err != nil {
			return err
		}
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}
