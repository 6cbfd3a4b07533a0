package load

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load/internal/rawio"
)

// RequestTimeout exceeds the 30 seconds within which a gateway answers.
const RequestTimeout = 35 * time.Second

// maxKeptCount is the number of open connections above which a pool closes those that become idle, to leave file descriptors.
// It exceeds maxPendingCount, or an open loop that is behind would close and dial connections continuously.
const maxKeptCount = maxPendingCount + 1024

// maxCopiedBodySize is the largest body that is sent in one write with its header.
const maxCopiedBodySize = 32 << 10

// While at most maxThreadWaitCount reads are in flight, each waits in a thread of its own for up to threadWaitTimeout.
// Go's poller is one thread, which on a busy machine delays every response whenever it is delayed. See journal/decisions/load-generator.md.
const (
	maxThreadWaitCount = 48
	threadWaitTimeout  = 50 * time.Millisecond
)

// StatusError is a response whose status code is not 2xx.
type StatusError struct {
	Code int
	Body string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP status %d: %.1000s", e.Code, e.Body) }

// ConnectionPool sends HTTP/1.1 requests over kept-alive connections, on the calling goroutine.
// http.Transport passes each request through two more goroutines, which takes CPU from the nodes under test.
// The zero value is ready for concurrent use.
type ConnectionPool struct {
	servers   sync.Map // of *server, by base URL
	openCount atomic.Int64
	// readCount counts the GET requests that wait for their response.
	readCount atomic.Int64
}

// server has its own mutex, because all requests would queue behind a preempted holder of a shared one.
type server struct {
	baseURL string
	mutex   sync.Mutex // protects idle
	idle    []*connection
}

type connection struct {
	net.Conn
	base   *url.URL
	reader *bufio.Reader
	header []byte
}

// Request is one HTTP request. It must be idempotent.
type Request struct {
	Method, BaseURL, Path string
	// Headers is zero or more header lines, each ending in CRLF.
	Headers string
	Body    []byte
}

// Send returns the body of a 2xx response, reusing the capacity of buffer.
func (p *ConnectionPool) Send(request Request, buffer []byte) ([]byte, error) {
	for target := p.getServer(request.BaseURL); ; {
		current, isReused, err := p.acquire(target)
		if err != nil {
			return nil, err
		}
		head, err := p.exchange(current, request)
		if err != nil {
			p.closeConnection(current)
			var networkError net.Error
			if isTimeout := errors.As(err, &networkError) && networkError.Timeout(); isReused && !isTimeout {
				continue // the server closed an idle connection
			}
			return nil, err
		}
		body, err := head.readBody(buffer)
		if err != nil || head.shouldClose || len(body) > record.MaxSize {
			p.closeConnection(current)
		} else {
			p.release(target, current)
		}
		if err == nil && head.statusCode/100 != 2 {
			err = &StatusError{Code: head.statusCode, Body: string(bytes.TrimSpace(body))}
		}
		return body, err
	}
}

func (p *ConnectionPool) exchange(c *connection, request Request) (responseHead, error) {
	c.header = c.header[:0]
	for _, part := range [...]string{request.Method, " ", c.base.Path, request.Path, " HTTP/1.1\r\nHost: ", c.base.Host,
		"\r\nContent-Length: ", strconv.Itoa(len(request.Body)), "\r\n", request.Headers, "\r\n"} {
		c.header = append(c.header, part...)
	}
	if err := c.SetDeadline(time.Now().Add(RequestTimeout)); err != nil {
		return responseHead{}, err
	}
	// A server may refuse a request and close before it has read the body, so a response takes precedence over a write error.
	writeError := c.writeRequest(request.Body)
	if direct, isDirect := c.Conn.(*rawio.Conn); isDirect && request.Method == http.MethodGet {
		defer p.readCount.Add(-1)
		if p.readCount.Add(1) <= maxThreadWaitCount {
			direct.WaitReadable(threadWaitTimeout)
		}
	}
	head, err := readResponseHead(c.reader)
	if err != nil {
		return head, errors.Join(writeError, err)
	}
	head.shouldClose = head.shouldClose || writeError != nil
	return head, nil
}

func (c *connection) writeRequest(body []byte) error {
	if len(body) <= maxCopiedBodySize {
		c.header, body = append(c.header, body...), nil
	}
	_, err := c.Write(c.header)
	if err == nil && len(body) > 0 {
		_, err = c.Write(body)
	}
	return err
}

func (p *ConnectionPool) getServer(baseURL string) *server {
	found, isKnown := p.servers.Load(baseURL)
	if !isKnown {
		found, _ = p.servers.LoadOrStore(baseURL, &server{baseURL: baseURL})
	}
	return found.(*server)
}

func (s *server) takeIdle() (current *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idle) > 0 {
		current, s.idle = s.idle[len(s.idle)-1], s.idle[:len(s.idle)-1]
	}
	return current
}

func (p *ConnectionPool) acquire(target *server) (current *connection, isReused bool, err error) {
	if current = target.takeIdle(); current != nil {
		return current, true, nil
	}
	base, err := url.Parse(target.baseURL)
	if err != nil {
		return nil, false, err
	}
	address, dialer := base.Host, &net.Dialer{Timeout: RequestTimeout}
	if base.Port() == "" {
		address = net.JoinHostPort(base.Hostname(), base.Scheme)
	}
	var socket net.Conn
	if base.Scheme == "https" {
		socket, err = tls.DialWithDialer(dialer, "tcp", address, nil)
	} else {
		socket, err = dialer.Dial("tcp", address)
	}
	if err != nil {
		return nil, false, err
	}
	if direct, isDirect := rawio.NewConn(socket); isDirect {
		socket = direct
	}
	p.openCount.Add(1)
	return &connection{Conn: socket, base: base, reader: bufio.NewReaderSize(socket, 8<<10)}, false, nil
}

func (p *ConnectionPool) release(target *server, current *connection) {
	if p.openCount.Load() > maxKeptCount {
		p.closeConnection(current)
		return
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.idle = append(target.idle, current)
}

func (p *ConnectionPool) closeConnection(current *connection) {
	current.Close()
	p.openCount.Add(-1)
}

// CloseIdle closes the connections that are not in use.
func (p *ConnectionPool) CloseIdle() {
	for _, target := range p.servers.Range {
		for current := target.(*server).takeIdle(); current != nil; current = target.(*server).takeIdle() {
			p.closeConnection(current)
		}
	}
}
