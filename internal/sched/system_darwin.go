package sched

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC continues while the system is suspended.
const suspendAwareClock = unix.CLOCK_MONOTONIC

// RunPreemptibly implements Runtime. macOS has no time slice per thread.
func (System) RunPreemptibly(work func()) { work() }
