//go:build !linux

package load

import "time"

// preciseTimer uses Go's timers, which are precise with kqueue.
type preciseTimer struct{}

func newPreciseTimer() (*preciseTimer, error) { return &preciseTimer{}, nil }

func (*preciseTimer) sleep(duration time.Duration) { time.Sleep(duration) }

func (*preciseTimer) close() {}
