package gateway

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	pool "github.com/libp2p/go-buffer-pool"

	"github.com/fenwick-commons/fenwick/internal/rawio"
)

const (
	// net/http writes through a fixed buffer of 4 KiB, so a longer response takes two system calls and two packets,
	// and wakes the client twice. Bodies in this size range are sent in one write instead: see journal/gateway.md.
	minCoalescedBytes = 3 << 10
	maxCoalescedBytes = 32 << 10
	// responseHeaderBytes exceeds the size of a record response's header.
	responseHeaderBytes = 1 << 10
)

type coalescingListener struct{ net.Listener }

func (l coalescingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		if direct, isDirect := rawio.NewConn(tcp); isDirect {
			return &coalescingConn{TCPConn: tcp, direct: direct}, nil
		}
	}
	return connection, err
}

// coalescingConn appends writes to pending while that is not nil. In HTTP/1, only the handler's goroutine writes.
type coalescingConn struct {
	*net.TCPConn
	direct               *rawio.Conn
	pending              []byte
	skipsDisconnectCheck atomic.Bool
}

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if c.skipsDisconnectCheck.Swap(false) && len(buffer) == 1 {
		return 0, nil
	}
	return c.direct.Read(buffer)
}

// skipDisconnectCheck is for a handler that does not use the context of r. While a handler runs, net/http reads one byte in
// another goroutine to notice a disconnect. Ending that read at once saves its interruption, and two thread wake-ups.
func skipDisconnectCheck(r *http.Request) {
	if connection, isWrapped := r.Context().Value(connectionContextKey{}).(*coalescingConn); isWrapped {
		connection.skipsDisconnectCheck.Store(true)
	}
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	if c.pending == nil {
		return c.direct.Write(data)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

type connectionContextKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionContextKey{}, connection)
}

// writeCoalesced sends the header of w, which must include Content-Length, and body.
func writeCoalesced(w http.ResponseWriter, r *http.Request, body []byte) {
	connection, canCoalesce := r.Context().Value(connectionContextKey{}).(*coalescingConn)
	if !canCoalesce || len(body) < minCoalescedBytes || len(body) > maxCoalescedBytes {
		_, _ = w.Write(body)
		return
	}
	connection.pending = pool.Get(responseHeaderBytes + len(body))[:0]
	_, _ = w.Write(body)
	_ = http.NewResponseController(w).Flush()
	if _, err := connection.direct.Write(connection.pending); err != nil {
		connection.Close() // net/http has not seen the error, and would reuse the connection.
	}
	pool.Put(connection.pending)
	connection.pending = nil
}
