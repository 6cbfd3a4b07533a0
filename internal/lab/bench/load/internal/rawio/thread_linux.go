package rawio

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The runtime keeps these two symbols and their signatures for outside use: see go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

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

// WaitReadable blocks the caller's thread in the kernel, without a Go processor, until a Read would not wait. It may return early,
// and does so after timeout. Unlike in Read, no other goroutine's events depend on that thread being scheduled.
func (c *Conn) WaitReadable(timeout time.Duration) {
	_ = c.raw.Control(func(descriptor uintptr) { pollReadable(descriptor, timeout) })
}

//go:norace
func pollReadable(descriptor uintptr, timeout time.Duration) {
	request, limit := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.NsecToTimespec(int64(timeout))
	enterBlockingSystemCall()
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&limit)), 0, 0, 0) // The stack must not grow here.
	exitSystemCall()
}
