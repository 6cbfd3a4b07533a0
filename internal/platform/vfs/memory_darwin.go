package vfs

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// openMemory uses a directory that is named after the boot, because macOS mounts no tmpfs. Its system volume returns to a snapshot only with a reboot.
func openMemory() FS {
	bootID, err := unix.Sysctl("kern.bootsessionuuid")
	if err != nil {
		return nil
	}
	path := "/private/tmp/fenwick-" + bootID
	if os.Mkdir(path, 0o700) == nil {
		_ = os.Chmod(path, 0o777|fs.ModeSticky) // A user that cannot write there gets a warning at each start.
	}
	if info, err := os.Lstat(path); err == nil && info.IsDir() {
		if memory, err := NewOS(path); err == nil {
			return memory
		}
	}
	return nil
}
