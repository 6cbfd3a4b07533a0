package p2p

import "golang.org/x/sys/unix"

func setAcknowledgementTimeout(descriptor int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
}
