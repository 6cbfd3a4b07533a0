package gateway

import (
	"bytes"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	// maxConnectionCount covers the reads and the uploads that the budgets admit together.
	maxConnectionCount = 8192
	// maxHeaderFieldCount bounds the header of a request in progress. A parsed field takes about 90 bytes, however short it is.
	maxHeaderFieldCount = 256
	// Each unfinished header may have freeHeaderLineCount lines, and all together maxUnfinishedLineCount more.
	freeHeaderLineCount, maxUnfinishedLineCount = 64, 1 << 19
	// readBufferBytes is the size of the buffer through which net/http reads a header.
	readBufferBytes = 4096
	// defaultWriteStallTimeout is how long one write may block while requests are refused. It exceeds the lead of a download.
	defaultWriteStallTimeout = (maxLeadChunkCount + 1) * defaultDownloadStallTimeout
)

// getConnectionLimit leaves half of the process's descriptors to peers and the store.
func getConnectionLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Fails only for an invalid argument.
	return int(min(limit.Cur/2, maxConnectionCount))
}

// connectionLimiter bounds the descriptors and the memory of clients' connections. At the limit, a new one replaces the one
// that has waited longest for a request. Requests in progress leave room for that, so a new client always gets an answer.
type connectionLimiter struct {
	getLimit          func() int
	writeStallTimeout time.Duration
	// maxActiveCount follows getLimit at each new connection.
	activeCount, maxActiveCount atomic.Int64
	unfinishedLineCount         atomic.Int64
	// waitSequence orders the starts of the connections' waits.
	waitSequence atomic.Int64

	mutex       sync.Mutex // protects the fields below
	nextSweepAt time.Time
	connections map[*coalescingConn]struct{}
}

func newConnectionLimiter() *connectionLimiter {
	return &connectionLimiter{getLimit: getConnectionLimit, writeStallTimeout: defaultWriteStallTimeout, connections: map[*coalescingConn]struct{}{}}
}

// connectionState is what a connectionLimiter knows of one connection. Other goroutines than the connection's use only the atomic fields.
type connectionState struct {
	limiter *connectionLimiter
	// waitSequence is zero during a request.
	waitSequence atomic.Int64
	// writeStartedAt is nil between writes.
	writeStartedAt atomic.Pointer[time.Time]
	// headerLineCount is at least the lines received of the next header, and chargedLineCount its part of unfinishedLineCount.
	headerLineCount, chargedLineCount, lastReadLineCount int
}

// observeState is an http.Server.ConnState.
func (l *connectionLimiter) observeState(connection net.Conn, state http.ConnState) {
	c, isTCP := connection.(*coalescingConn)
	if !isTCP {
		return
	}
	if state == http.StateNew {
		c.limiter = l
	} else if c.waitSequence.Load() == 0 {
		l.activeCount.Add(-1)
	}
	c.chargeLines(0)
	switch state {
	case http.StateNew:
		l.addConnection(c)
	case http.StateActive:
		c.waitSequence.Store(0)
		l.activeCount.Add(1)
	case http.StateIdle:
		c.headerLineCount = c.lastReadLineCount // That read may have included the start of the next request.
		c.waitSequence.Store(l.waitSequence.Add(1))
	default:
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.connections, c)
	}
}

func (l *connectionLimiter) addConnection(added *coalescingConn) {
	limit := l.getLimit()
	l.maxActiveCount.Store(int64(limit - limit/8))
	added.waitSequence.Store(l.waitSequence.Add(1))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[added] = struct{}{}
	if len(l.connections) <= limit {
		return
	}
	oldest, oldestSequence := added, added.waitSequence.Load()
	for other := range l.connections {
		if sequence := other.waitSequence.Load(); sequence != 0 && sequence < oldestSequence {
			oldest, oldestSequence = other, sequence
		}
	}
	delete(l.connections, oldest)
	oldest.Close()
}

// closeStalledConnections ends the responses that their clients do not read.
func (l *connectionLimiter) closeStalledConnections(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Before(l.nextSweepAt) {
		return
	}
	l.nextSweepAt = now.Add(l.writeStallTimeout / 16)
	for connection := range l.connections {
		if startedAt := connection.writeStartedAt.Load(); startedAt != nil && now.Sub(*startedAt) > l.writeStallTimeout {
			_ = connection.SetWriteDeadline(now) // Fails only on a closed connection.
		}
	}
}

// checkRequest returns an error if r, which has arrived on a connection, may not hold that any longer.
func (l *connectionLimiter) checkRequest(w http.ResponseWriter, r *http.Request) (err error) {
	fieldCount := 0
	for _, values := range r.Header {
		fieldCount += len(values)
	}
	if limit := l.maxActiveCount.Load(); fieldCount > maxHeaderFieldCount {
		err = newError(schema.CodeBadRequest, "the request has %d header fields, the limit is %d", fieldCount, maxHeaderFieldCount)
		clear(r.Header)
	} else if l.activeCount.Load() > limit {
		err = newError(schema.CodeBusy, "%d requests are in progress, which is the limit", limit)
		l.closeStalledConnections(time.Now())
	} else {
		if r.Method == http.MethodGet || r.Method == http.MethodHead {
			discardBody(w, r) // Otherwise net/http would wait headerTimeout for a body that no route reads.
		}
		return nil
	}
	w.Header().Set("Connection", "close")
	discardBody(w, r)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(discardTimeout)) // Fails only on a closed connection.
	return err
}

// chargeLines sets the connection's part of unfinishedLineCount, and reports whether that is within the limit.
func (c *connectionState) chargeLines(lineCount int) bool {
	if lineCount == c.chargedLineCount {
		return true
	}
	totalCount := c.limiter.unfinishedLineCount.Add(int64(lineCount - c.chargedLineCount))
	c.chargedLineCount = lineCount
	return totalCount <= maxUnfinishedLineCount
}

// Read closes the connection if it would extend a header while the unfinished ones are at their limit.
func (c *coalescingConn) Read(destination []byte) (int, error) {
	if c.limiter == nil || len(destination) == 1 { // net/http reads one byte, in another goroutine, to notice a close.
		return c.TCPConn.Read(destination)
	}
	if c.waitSequence.Load() != 0 && !c.chargeLines(max(c.headerLineCount-freeHeaderLineCount, 0)) {
		c.Close() // net/http repeats a read after some errors.
	}
	count, err := c.TCPConn.Read(destination)
	if c.lastReadLineCount = 0; len(destination) <= readBufferBytes {
		c.lastReadLineCount = bytes.Count(destination[:count], []byte{'\n'})
	}
	c.headerLineCount += c.lastReadLineCount
	return count, err
}
