package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	// defaultStallTimeout is how long a body may pause, and how far it may fall behind minUploadRate.
	defaultStallTimeout = 15 * time.Second
	// minUploadRate is in bytes per second.
	minUploadRate = 32 << 10

	maxDiscardBytes = 4 * record.MaxSize
	discardTimeout  = time.Second
)

// consumeBody reads a body of at most maxBytes and passes it to consume, which may keep it.
// The body counts against the upload budget until consume returns.
func (g *Gateway) consumeBody(w http.ResponseWriter, r *http.Request, maxBytes int64, consume func(body []byte) error) error {
	if r.ContentLength > maxBytes {
		discardBody(w, r)
		return newError(schema.CodeTooLarge, "body has %d bytes, the limit is %d bytes", r.ContentLength, maxBytes)
	}
	cost := max(r.ContentLength, minRequestBytes)
	if r.ContentLength < 0 {
		cost = maxBytes
	}
	if !g.uploadBudget.TryAcquire(cost) {
		discardBody(w, r)
		return newError(schema.CodeBusy, "uploads in progress fill the budget of %d bytes", budgetBytes)
	}
	defer g.uploadBudget.Release(cost)
	body, err := g.readBody(w, r, maxBytes)
	if err != nil {
		return err
	}
	return consume(body)
}

func (g *Gateway) readBody(w http.ResponseWriter, r *http.Request, maxBytes int64) (body []byte, err error) {
	reader := &deadlineReader{body: r.Body, controller: http.NewResponseController(w), stallTimeout: g.stallTimeout, startTime: time.Now()}
	if r.ContentLength >= 0 {
		body = make([]byte, r.ContentLength)
		_, err = io.ReadFull(reader, body)
	} else {
		body, err = io.ReadAll(io.LimitReader(reader, maxBytes+1))
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, newError(schema.CodeUploadTimeout, "after %d bytes, the body paused for %v or was slower than %d bytes/s", reader.byteCount, g.stallTimeout, minUploadRate)
	case err != nil:
		return nil, newError(schema.CodeBadRequest, "body is incomplete after %d bytes: %v", reader.byteCount, err)
	case int64(len(body)) > maxBytes:
		discardBody(w, r)
		return nil, newError(schema.CodeTooLarge, "body exceeds the limit of %d bytes", maxBytes)
	}
	return body, nil
}

// decodeJSON parses body, which may start with a byte order mark.
func decodeJSON(body []byte, document any) error {
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), document); err != nil {
		return newError(schema.CodeBadRequest, "parse JSON body: %v", err)
	}
	return nil
}

// discardBody precedes a refusal. A client that sends its whole body before it reads would otherwise get a
// connection reset instead of the response. A client that awaits "100 Continue" has sent no body.
func discardBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength == 0 {
		return
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(discardTimeout))
	if r.ContentLength <= maxDiscardBytes && r.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, r.Body, maxDiscardBytes)
	}
}

// deadlineReader fails with os.ErrDeadlineExceeded once body pauses for stallTimeout or falls that far behind minUploadRate.
type deadlineReader struct {
	body         io.Reader
	controller   *http.ResponseController
	stallTimeout time.Duration
	startTime    time.Time
	byteCount    int64
}

func (r *deadlineReader) Read(destination []byte) (int, error) {
	creditedTime := min(time.Since(r.startTime), time.Duration(r.byteCount)*time.Second/minUploadRate)
	_ = r.controller.SetReadDeadline(r.startTime.Add(creditedTime + r.stallTimeout))
	count, err := r.body.Read(destination)
	r.byteCount += int64(count)
	return count, err
}
