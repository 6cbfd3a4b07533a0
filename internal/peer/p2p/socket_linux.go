package p2p

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func tuneSocket(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds())),
		// With a short send queue, BBR never leaves its startup phase and overflows the bottleneck's queue. See journal/decisions/transport.md.
		unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic"))
}

func readTCPState(descriptor int) (state tcpState, isKnown bool) {
	info, size := unix.TCPInfo{}, uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO, // See package rawsocket.
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return tcpState{}, false
	}
	return tcpState{
		congestionWindow: int(info.Snd_cwnd), segmentSize: int(info.Snd_mss), retransmissionCount: int(info.Retransmits),
		isAcknowledged: info.Unacked == 0 && info.Notsent_bytes == 0,
		minRoundTrip:   time.Duration(info.Min_rtt) * time.Microsecond, roundTrip: time.Duration(info.Rtt) * time.Microsecond,
	}, true
}
