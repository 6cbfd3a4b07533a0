package vfs

import (
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// ReadFilesystemID returns a value that directories share only if they are on one filesystem of one running machine, or 0 if it is unknown.
// The filesystem's own UUID would also be equal on machines that were cloned from one image.
func ReadFilesystemID(directory string) uint64 {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id") // Only Linux has it.
	var status unix.Stat_t
	if err != nil || unix.Stat(directory, &status) != nil {
		return 0
	}
	return xxhash.Sum64(fmt.Append(bootID, status.Dev))
}
