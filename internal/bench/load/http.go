package load

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/rawio"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// RequestTimeout exceeds the 30 seconds within which a gateway answers.
const RequestTimeout = 35 * time.Second

// maxIdleCount keeps the connections that a burst opened from using up the file descriptors.
const maxIdleCount = 3072

// maxCopiedBodySize is the largest body that is sent in one write with its header.
const maxCopiedBodySize = 32 << 10

// StatusError is a response whose status code is not 2xx.
type StatusError struct {
	Code int
	Body string
}

func (e *StatusError) Error() string { return fmt.Sprintf("HTTP status %d: %.200s", e.Code, e.Body) }

// ConnectionPool sends HTTP/1.1 requests over kept-alive connections, on the calling goroutine.
// http.Transport passes each request through two more goroutines, which takes CPU from the nodes under test.
// The zero value is ready for concurrent use.
type ConnectionPool struct {
	mutex     sync.Mutex
	idle      map[string][]*connection // by base URL
	idleCount int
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
	for {
		current, isReused, err := p.acquire(request.BaseURL)
		if err != nil {
			return nil, err
		}
		response, err := current.exchange(request)
		if err != nil {
			current.Close()
			var networkError net.Error
			if isTimeout := errors.As(err, &networkError) && networkError.Timeout(); isReused && !isTimeout {
				continue // the server closed an idle connection
			}
			return nil, err
		}
		body := bytes.NewBuffer(slices.Grow(buffer[:0], int(min(response.ContentLength, record.MaxSize))+bytes.MinRead+1))
		_, err = body.ReadFrom(io.LimitReader(response.Body, record.MaxSize+1))
		if err != nil || response.Close || body.Len() > record.MaxSize {
			current.Close()
		} else {
			p.release(request.BaseURL, current)
		}
		if err == nil && response.StatusCode/100 != 2 {
			err = &StatusError{Code: response.StatusCode, Body: string(bytes.TrimSpace(body.Bytes()))}
		}
		return body.Bytes(), err
	}
}

func (c *connection) exchange(request Request) (*http.Response, error) {
	c.header = c.header[:0]
	for _, part := range [...]string{request.Method, " ", c.base.Path, request.Path, " HTTP/1.1\r\nHost: ", c.base.Host,
		"\r\nContent-Length: ", strconv.Itoa(len(request.Body)), "\r\n", request.Headers, "\r\n"} {
		c.header = append(c.header, part...)
	}
	if err := c.SetDeadline(time.Now().Add(RequestTimeout)); err != nil {
		return nil, err
	}
	// A server may refuse a request and close before it has read the body, so a response takes precedence over a write error.
	writeError := c.writeRequest(request.Body)
	response, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return nil, errors.Join(writeError, err)
	}
	response.Close = response.Close || writeError != nil
	return response, nil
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

func (p *ConnectionPool) acquire(baseURL string) (current *connection, isReused bool, err error) {
	p.mutex.Lock()
	if idle := p.idle[baseURL]; len(idle) > 0 {
		current, p.idle[baseURL] = idle[len(idle)-1], idle[:len(idle)-1]
		p.idleCount--
	}
	p.mutex.Unlock()
	if current != nil {
		return current, true, nil
	}
	base, err := url.Parse(baseURL)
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
	return &connection{Conn: socket, base: base, reader: bufio.NewReaderSize(socket, 8<<10)}, false, nil
}

func (p *ConnectionPool) release(baseURL string, current *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idleCount == maxIdleCount {
		current.Close()
		return
	}
	p.idleCount++
	if p.idle == nil {
		p.idle = map[string][]*connection{}
	}
	p.idle[baseURL] = append(p.idle[baseURL], current)
}

// CloseIdle closes the connections that are not in use.
func (p *ConnectionPool) CloseIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, idle := range p.idle {
		for _, current := range idle {
			current.Close()
		}
	}
	p.idle, p.idleCount = nil, 0
}
