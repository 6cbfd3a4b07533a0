package rawio

import "time"

// SleepThread blocks the caller for duration.
func SleepThread(duration time.Duration) { time.Sleep(duration) }

// WaitReadable returns at once, and leaves the wait to Read.
func (*Conn) WaitReadable(time.Duration) {}
