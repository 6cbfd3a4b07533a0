package sched

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/tklauser/numcpus"
	"golang.org/x/sys/unix"
)

const (
	suspendAwareClock = unix.CLOCK_BOOTTIME
	// preemptibleSlice exceeds the default slice of about 3 ms. Since Linux 6.12, a thread that wakes up preempts one with a longer slice.
	preemptibleSlice = 20 * time.Millisecond
	// maxRunnablePerProcessor is above 1 because the kernel also counts threads that have just blocked, and spreads short runs unevenly.
	// See journal/background-budget.md.
	maxRunnablePerProcessor = 2.5
)

// RunPreemptibly implements Runtime. If the kernel refuses the slice, only the latency of other threads suffers.
func (System) RunPreemptibly(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Runtime = uint64(preemptibleSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
		attributes.Runtime = 0 // Selects the default.
		defer func() { _ = unix.SchedSetAttr(0, attributes, 0) }()
	}
	work()
}

// openLoad returns the file with the machine's runnable threads, and their limit. The limit is zero if either is hidden from the process.
var openLoad = sync.OnceValues(func() (*os.File, int) {
	file, err := os.Open("/proc/loadavg")
	if err != nil {
		return nil, 0
	}
	processorCount, _ := numcpus.GetOnline()
	return file, int(maxRunnablePerProcessor * float64(processorCount))
})

// IsOverloaded implements Runtime.
func (System) IsOverloaded() bool {
	file, limit := openLoad()
	if limit == 0 {
		return false
	}
	var buffer [64]byte
	size, err := unix.Pread(int(file.Fd()), buffer[:], 0)
	return err == nil && parseRunnableCount(buffer[:size]) > limit
}

// parseRunnableCount returns 3 for "0.20 0.18 0.12 3/80 11206", and zero for any other format.
func parseRunnableCount(load []byte) int {
	load, _, _ = bytes.Cut(load, []byte("/"))
	count, _ := strconv.Atoi(string(load[bytes.LastIndexByte(load, ' ')+1:]))
	return count
}
