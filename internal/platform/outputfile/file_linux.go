package outputfile

import (
	"os"

	"golang.org/x/sys/unix"
)

func renameExclusively(parent int, oldName, newName string) error {
	return unix.Renameat2(parent, oldName, parent, newName, unix.RENAME_NOREPLACE)
}

// dropCachedPages makes the next reads of the synced file come from its device.
func dropCachedPages(file *os.File) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
