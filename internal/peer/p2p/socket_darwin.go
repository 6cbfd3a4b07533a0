package p2p

import (
	"errors"

	"golang.org/x/sys/unix"
)

func tuneSocket(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(acknowledgementTimeout.Seconds())))
}

// readTCPState reports nothing, because macOS has no TCP_INFO.
func readTCPState(int) (state tcpState, isKnown bool) { return tcpState{}, false }
