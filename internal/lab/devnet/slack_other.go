//go:build !linux

package devnet

import (
	"os/exec"
	"time"
)

// startWithTimerSlack starts command. Only Linux has a timer slack.
func startWithTimerSlack(command *exec.Cmd, _ time.Duration) error { return command.Start() }
