package sched

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	suspendAwareClock = unix.CLOCK_BOOTTIME
	// preemptibleSlice exceeds the default slice of about 3 ms. Since Linux 6.12, a thread that wakes up preempts one with a longer slice.
	preemptibleSlice = 20 * time.Millisecond
)

// RunPreemptibly implements Runtime. If the kernel refuses the slice, only the latency of other threads suffers.
func (System) RunPreemptibly(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Runtime = uint64(preemptibleSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
		attributes.Runtime = 0 // Selects the default.
		defer func() { _ = unix.SchedSetAttr(0, attributes, 0) }()
	}
	work()
}
