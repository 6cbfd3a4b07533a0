package sched

import "golang.org/x/sys/unix"

const suspendAwareClock = unix.CLOCK_BOOTTIME

func yieldThread() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) } // sched_yield cannot fail.
