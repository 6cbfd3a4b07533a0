package sched

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// On macOS, CLOCK_MONOTONIC continues while the system is suspended.
const suspendAwareClock = unix.CLOCK_MONOTONIC

func readSuspendAwareClock() int64 {
	var reading unix.Timespec
	if err := unix.ClockGettime(suspendAwareClock, &reading); err != nil {
		panic(fmt.Errorf("read clock %d: %w", suspendAwareClock, err))
	}
	return reading.Nano()
}
