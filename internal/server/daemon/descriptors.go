package daemon

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// minDescriptorLimit has one half for the gateway's clients. The other covers the store, 768 neighbours on 64 rings,
// and 256 connections of each of the other 4 kinds.
const minDescriptorLimit = 4096

// checkDescriptorLimit refuses a limit that peer connections could exhaust as the network grows, which would silence the gateway.
// The Go runtime raises the soft limit by itself.
func checkDescriptorLimit() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit of open files: %w", err)
	}
	if limit.Max < minDescriptorLimit {
		return fmt.Errorf("the hard limit of open files is %d, expected at least %d: raise it with `ulimit -Hn` as root, or with LimitNOFILE in a systemd unit", limit.Max, minDescriptorLimit)
	}
	return nil
}
