package sched

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"sync"
	"unsafe"

	"github.com/tklauser/numcpus"
	"golang.org/x/sys/unix"
)

const (
	// On Linux, CLOCK_MONOTONIC stops while the system is suspended, which would extend a lease.
	suspendAwareClock = unix.CLOCK_BOOTTIME
	// maxRunnablePercent of the processors is well above 100 because the kernel also counts threads that have just blocked. See journal/decisions/small-audits.md.
	maxRunnablePercent = 650
)

// countProcessors covers the whole machine, as /proc/loadavg does.
var countProcessors = sync.OnceValues(numcpus.GetOnline)

// IsOverloaded implements Runtime. It is false if the load is hidden from the process.
func (System) IsOverloaded() bool {
	processorCount, countErr := countProcessors()
	load, loadErr := os.ReadFile("/proc/loadavg")
	return countErr == nil && loadErr == nil && 100*parseRunnableCount(load) > maxRunnablePercent*processorCount
}

// parseRunnableCount returns 3 for "0.20 0.18 0.12 3/80 11206", and zero for any other format.
func parseRunnableCount(load []byte) int {
	load, _, _ = bytes.Cut(load, []byte("/"))
	count, _ := strconv.Atoi(string(load[bytes.LastIndexByte(load, ' ')+1:]))
	return count
}

// readSuspendAwareClock makes a raw system call, because an ordinary one would wake the runtime's monitor thread at nearly every message.
func readSuspendAwareClock() int64 {
	var reading unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, suspendAwareClock, uintptr(unsafe.Pointer(&reading)), 0)
	if errno != 0 {
		panic(fmt.Errorf("read clock %d: %w", suspendAwareClock, errno))
	}
	return reading.Nano()
}
