package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func readOrigin(descriptor int) (Origin, error) {
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return Origin{}, os.NewSyscallError("fstat", err)
	} else if status.Btim.Sec <= 0 {
		return Origin{}, errors.ErrUnsupported
	}
	return Origin{status.Ino, uint64(status.Nlink), status.Btim.Nano(), status.Mtim.Nano(), status.Size}, nil
}
