package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// maxRetryAfter is the longest Retry-After that the client waits for. A longer one ends the retries.
	maxRetryAfter = 5 * time.Minute
	// Within progressTimeout of a success, a 429 only means that the client has more requests in progress than the gateway's link carries.
	progressTimeout = 30 * time.Second

	// defaultRecordRetryCount applies to the calls about records. The others have no retries by default.
	defaultRecordRetryCount = 5
	// defaultDepartureTimeout is that of a real network, for a gateway that does not state it.
	defaultDepartureTimeout = 10 * time.Minute
	// defaultRetryParallelism lets repeated uploads hold a sixteenth of a gateway's budget.
	defaultRetryParallelism = 256

	// closedConnectionMessage is that of an unexported error of net/http. A tunnel whose target is down causes it, by closing each new connection.
	closedConnectionMessage = "http: server closed idle connection"
)

// WithRetries repeats a request retryCount times after a network error, a corrupt transfer or a status of 408,
// 429, 502, 503 or 504. It waits for the Retry-After time plus an exponential backoff. Zero turns all retries off.
// The default is 5 for the calls about records, which WithRetryTimeout extends, and 0 for the others.
// In a request's first 5 minutes, a 429 within 30 s of any successful request does not count towards a positive retryCount.
// Nor does one in its first 30 s while another request awaits its reply, or an interrupted attempt of Get that has received 32 KiB of new bytes.
func WithRetries(retryCount int) Option {
	return func(c *Client) { c.retryCount, c.recordRetryCount = retryCount, retryCount }
}

// WithRetryTimeout sets how long the calls about records go on retrying while a close group is unavailable, or while a gateway that has
// answered before is unreachable or busy. The default is 1.5 departure timeouts of the network, normally 15 minutes, within which it
// replaces silent members. Zero leaves only the retries of WithRetries.
func WithRetryTimeout(timeout time.Duration) Option {
	return func(c *Client) { c.retryTimeout = &timeout }
}

// WithRetryParallelism bounds the repeated uploads of failed records that are in progress. A record counts once per 64 KiB. The default is 256.
func WithRetryParallelism(uploadCount int) Option {
	return func(c *Client) { c.retryParallelism = max(uploadCount, 1) }
}

// WithBackpressureTimeout replaces the 5 minutes of WithRetries. A gateway admits retries in no order, so a request can wait for many later ones.
// Only a caller with a finite number of requests should remove that bound.
func WithBackpressureTimeout(timeout time.Duration) Option {
	return func(c *Client) { c.backpressureTimeout = timeout }
}

func (c *Client) getRetryTimeout() time.Duration {
	switch {
	case c.recordRetryCount <= 0:
		return 0
	case c.retryTimeout != nil:
		return *c.retryTimeout
	}
	return cmp.Or(time.Duration(c.departureSeconds.Load())*time.Second, defaultDepartureTimeout) * 3 / 2
}

// isRetryExhausted reports whether a call about records must give up after failureCount temporary failures since firstFailedAt.
func (c *Client) isRetryExhausted(failureCount int, firstFailedAt time.Time) bool {
	return failureCount > c.recordRetryCount && time.Since(firstFailedAt) >= c.getRetryTimeout()
}

func (c *Client) wrapExhaustedError(err error) error {
	if timeout := c.getRetryTimeout(); timeout > 0 {
		return fmt.Errorf("%w after %v: %w", ErrRetryTimeout, timeout, err)
	}
	return err
}

// observeResponse notes what response shows about the gateway.
func (c *Client) observeResponse(response *http.Response) {
	if seconds, err := strconv.ParseUint(response.Header.Get(schema.DepartureTimeoutHeader), 10, 31); err == nil {
		c.departureSeconds.Store(int64(seconds))
		c.hasGatewayAnswered.Store(true)
	}
}

// isGatewayOutage reports whether err shows a gateway that is unreachable or busy. Other failures, such as a corrupt transfer or a wrong certificate, do not end with time.
func isGatewayOutage(err error) bool {
	if statusErr, ok := errors.AsType[*StatusError](err); ok {
		return statusErr.StatusCode >= http.StatusTooManyRequests && !errors.Is(err, ErrQuotaExceeded)
	}
	_, isSocketError := errors.AsType[*net.OpError](err)
	netErr, isNetError := errors.AsType[net.Error](err)
	return isSocketError || isNetError && netErr.Timeout() || errors.Is(err, ErrBusy) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) ||
		strings.HasSuffix(err.Error(), closedConnectionMessage)
}

// send performs call, and repeats it after a failure that concerns the whole request. It blocks the caller meanwhile, whose other requests would fail too.
func (c *Client) send(ctx context.Context, call request) error {
	retryCount, backoff, startedAt := c.retryCount, minRetryDelay, time.Now()
	if call.scope != scopeNode {
		retryCount = c.recordRetryCount
	}
	var firstFailedAt time.Time
	var wait *Wait
	defer func() {
		if wait != nil {
			c.gatewayWait.CompareAndSwap(wait, nil)
		}
	}()
	// otherFailureCount is the latest consecutive failures that show no outage. One such failure must not end the wait for an outage.
	for failureCount, otherFailureCount := 0, 0; ; {
		c.pendingCount.Add(1)
		isRetryable, err := c.sendOnce(ctx, call)
		c.pendingCount.Add(-1)
		if err == nil {
			c.recordSuccess()
			return nil
		}
		statusErr, isResponse := errors.AsType[*StatusError](err)
		if isResponse && call.scope == scopeRecord && (errors.Is(err, ErrUnavailable) || len(statusErr.AwaitedMembers) > 0) {
			return markTemporary(err)
		}
		if _, hasProgressed := errors.AsType[progressError](err); hasProgressed && retryCount > 0 {
			failureCount, backoff, startedAt = 0, minRetryDelay, time.Now()
		} else if retryCount == 0 || !c.isBackpressure(err, startedAt) || time.Since(startedAt) > c.backpressureTimeout {
			if failureCount++; failureCount == 1 {
				firstFailedAt = time.Now()
			}
		}
		if !isRetryable || errors.Is(err, ctx.Err()) {
			return err
		}
		if otherFailureCount++; failureCount == 0 || isGatewayOutage(err) {
			otherFailureCount = 0
		}
		switch {
		case call.scope == scopeNode || otherFailureCount > retryCount || !c.hasGatewayAnswered.Load(): // A gateway that has never answered may be a mistyped URL.
			if failureCount > retryCount {
				return err
			}
		case c.isRetryExhausted(failureCount, firstFailedAt):
			c.hasGatewayAnswered.Store(false) // Otherwise each later request would wait as long again.
			return c.wrapExhaustedError(err)
		case failureCount > otherFailureCount:
			wait = &Wait{Err: err, Since: firstFailedAt}
			c.gatewayWait.Store(wait)
		}
		delay := backoff/2 + rand.N(backoff/2)
		if isResponse {
			delay += statusErr.RetryAfter
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting to retry after: %w", ctx.Err(), err)
		}
		backoff = min(2*backoff, maxRetryDelay)
	}
}

func (c *Client) recordSuccess() {
	c.lastSuccessAt.Store(new(time.Now()))
	c.hasGatewayAnswered.Store(true)
}

// isBackpressure reports whether err, of a request from startedAt, is a 429 that the client's other requests explain.
func (c *Client) isBackpressure(err error, startedAt time.Time) bool {
	if statusErr, ok := errors.AsType[*StatusError](err); !ok || statusErr.StatusCode != http.StatusTooManyRequests {
		return false
	}
	lastSuccessAt := c.lastSuccessAt.Load()
	return lastSuccessAt != nil && time.Since(*lastSuccessAt) < progressTimeout || c.pendingCount.Load() > 0 && time.Since(startedAt) < progressTimeout
}

// Wait describes failed records, or requests, that the client is retrying.
type Wait struct {
	// RecordCount is zero if the client waits for the gateway itself.
	RecordCount int
	// Members are those that the records await, if the gateway has named any.
	Members []Position
	// Err is the latest failure of the record that has waited longest, which is from Since. Its retries end at Deadline.
	Err             error
	Since, Deadline time.Time
}

// ListWaits returns what the client's calls are waiting for, longest first. Records that await the same members share one element.
func (c *Client) ListWaits() (waits []Wait) {
	var all []Wait
	for _, listWaits := range c.waitListers {
		all = append(all, listWaits()...)
	}
	if wait := c.gatewayWait.Load(); wait != nil {
		all = append(all, *wait)
	}
	slices.SortFunc(all, func(a, b Wait) int { return a.Since.Compare(b.Since) })
	for _, wait := range all {
		index := slices.IndexFunc(waits, func(other Wait) bool {
			return (other.RecordCount > 0) == (wait.RecordCount > 0) && slices.Equal(other.Members, wait.Members)
		})
		if wait.Deadline = wait.Since.Add(c.getRetryTimeout()); index < 0 {
			waits = append(waits, wait)
		} else {
			waits[index].RecordCount++
		}
	}
	return waits
}
