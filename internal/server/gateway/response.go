package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// Header values that all responses share, so that setting one allocates nothing.
var (
	noSniff          = []string{"nosniff"}
	noStore          = []string{"no-store"}
	immutableCaching = []string{"public, max-age=31536000, immutable"}
	sandboxPolicy    = []string{"sandbox allow-downloads"}
	byteRanges       = []string{"bytes"}
	binaryType       = []string{"application/octet-stream"}
	htmlType         = []string{"text/html; charset=utf-8"}
	jsonType         = []string{"application/json"}
	textType         = []string{"text/plain; charset=utf-8"}
)

var statusByCode = map[schema.Code]int{
	schema.CodeBadRequest:           http.StatusBadRequest,
	schema.CodeHashMismatch:         http.StatusBadRequest,
	schema.CodeUnauthorized:         http.StatusUnauthorized,
	schema.CodeForbidden:            http.StatusForbidden,
	schema.CodeNotFound:             http.StatusNotFound,
	schema.CodeUploadTimeout:        http.StatusRequestTimeout,
	schema.CodeRefused:              http.StatusConflict,
	schema.CodePreconditionFailed:   http.StatusPreconditionFailed,
	schema.CodeRangeNotSatisfiable:  http.StatusRequestedRangeNotSatisfiable,
	schema.CodeTooLarge:             http.StatusRequestEntityTooLarge,
	schema.CodeUnsupportedMediaType: http.StatusUnsupportedMediaType,
	schema.CodeBusy:                 http.StatusTooManyRequests,
	schema.CodeQuotaExceeded:        http.StatusTooManyRequests,
	schema.CodeWithheld:             http.StatusUnavailableForLegalReasons,
	schema.CodeInternal:             http.StatusInternalServerError,
	schema.CodeUnavailable:          http.StatusServiceUnavailable,
	schema.CodeGroupFull:            http.StatusInsufficientStorage,
}

// requestError is an error that the gateway itself has classified.
type requestError struct {
	Code    schema.Code
	Message string
	// retryDelay, if above one second, is the Retry-After of a temporary refusal.
	retryDelay time.Duration
}

func (e *requestError) Error() string { return e.Message }

func newError(code schema.Code, format string, arguments ...any) error {
	return newDelayedError(code, 0, format, arguments...)
}

func newDelayedError(code schema.Code, retryDelay time.Duration, format string, arguments ...any) error {
	return &requestError{Code: code, Message: fmt.Sprintf(format, arguments...), retryDelay: retryDelay}
}

// getRetrySeconds returns the Retry-After of the temporary refusal err.
func getRetrySeconds(err error) int {
	var delay time.Duration
	if classified, ok := errors.AsType[*requestError](err); ok {
		delay = classified.retryDelay
	} else if refusal, ok := errors.AsType[*api.AllowanceError](err); ok {
		delay = refusal.RetryDelay
	}
	return max(1, int(math.Ceil(delay.Seconds())))
}

func classifyError(err error) schema.Code {
	if classified, ok := errors.AsType[*requestError](err); ok {
		return classified.Code
	} else if _, ok := errors.AsType[*api.AllowanceError](err); ok {
		return schema.CodeQuotaExceeded
	}
	switch {
	case errors.Is(err, api.ErrUnavailable), errors.Is(err, api.ErrMemberUnavailable), errors.Is(err, context.Canceled):
		return schema.CodeUnavailable
	case errors.Is(err, api.ErrNotFound), errors.Is(err, api.ErrNoLogFile), errors.Is(err, tree.ErrNoEntry):
		return schema.CodeNotFound
	case errors.Is(err, api.ErrTooLargeForBatch):
		return schema.CodeTooLarge
	case errors.Is(err, tree.ErrInvalid):
		return schema.CodeBadRequest
	case errors.Is(err, api.ErrBusy):
		return schema.CodeBusy
	case errors.Is(err, api.ErrGroupFull):
		return schema.CodeGroupFull
	case errors.Is(err, api.ErrRefused):
		return schema.CodeRefused
	}
	return schema.CodeInternal
}

// writeError sends err as the response. It does nothing if err is nil.
func (g *Gateway) writeError(w http.ResponseWriter, r *http.Request, err error) {
	if err == nil {
		return
	}
	code := classifyError(err)
	g.metrics.errors.WithLabelValues(string(code)).Inc()
	switch code {
	case schema.CodeBusy, schema.CodeUnavailable, schema.CodeQuotaExceeded:
		w.Header().Set("Retry-After", strconv.Itoa(getRetrySeconds(err)))
	case schema.CodeUnauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case schema.CodeInternal:
		g.logger.Error("gateway request failed", "method", r.Method, "path", r.URL.Path, "error", err)
	}
	message := string(g.access.redactHosts(w, r, []byte(err.Error())))
	hint := ""
	if code == schema.CodeNotFound && strings.HasPrefix(r.URL.Path, recordPathPrefix) {
		hint = absentKeyHint
	}
	if status := statusByCode[code]; isFromBrowser(r) {
		page := errorPage{Title: http.StatusText(status), Advice: cmp.Or(hint, adviceByCode[code]), Message: message, DepositURL: formatDepositURL(r)}
		_ = writePage(w, status, "error", page) // The client has gone.
		return
	}
	_ = writeJSON(w, statusByCode[code], schema.Error{Code: code, Message: message, Hint: hint, AwaitedMembers: api.ListAwaitedMembers(err)}) // Strings always encode.
}

// writeJSON returns an error only if document cannot be encoded. A failed write means that the client has gone.
func writeJSON(w http.ResponseWriter, status int, document any) error {
	body, err := encodeJSON(document)
	if err != nil {
		return err
	}
	writeBody(w, status, jsonType, body)
	return nil
}

// replaceNil returns an empty slice for nil, which JSON encodes as [] instead of null.
func replaceNil[Slice ~[]Element, Element any](elements Slice) Slice {
	if elements == nil {
		return Slice{}
	}
	return elements
}

func writeBody(w http.ResponseWriter, status int, contentType []string, body []byte) {
	header := w.Header()
	header["Content-Type"], header["Cache-Control"] = contentType, noStore
	w.WriteHeader(status)
	_, _ = w.Write(body)
}
