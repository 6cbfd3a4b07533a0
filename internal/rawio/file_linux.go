package rawio

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Fdatasync is fdatasync(2). It releases the caller's Go processor first, so that the monitor thread sleeps during the call.
//
//go:norace
func Fdatasync(descriptor int) error {
	enterBlockingSystemCall()
	_, _, errno := syscall.RawSyscall(unix.SYS_FDATASYNC, uintptr(descriptor), 0, 0) // The stack must not grow here.
	exitSystemCall()
	if errno != 0 {
		return errno
	}
	return nil
}
