package gateway

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// serveContent is http.ServeContent, except that it returns a refusal, or a failure before the first byte, as an error, without the headers of the content.
func serveContent(w http.ResponseWriter, r *http.Request, content io.ReadSeeker) error {
	normalizeRange(r.Header)
	interceptor, reader := &errorInterceptor{ResponseWriter: w}, &errorRecorder{ReadSeeker: content}
	http.ServeContent(interceptor, r, "", time.Time{}, reader)
	readErr := reader.err.Load()
	if interceptor.isCommitted || interceptor.status < http.StatusBadRequest && readErr == nil {
		interceptor.commitHeader()
		return nil
	}
	for _, name := range []string{"Etag", "Repr-Digest", "Content-Disposition", "Content-Length"} {
		w.Header().Del(name)
	}
	switch {
	case readErr != nil:
		w.Header().Del("Content-Range")
		return *readErr
	case interceptor.status == http.StatusPreconditionFailed:
		return newError(schema.CodePreconditionFailed, "If-Match is %.200q, which does not list the ETag", r.Header.Get("If-Match"))
	case interceptor.status == http.StatusRequestedRangeNotSatisfiable:
		return newError(schema.CodeRangeNotSatisfiable, "Range is %.200q, which is malformed or starts past the end", r.Header.Get("Range"))
	}
	return newError(schema.CodeInternal, "serving the content failed with status %d", interceptor.status)
}

// normalizeRange follows RFC 9110, 14.1 and 14.2, unlike ServeContent: a unit is case-insensitive, and an unknown one is ignored.
func normalizeRange(header http.Header) {
	unit, ranges, hasUnit := strings.Cut(header.Get("Range"), "=")
	if hasUnit && strings.EqualFold(unit, "bytes") {
		header.Set("Range", "bytes="+ranges)
	} else if hasUnit {
		header.Del("Range")
	}
}

// errorRecorder keeps the error of a read, which ServeContent discards. For several ranges, that reads in a goroutine.
type errorRecorder struct {
	io.ReadSeeker
	err atomic.Pointer[error]
}

func (r *errorRecorder) Read(destination []byte) (int, error) {
	count, err := r.ReadSeeker.Read(destination)
	if err != nil && err != io.EOF { //nolint:errorlint // A failed fetch may wrap io.EOF.
		r.err.Store(&err)
	}
	return count, err
}

// errorInterceptor discards a response whose status is an error, and holds any other status back until the first byte.
type errorInterceptor struct {
	http.ResponseWriter
	status      int
	isCommitted bool
}

func (w *errorInterceptor) WriteHeader(status int) {
	// ServeContent answers a suffix of no bytes with an invalid Content-Range. RFC 9110 lets only empty content satisfy it.
	if header := w.Header(); status == http.StatusPartialContent && header.Get("Content-Length") == "0" {
		if _, size, _ := strings.Cut(header.Get("Content-Range"), "/"); size == "0" {
			status = http.StatusOK
			header.Del("Content-Range")
		} else {
			status = http.StatusRequestedRangeNotSatisfiable
			header.Set("Content-Range", "bytes */"+size)
		}
	}
	w.status = status
}

func (w *errorInterceptor) commitHeader() {
	if !w.isCommitted {
		w.isCommitted = true
		w.ResponseWriter.WriteHeader(w.status)
	}
}

func (w *errorInterceptor) Write(data []byte) (int, error) {
	if w.status >= http.StatusBadRequest {
		return len(data), nil
	}
	w.commitHeader()
	return w.ResponseWriter.Write(data)
}
