package outputfile

import (
	"os"

	"golang.org/x/sys/unix"
)

func renameExclusively(parent int, oldName, newName string) error {
	return unix.RenameatxNp(parent, oldName, parent, newName, unix.RENAME_EXCL)
}

// dropCachedPages does nothing, because macOS has no call that drops the cached pages of one file.
func dropCachedPages(*os.File) error { return nil }
