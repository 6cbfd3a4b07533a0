package gateway

import (
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/gateway/schema"
)

// serveContent is http.ServeContent, except that it returns a refusal as an error, without the headers of the content.
func serveContent(w http.ResponseWriter, r *http.Request, content io.ReadSeeker) error {
	interceptor := &errorInterceptor{ResponseWriter: w}
	if http.ServeContent(interceptor, r, "", time.Time{}, content); interceptor.errorStatus == 0 {
		return nil
	}
	for _, name := range []string{"Etag", "Repr-Digest", "Content-Disposition"} {
		w.Header().Del(name)
	}
	switch interceptor.errorStatus {
	case http.StatusPreconditionFailed:
		return newError(schema.CodePreconditionFailed, "If-Match is %.200q, which does not list the ETag", r.Header.Get("If-Match"))
	case http.StatusRequestedRangeNotSatisfiable:
		return newError(schema.CodeRangeNotSatisfiable, "Range is %.200q, which is malformed or starts past the end", r.Header.Get("Range"))
	}
	return newError(schema.CodeInternal, "serving the content failed with status %d", interceptor.errorStatus)
}

// errorInterceptor discards a response whose status is an error.
type errorInterceptor struct {
	http.ResponseWriter
	errorStatus int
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
	if status >= http.StatusBadRequest {
		w.errorStatus = status
	} else {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *errorInterceptor) Write(data []byte) (int, error) {
	if w.errorStatus != 0 {
		return len(data), nil
	}
	return w.ResponseWriter.Write(data)
}
