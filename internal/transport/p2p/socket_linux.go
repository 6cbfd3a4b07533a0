package p2p

import (
	"errors"

	"golang.org/x/sys/unix"
)

func tuneSocket(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds())),
		// With a short send queue, BBR never leaves its startup phase and overflows the bottleneck's queue. See journal/transport.md.
		unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"))
}
