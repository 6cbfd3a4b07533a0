package rawio

import (
	"time"

	"golang.org/x/sys/unix"
)

// ClockGettime is clock_gettime(2).
func ClockGettime(clock int32, reading *unix.Timespec) error {
	return unix.ClockGettime(clock, reading)
}

// SleepThread blocks the caller for duration.
func SleepThread(duration time.Duration) { time.Sleep(duration) }
