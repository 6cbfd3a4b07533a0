package rawsocket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawByteCount bounds the bytes that a rawSocket transfers in either direction between two waits or ordinary system calls.
// The runtime's monitor thread preempts goroutines and polls the other sockets, so it must run during a long transfer.
const maxRawByteCount = 16 << 10

// rawSocket reads and writes small messages without telling the Go runtime, which is safe because a non-blocking socket never waits.
// An ordinary system call wakes the runtime's monitor thread, which triples the context switches of a mostly idle process.
// See journal/decisions/churn-cost.md.
type rawSocket struct {
	net.Conn
	raw syscall.RawConn
	// readByteCount counts the bytes since Read last waited.
	readByteCount int
}

// Wrap returns conn itself if that is relayed.
func Wrap(conn net.Conn) net.Conn {
	if direct, isDirect := conn.(syscall.Conn); isDirect {
		if raw, err := direct.SyscallConn(); err == nil {
			return &rawSocket{Conn: conn, raw: raw}
		}
	}
	return conn
}

func transferRaw(call, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// Read implements net.Conn. Calls must not overlap.
func (s *rawSocket) Read(buffer []byte) (count int, err error) {
	if s.readByteCount > maxRawByteCount || len(buffer) == 0 {
		s.readByteCount = 0
		return s.Conn.Read(buffer)
	}
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		if count, errno = transferRaw(unix.SYS_READ, descriptor, buffer); errno == unix.EAGAIN {
			s.readByteCount = 0
		}
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	s.readByteCount += count
	return count, nil
}

// Write implements net.Conn.
func (s *rawSocket) Write(data []byte) (int, error) {
	if len(data) > maxRawByteCount {
		return s.Conn.Write(data)
	}
	var count int
	var errno syscall.Errno
	err := s.raw.Write(func(descriptor uintptr) bool {
		count, errno = transferRaw(unix.SYS_WRITE, descriptor, data)
		return true
	})
	switch {
	case err != nil || count == len(data):
		return count, err
	case errno != 0 && errno != unix.EAGAIN:
		return 0, os.NewSyscallError("write", errno)
	}
	remainingCount, err := s.Conn.Write(data[count:])
	return count + remainingCount, err
}

// SyscallConn implements syscall.Conn.
func (s *rawSocket) SyscallConn() (syscall.RawConn, error) { return s.raw, nil }
