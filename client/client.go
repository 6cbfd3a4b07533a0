// Package client stores and reads records through a Fenwick node's HTTP gateway.
//
// The client computes every key itself and verifies every record that it reads, so a faulty gateway cannot make it
// return wrong bytes. Acknowledgements, proof counts and status documents are the gateway's word.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// maxIdleConnections equals the number of reads that a gateway serves at once.
	maxIdleConnections = 4096
	// transportBufferSize lets a small record and its header pass in one system call.
	transportBufferSize = 16 << 10
	dialTimeout         = 10 * time.Second
	// responseHeaderTimeout exceeds the 30 s within which a node answers.
	responseHeaderTimeout = 45 * time.Second
	// minUploadRate is the gateway's, in bytes per second.
	minUploadRate = 32 << 10
	// idleTimeout is below the gateway's, so that the client closes an idle connection first.
	idleTimeout = 90 * time.Second
	// transferTimeout bounds one attempt, and restarts after each progressBytes of the response. It exceeds the gateway's own limits.
	transferTimeout = 4 * time.Minute
	progressBytes   = 256 << 10

	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// maxRetryAfter is the longest Retry-After that the client waits for. A longer one ends the retries.
	maxRetryAfter = 5 * time.Minute
	// Within progressTimeout of a success, a 429 only means that the client has more requests in progress than the gateway's link carries.
	progressTimeout = 30 * time.Second
)

// Client calls one gateway. It is safe for concurrent use and reuses its connections.
type Client struct {
	baseURL    string
	httpClient *http.Client
	// defaultTransport is that of httpClient, unless WithHTTPClient has replaced it.
	defaultTransport    *http.Transport
	hasCustomHTTPClient bool
	authorization       string
	retryCount          int
	// backpressureTimeout is the age of a request from which each of its 429s counts towards retryCount.
	backpressureTimeout time.Duration
	// stallTimeout bounds one read of a stream.
	stallTimeout time.Duration
	// lastSuccessAt is also set by each progressBytes of a successful response.
	lastSuccessAt atomic.Pointer[time.Time]
	// pendingCount is the attempts that await their reply.
	pendingCount atomic.Int64
}

// Option configures a Client.
type Option func(*Client)

// WithToken sends token with writes and administrative requests. An empty token sends none.
func WithToken(token string) Option {
	return func(c *Client) {
		if c.authorization = ""; token != "" {
			c.authorization = "Bearer " + token
		}
	}
}

// WithRetries repeats a request up to retryCount times after a network error, a corrupt transfer or a status of 408,
// 429, 502, 503 or 504. It waits for the Retry-After time plus an exponential backoff. The default is no retries.
// In a request's first 5 minutes, a 429 within 30 s of any successful request does not count towards a positive retryCount.
// Nor does one in its first 30 s while another request awaits its reply, or an interrupted attempt of Get that has received 32 KiB of new bytes.
func WithRetries(retryCount int) Option { return func(c *Client) { c.retryCount = retryCount } }

// WithBackpressureTimeout replaces the 5 minutes of WithRetries. A gateway admits retries in no order, so a request can wait for many later ones.
// Only a caller with a finite number of requests should remove that bound.
func WithBackpressureTimeout(timeout time.Duration) Option {
	return func(c *Client) { c.backpressureTimeout = timeout }
}

// WithMaxConnections makes the default HTTP client queue its requests while it has connectionCount connections.
func WithMaxConnections(connectionCount int) Option {
	return func(c *Client) { c.defaultTransport.MaxConnsPerHost = connectionCount }
}

// WithTransportWrapper makes the default HTTP client send its requests through what wrap returns for its transport.
func WithTransportWrapper(wrap func(*http.Transport) http.RoundTripper) Option {
	return func(c *Client) { c.httpClient.Transport = wrap(c.defaultTransport) }
}

// WithHTTPClient replaces the default HTTP client.
func WithHTTPClient(httpClient *http.Client) Option {
	return func(c *Client) { c.httpClient, c.hasCustomHTTPClient = httpClient, true }
}

// New returns a client of the gateway at gatewayURL, such as "http://127.0.0.1:7480". The scheme defaults to http.
func New(gatewayURL string, options ...Option) (*Client, error) {
	gatewayURL = strings.TrimSpace(gatewayURL)
	if !strings.Contains(gatewayURL, "://") {
		gatewayURL = "http://" + gatewayURL
	}
	parsed, err := url.Parse(gatewayURL)
	if err != nil {
		return nil, fmt.Errorf("invalid gateway URL: %w", err)
	}
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, fmt.Errorf("invalid gateway URL %q: expected http://HOST:PORT or https://HOST:PORT", parsed.Redacted())
	}
	c := &Client{
		baseURL:             strings.TrimRight(parsed.String(), "/"),
		stallTimeout:        transferTimeout,
		backpressureTimeout: maxRetryAfter,
		defaultTransport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout: dialTimeout,
			IdleConnTimeout:     idleTimeout,
			MaxIdleConnsPerHost: maxIdleConnections,
			ReadBufferSize:      transportBufferSize,
			WriteBufferSize:     transportBufferSize,
			DisableCompression:  true,
		},
	}
	c.httpClient = &http.Client{Transport: c.defaultTransport, CheckRedirect: checkRedirect}
	for _, option := range options {
		option(c)
	}
	return c, nil
}

// URL returns the gateway's URL.
func (c *Client) URL() string { return c.baseURL }

// Close closes the idle connections. The client stays usable.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// request is one call of the gateway.
type request struct {
	method, path string
	body         []byte
	// isStream applies transferTimeout to each read of a response of unbounded length. It is not retried once consume has started.
	isStream bool
	// consume, if set, reads a successful response.
	consume func(*http.Response) error
	// download, if set, selects the range of each attempt.
	download *recordDownload
}

// send performs call, with retries.
func (c *Client) send(ctx context.Context, call request) error {
	backoff, startedAt := minRetryDelay, time.Now()
	for failureCount := 0; ; {
		c.pendingCount.Add(1)
		isRetryable, err := c.sendOnce(ctx, call)
		c.pendingCount.Add(-1)
		if err == nil {
			c.recordSuccess()
			return nil
		}
		if _, hasProgressed := errors.AsType[progressError](err); hasProgressed && c.retryCount > 0 {
			failureCount, backoff, startedAt = 0, minRetryDelay, time.Now()
		} else if c.retryCount == 0 || !c.isBackpressure(err, startedAt) || time.Since(startedAt) > c.backpressureTimeout {
			failureCount++
		}
		if !isRetryable || failureCount > c.retryCount || errors.Is(err, ctx.Err()) {
			return err
		}
		delay := backoff/2 + rand.N(backoff/2)
		if statusErr, ok := errors.AsType[*StatusError](err); ok {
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

func (c *Client) recordSuccess() { c.lastSuccessAt.Store(new(time.Now())) }

// isBackpressure reports whether err, of a request from startedAt, is a 429 that the client's other requests explain.
func (c *Client) isBackpressure(err error, startedAt time.Time) bool {
	if statusErr, ok := errors.AsType[*StatusError](err); !ok || statusErr.StatusCode != http.StatusTooManyRequests {
		return false
	}
	lastSuccessAt := c.lastSuccessAt.Load()
	return lastSuccessAt != nil && time.Since(*lastSuccessAt) < progressTimeout || c.pendingCount.Load() > 0 && time.Since(startedAt) < progressTimeout
}

func (c *Client) sendOnce(ctx context.Context, call request) (isRetryable bool, err error) {
	ctx, cancelStream := context.WithCancelCause(ctx)
	defer cancelStream(nil)
	var timer *time.Timer
	if !call.isStream {
		timer = time.AfterFunc(transferTimeout, func() { cancelStream(context.DeadlineExceeded) })
		defer timer.Stop()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, call.method, c.baseURL+call.path, bytes.NewReader(call.body))
	if err != nil {
		return false, err
	}
	if call.method != http.MethodGet {
		// Every request is idempotent. This entry is not sent; it lets net/http resend on a stale pooled connection.
		httpRequest.Header["Idempotency-Key"] = nil
		if c.authorization != "" {
			httpRequest.Header.Set("Authorization", c.authorization)
		}
	}
	if call.download != nil {
		call.download.setRange(httpRequest.Header)
	}
	response, err := c.sendWithHeaderTimeout(httpRequest, cancelStream)
	if err != nil {
		return true, err
	}
	if call.isStream {
		response.Body = stallGuard{response.Body, c.stallTimeout, cancelStream}
	} else {
		response.Body = &progressReader{ReadCloser: response.Body, timer: timer, onProgress: c.recordSuccess}
	}
	defer func() {
		// Only a connection whose response was read to the end is reused.
		_, _ = io.CopyN(io.Discard, response.Body, maxErrorBytes)
		response.Body.Close()
	}()
	if response.StatusCode/100 != 2 {
		statusErr := parseStatusError(response)
		return statusErr.isRetryable() || call.download != nil && call.download.handleRefusal(), statusErr
	}
	if err := checkGatewayResponse(call.method, response); err != nil {
		return false, err
	}
	if call.consume != nil {
		if err := call.consume(response); err != nil {
			return !call.isStream, fmt.Errorf("%s %s: %w", call.method, httpRequest.URL.Redacted(), err)
		}
	}
	return false, nil
}

// sendWithHeaderTimeout calls cancel if the response is overdue. A written body may still be in the buffers of a socket or a tunnel,
// so the timeout includes its transfer at minUploadRate. A client from WithHTTPClient has its own timeouts.
func (c *Client) sendWithHeaderTimeout(httpRequest *http.Request, cancel context.CancelCauseFunc) (*http.Response, error) {
	if c.hasCustomHTTPClient {
		return c.httpClient.Do(httpRequest)
	}
	timeout := responseHeaderTimeout + time.Duration(httpRequest.ContentLength)*time.Second/minUploadRate
	var isFinished atomic.Bool // A response can precede the end of the write.
	timer := time.AfterFunc(math.MaxInt64, func() {
		if !isFinished.Load() {
			cancel(&net.OpError{Op: fmt.Sprintf("no response headers within %v", timeout.Round(time.Second)), Err: context.DeadlineExceeded})
		}
	})
	defer timer.Stop()
	defer isFinished.Store(true)
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { timer.Reset(timeout) }}
	return c.httpClient.Do(httpRequest.WithContext(httptrace.WithClientTrace(httpRequest.Context(), trace)))
}

// maxDocumentBytes bounds a JSON response. A table of 40,000 members on 32 rings takes about 130 MiB.
const maxDocumentBytes = 512 << 20

// sendForJSON performs a request whose response is a Document.
func sendForJSON[Document any](ctx context.Context, c *Client, method, path string, body []byte) (document Document, err error) {
	err = c.send(ctx, request{method: method, path: path, body: body, consume: func(response *http.Response) error {
		var decoded Document
		if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(&decoded); err != nil {
			return fmt.Errorf("parse JSON response: %w", err)
		}
		document = decoded
		return nil
	}})
	return document, err
}
