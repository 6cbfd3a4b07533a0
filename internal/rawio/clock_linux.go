package rawio

import (
	"syscall"
	"time"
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

// SleepThread blocks the caller's thread in the kernel for duration, without a Go processor. It resumes after a signal.
//
//go:norace
func SleepThread(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	enterBlockingSystemCall()
	for errno := syscall.EINTR; errno == syscall.EINTR; { // The stack must not grow here.
		_, _, errno = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), uintptr(unsafe.Pointer(&timeout)), 0)
	}
	exitSystemCall()
}
