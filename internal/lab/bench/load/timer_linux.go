package load

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd, because an idle Go scheduler rounds its own timers up to a whole millisecond.
// The thread that Go's poller wakes for it goes on to send the request. See journal/decisions/wake-ups.md.
type preciseTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	return &preciseTimer{file, raw}, err
}

// sleep requires a positive duration. It may return early.
func (t *preciseTimer) sleep(duration time.Duration) {
	isArmed := false
	_ = t.raw.Read(func(descriptor uintptr) bool {
		if isArmed {
			return true
		}
		// Arming also clears the last expiration, so the descriptor is never read.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
		_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		isArmed = errno == 0
		return !isArmed
	})
}

func (t *preciseTimer) close() { _ = t.file.Close() }
