package p2p

import (
	"net"
	"sync"
	"syscall"
	"time"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/platform/rawsocket"
)

const (
	// maxUnsentBytes bounds the kernel's queue of unsent bytes, which no urgent message can overtake.
	// It does not bound the bytes in flight.
	maxUnsentBytes = 64 << 10
	// acknowledgementTimeout closes a connection whose peer's kernel accepts no data, as after a power loss.
	acknowledgementTimeout = 10 * time.Second
)

// socket is the connection below TLS. After the handshake it buffers writes, so that a batch of TLS records costs one system call.
type socket struct {
	net.Conn
	// mutex protects the fields below: TLS also writes from the reading and the closing goroutine.
	mutex       sync.Mutex
	isBuffering bool
	buffer      pool.Buffer
}

func newSocket(conn net.Conn) *socket {
	created := &socket{Conn: rawsocket.Wrap(conn)}
	// The options affect only latency, so a connection is used even if one is refused.
	created.useDescriptor(func(descriptor int) { _ = tuneSocket(descriptor) })
	return created
}

// useDescriptor calls use, unless the connection is relayed or closed.
func (s *socket) useDescriptor(use func(descriptor int)) {
	if direct, isDirect := s.Conn.(syscall.Conn); isDirect {
		if raw, err := direct.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
		}
	}
}

// tcpState is the kernel's view of a connection.
type tcpState struct {
	// congestionWindow is in segments of segmentSize bytes.
	congestionWindow, segmentSize int
	// roundTrip is smoothed.
	minRoundTrip, roundTrip time.Duration
	// retransmissionCount counts the retransmission timeouts since the last acknowledgement.
	retransmissionCount int
	// isAcknowledged reports that the peer's kernel has received every byte written.
	isAcknowledged bool
}

func (s *socket) getTCPState() (state tcpState, isKnown bool) {
	s.useDescriptor(func(descriptor int) { state, isKnown = readTCPState(descriptor) })
	return state, isKnown
}

func (s *socket) startBuffering() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffering = true
}

// reserve makes room for size more bytes with at most one allocation.
func (s *socket) reserve(size int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer.Grow(size)
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isBuffering {
		s.mutex.Unlock()
		return s.Conn.Write(data)
	}
	defer s.mutex.Unlock()
	if s.buffer.Len() > 2*maxBatchSize {
		// Only TLS key updates, requested by a peer that does not read, can exceed one batch.
		return 0, errPeerNotReading
	}
	return s.buffer.Write(data)
}

// flush writes the buffered bytes. Calls must not overlap.
func (s *socket) flush() error {
	s.mutex.Lock()
	buffer := s.buffer
	s.buffer = pool.Buffer{}
	s.mutex.Unlock()
	defer buffer.Reset()
	if buffer.Len() == 0 {
		return nil
	}
	_, err := s.Conn.Write(buffer.Bytes())
	return err
}
