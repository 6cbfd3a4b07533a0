package devnet

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// startWithTimerSlack starts command, whose timers may then be late by up to slack.
func startWithTimerSlack(command *exec.Cmd, slack time.Duration) error {
	// A child inherits the slack of the thread that forks it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0); err != nil {
		return err
	}
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // The same call has just succeeded.
	return command.Start()
}
