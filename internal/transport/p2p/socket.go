package p2p

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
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
	// A relayed connection has no descriptor. The options affect only latency, so a connection is used even if one is refused.
	if direct, isDirect := conn.(syscall.Conn); isDirect {
		if raw, err := direct.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _ = tuneSocket(int(descriptor)) })
		}
	}
	return &socket{Conn: conn}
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

// securedConn is an authenticated connection together with the socket below it.
type securedConn struct {
	sec.SecureConn
	socket        *socket
	handshakeTime time.Duration
}

// socketSecurity runs libp2p's TLS handshake on a socket.
type socketSecurity struct{ sec.SecureTransport }

func (s socketSecurity) SecureInbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return secureSocket(ctx, conn, id, s.SecureTransport.SecureInbound)
}

func (s socketSecurity) SecureOutbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return secureSocket(ctx, conn, id, s.SecureTransport.SecureOutbound)
}

func secureSocket(ctx context.Context, conn net.Conn, id peer.ID,
	handshake func(context.Context, net.Conn, peer.ID) (sec.SecureConn, error),
) (sec.SecureConn, error) {
	socket, startTime := newSocket(conn), time.Now()
	secured, err := handshake(ctx, socket, id)
	if err != nil {
		return nil, err
	}
	return &securedConn{SecureConn: secured, socket: socket, handshakeTime: time.Since(startTime)}, nil
}
