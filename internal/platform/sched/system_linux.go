package sched

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// On Linux, CLOCK_MONOTONIC stops while the system is suspended, which would extend a lease.
const suspendAwareClock = unix.CLOCK_BOOTTIME

// readSuspendAwareClock makes a raw system call, because an ordinary one would wake the runtime's monitor thread at nearly every message.
func readSuspendAwareClock() int64 {
	var reading unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, suspendAwareClock, uintptr(unsafe.Pointer(&reading)), 0)
	if errno != 0 {
		panic(fmt.Errorf("read clock %d: %w", suspendAwareClock, errno))
	}
	return reading.Nano()
}
