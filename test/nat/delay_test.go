//go:build linux

package nat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// oneWayDelay is what a delay line adds in each direction.
const oneWayDelay = 40 * time.Millisecond

// startDelayLine forwards Ethernet frames between the interfaces "left" and "right" after oneWayDelay. It needs no netem in the kernel.
func startDelayLine() error {
	left, leftErr := openPacketSocket("left")
	right, rightErr := openPacketSocket("right")
	if err := errors.Join(leftErr, rightErr); err != nil {
		return err
	}
	go forwardFrames(left, right)
	go forwardFrames(right, left)
	return nil
}

func openPacketSocket(name string) (*os.File, error) {
	device, err := net.InterfaceByName(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0)
	if err != nil {
		return nil, err
	}
	allProtocols := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
	return os.NewFile(uintptr(descriptor), name), errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1), // Preserves checksum and segmentation offload.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 32<<20),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 32<<20),
		unix.Bind(descriptor, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: device.Index}))
}

func forwardFrames(source, destination *os.File) {
	type delayedFrame struct {
		data    []byte
		dueTime time.Time
	}
	frames := make(chan delayedFrame, 1<<16)
	go func() {
		for frame := range frames {
			time.Sleep(time.Until(frame.dueTime))
			_, _ = destination.Write(frame.data) // A full queue drops the frame, as a link does.
		}
	}()
	for buffer := make([]byte, 1<<17); ; {
		if size, err := source.Read(buffer); err == nil {
			frames <- delayedFrame{bytes.Clone(buffer[:size]), time.Now().Add(oneWayDelay)}
		}
	}
}
