package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// Causes of a failed call, for errors.Is.
var (
	// ErrNotFound is the network's answer that it has no copy of a record: 5 of its close group voted it absent, and no member objected.
	ErrNotFound = api.ErrNotFound
	// ErrUnavailable reports that too few members answered to decide. A failed write may still have stored copies.
	ErrUnavailable = api.ErrUnavailable
	// ErrGroupFull reports that too many members of the record's close group have no space.
	ErrGroupFull = api.ErrGroupFull
	// ErrRefused reports an administrative request that the node's state or the request's content rules out.
	ErrRefused = api.ErrRefused
	// ErrBusy reports that the gateway is at its limit of concurrent requests.
	ErrBusy = errors.New("gateway is busy")
	// ErrQuotaExceeded reports an upload past a quota. StatusError.RetryAfter is the time until it may succeed.
	ErrQuotaExceeded = errors.New("quota exceeded")
	// ErrWithheld reports a record on the gateway's denylist.
	ErrWithheld = errors.New("record is withheld by this gateway")
	// ErrTooLarge reports a record or request above the size limit.
	ErrTooLarge = errors.New("size limit exceeded")
	// ErrUnauthorized reports a missing or wrong token, or a gateway that does not accept this client.
	ErrUnauthorized = errors.New("not authorized")
	// ErrRetryTimeout accompanies the last failure of a call that has been retried for the time of WithRetryTimeout.
	ErrRetryTimeout = errors.New("gave up")
	// ErrHashMismatch reports bytes that do not hash to their key.
	ErrHashMismatch = errors.New("hash mismatch")
)

var causeByCode = map[schema.Code]error{
	schema.CodeNotFound:      ErrNotFound,
	schema.CodeUnavailable:   ErrUnavailable,
	schema.CodeGroupFull:     ErrGroupFull,
	schema.CodeRefused:       ErrRefused,
	schema.CodeBusy:          ErrBusy,
	schema.CodeQuotaExceeded: ErrQuotaExceeded,
	schema.CodeWithheld:      ErrWithheld,
	schema.CodeTooLarge:      ErrTooLarge,
	schema.CodeUnauthorized:  ErrUnauthorized,
	schema.CodeForbidden:     ErrUnauthorized,
	schema.CodeHashMismatch:  ErrHashMismatch,
}

const maxErrorBytes = 16 << 10

// StatusError is a response with a status other than 2xx. It wraps one of the Err values only if a gateway sent it,
// so the 404 of a proxy or of a wrong URL is never ErrNotFound.
type StatusError struct {
	StatusCode int
	Message    string
	// RetryAfter is zero if the response has no Retry-After header.
	RetryAfter time.Duration
	// AwaitedMembers are the members of the record's close group that gave no receipt or vote, if the gateway names them.
	AwaitedMembers []Position
	cause          error
}

func newStatusError(statusCode int, document schema.Error) *StatusError {
	return &StatusError{StatusCode: statusCode, Message: document.Message, AwaitedMembers: document.AwaitedMembers, cause: causeByCode[document.Code]}
}

func (e *StatusError) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Message, e.StatusCode) }

// Unwrap returns one of the Err values, or nil.
func (e *StatusError) Unwrap() error { return e.cause }

func (e *StatusError) isRetryable() bool {
	switch e.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return e.RetryAfter <= maxRetryAfter
	}
	return errors.Is(e.cause, ErrHashMismatch)
}

func parseStatusError(response *http.Response) *StatusError {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	var document schema.Error
	if json.Unmarshal(body, &document) != nil || document.Message == "" {
		document = schema.Error{Message: describeForeignResponse(response, body)}
	}
	statusErr := newStatusError(response.StatusCode, document)
	statusErr.RetryAfter = parseRetryAfter(response.Header.Get("Retry-After"))
	return statusErr
}

// parseRetryAfter accepts a number of seconds or an HTTP date, and returns 0 for any other value.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if retryTime, err := http.ParseTime(value); err == nil {
		return max(time.Until(retryTime), 0)
	}
	return 0
}
