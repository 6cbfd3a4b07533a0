package sched

import "golang.org/x/sys/unix"

// On macOS, CLOCK_MONOTONIC continues while the system is suspended.
const suspendAwareClock = unix.CLOCK_MONOTONIC

// IsOverloaded implements Runtime. macOS reports only averages of the load, which react too slowly.
func (System) IsOverloaded() bool { return false }
