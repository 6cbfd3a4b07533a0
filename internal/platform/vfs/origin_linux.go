package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func readOrigin(descriptor int) (Origin, error) {
	const mask = unix.STATX_INO | unix.STATX_NLINK | unix.STATX_BTIME | unix.STATX_MTIME | unix.STATX_SIZE
	var status unix.Statx_t
	if err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, mask, &status); err != nil {
		return Origin{}, os.NewSyscallError("statx", err)
	} else if status.Mask&mask != mask || status.Btime.Sec == 0 {
		return Origin{}, errors.ErrUnsupported
	}
	toNanoseconds := func(time unix.StatxTimestamp) int64 { return time.Sec*1e9 + int64(time.Nsec) }
	return Origin{status.Ino, uint64(status.Nlink), toNanoseconds(status.Btime), toNanoseconds(status.Mtime), int64(status.Size)}, nil
}
