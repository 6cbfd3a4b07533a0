package rawio

import "golang.org/x/sys/unix"

// ClockGettime is clock_gettime(2).
func ClockGettime(clock int32, reading *unix.Timespec) error {
	return unix.ClockGettime(clock, reading)
}
