package checker

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// resumeUntilWrite resumes the stopped process pid, and returns true if it is stopped again because a file in directory was written within timeout.
// The kernel sends that SIGSTOP from within the write, so it does not wait until the checker is scheduled. After false, the process may be stopped too.
func resumeUntilWrite(pid int, directory string, timeout time.Duration) (bool, error) {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return false, err
	}
	events := os.NewFile(uintptr(descriptor), directory)
	defer events.Close()
	for _, setting := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(unix.SIGSTOP)}, {unix.F_SETFL, unix.O_ASYNC | unix.O_NONBLOCK}} {
		if _, err := unix.FcntlInt(uintptr(descriptor), setting[0], setting[1]); err != nil {
			return false, err
		}
	}
	if _, err := unix.InotifyAddWatch(descriptor, directory, unix.IN_MODIFY); err != nil {
		return false, err
	}
	if err := errors.Join(unix.Kill(pid, unix.SIGCONT), events.SetReadDeadline(time.Now().Add(timeout))); err != nil {
		return false, err
	}
	if _, err = events.Read(make([]byte, unix.SizeofInotifyEvent+unix.NAME_MAX+1)); errors.Is(err, os.ErrDeadlineExceeded) {
		return false, nil
	}
	return err == nil, err
}
