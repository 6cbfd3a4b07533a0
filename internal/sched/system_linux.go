package sched

import "golang.org/x/sys/unix"

// On Linux, CLOCK_MONOTONIC stops while the system is suspended, which would extend a lease.
const suspendAwareClock = unix.CLOCK_BOOTTIME
