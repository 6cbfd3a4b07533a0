package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/sys/unix"
)

const (
	// net/http writes through a fixed buffer of 4 KiB, so a longer response takes two system calls, and wakes the client twice.
	// Bodies in this size range are sent in one write instead: see journal/decisions/request-cost.md.
	minCoalescedBytes = 3 << 10
	maxCoalescedBytes = 31 << 10
	// responseHeaderBytes exceeds the size of a record response's header.
	responseHeaderBytes = 1 << 10
)

type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		limitUnsentBytes(tcp)
		return &coalescingConn{TCPConn: tcp}, nil
	}
	return connection, err
}

// limitUnsentBytes makes a write return as the client accepts data. Otherwise Linux wakes the writer only after
// a third of a send buffer of up to 4 MiB has drained, and a steady download looks stalled.
func limitUnsentBytes(connection *net.TCPConn) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, writeChunkBytes) // Fails only on a closed connection.
		})
	}
}

// coalescingConn appends writes to pending while that is not nil.
type coalescingConn struct {
	*net.TCPConn
	connectionState
	mutex    sync.Mutex // protects the fields below, and orders the writes
	pending  []byte
	isBroken bool
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		c.writeStartedAt.Store(new(time.Now()))
		count, err := c.TCPConn.Write(data)
		c.writeStartedAt.Store(nil)
		c.isBroken = c.isBroken || err != nil
		return count, err
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

func (c *coalescingConn) hasWriteFailed() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isBroken
}

func (c *coalescingConn) startBuffering(capacityBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pending = pool.Get(capacityBytes)[:0]
}

func (c *coalescingConn) flushBuffer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.TCPConn.Write(c.pending); err != nil {
		c.Close() // net/http has not seen the error, and would reuse the connection.
	}
	pool.Put(c.pending)
	c.pending = nil
}

type connectionContextKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionContextKey{}, connection)
}

// writeCoalesced sends the header of w, which must include Content-Length, and body.
func writeCoalesced(w *download, r *http.Request, body []byte) {
	connection, canCoalesce := r.Context().Value(connectionContextKey{}).(*coalescingConn)
	if !canCoalesce || len(body) < minCoalescedBytes || len(body) > maxCoalescedBytes {
		_, _ = w.Write(body)
		return
	}
	connection.startBuffering(responseHeaderBytes + len(body))
	defer w.timeWrite(0, connection.flushBuffer)
	_, _ = w.Write(body)
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}
