// Package rawio makes the system calls of the load generator without waking the Go runtime's monitor thread.
//
// In a process whose processors are all idle, every ordinary system call wakes that thread, which then polls every 20 µs
// until they are idle again. That was 60% of the context switches of a request. See journal/decisions/wake-ups.md.
package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// maxRawSize bounds the bytes of a system call that keeps its Go processor, and so the delay of a garbage collection.
const maxRawSize = 256 << 10

// maxUnpolledReadCount is the number of consecutive reads without a wait after which another thread is woken to poll the network.
const maxUnpolledReadCount = 8

// Conn is a socket. One Read may run concurrently with one Write.
type Conn struct {
	net.Conn
	raw         syscall.RawConn
	read, write transfer
}

// transfer holds the arguments and results of a Read or Write in progress, so that those allocate no closure.
type transfer struct {
	data  []byte
	count int
	err   error
	// attempt returns false to wait until the socket is ready.
	attempt func(descriptor uintptr) bool
	// unpolledReadCount counts the reads since the last one that had to wait.
	unpolledReadCount int
}

// NewConn returns false if conn has no file descriptor.
func NewConn(conn net.Conn) (*Conn, bool) {
	socket, hasDescriptor := conn.(syscall.Conn)
	if !hasDescriptor {
		return nil, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, false
	}
	c := &Conn{Conn: conn, raw: raw}
	c.read.attempt, c.write.attempt = c.read.attemptRead, c.write.attemptWrite
	return c, true
}

func (t *transfer) attemptRead(descriptor uintptr) bool {
	for t.err = syscall.EINTR; errors.Is(t.err, syscall.EINTR); {
		t.count, t.err = readDescriptor(descriptor, t.data)
	}
	if errors.Is(t.err, syscall.EAGAIN) {
		t.unpolledReadCount = 0
		return false
	}
	// This thread may be the runtime's poller. With the monitor thread asleep, a socket that never runs empty would
	// then delay every other socket. A new goroutine wakes a thread, which goes on to poll.
	if t.unpolledReadCount++; t.unpolledReadCount%maxUnpolledReadCount == 0 {
		go func() {}()
	}
	return true
}

func (t *transfer) attemptWrite(descriptor uintptr) bool {
	for t.count < len(t.data) {
		switch count, err := writeDescriptor(descriptor, t.data[t.count:]); {
		case err == nil:
			t.count += count
		case errors.Is(err, syscall.EAGAIN):
			return false
		case !errors.Is(err, syscall.EINTR):
			t.err = err
			return true
		}
	}
	return true
}

// finishTransfer returns the result of t in the form of a net.TCPConn. waitErr is that of the syscall.RawConn.
func (c *Conn) finishTransfer(t *transfer, operation string, waitErr error) (int, error) {
	count, err := max(t.count, 0), t.err
	t.data, t.count, t.err = nil, 0, nil
	switch {
	case waitErr != nil:
		err = errors.Unwrap(waitErr)
	case err != nil:
		err = os.NewSyscallError(operation, err)
	default:
		return count, nil
	}
	return count, &net.OpError{Op: operation, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxRawSize {
		return c.Conn.Read(buffer)
	}
	c.read.data = buffer
	count, err := c.finishTransfer(&c.read, "read", c.raw.Read(c.read.attempt))
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *Conn) Write(data []byte) (int, error) {
	if len(data) > maxRawSize {
		return c.Conn.Write(data)
	}
	c.write.data = data
	return c.finishTransfer(&c.write, "write", c.raw.Write(c.write.attempt))
}
