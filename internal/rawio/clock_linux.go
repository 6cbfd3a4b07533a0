package rawio

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ClockGettime is clock_gettime(2).
func ClockGettime(clock int32, reading *unix.Timespec) error {
	if _, _, errno := syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(reading)), 0); errno != 0 {
		return errno
	}
	return nil
}
