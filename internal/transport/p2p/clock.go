package p2p

import "time"

// instant is the monotonic time since the process started.
type instant = time.Duration

var processStartTime = time.Now()

func readClock() instant { return time.Since(processStartTime) }
