package archive

import (
	"math"
	"syscall"
)

// reservedDescriptorCount covers the standard streams, the runtime and name resolution.
const reservedDescriptorCount = 16

// GetMaxConnectionCount returns how many connections a command may open, so that half of its file descriptors remain for files.
func GetMaxConnectionCount() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for an invalid argument.
	return max((int(min(limit.Cur, math.MaxInt32))-reservedDescriptorCount)/2, 2)
}
