// Package client stores and reads records through a Fenwick node's HTTP gateway.
//
// The client computes every key itself and verifies every record that it reads, so a faulty gateway cannot make it
// return wrong bytes. Acknowledgements, proof counts and status documents are the gateway's word.
//
// The calls about records outlast a stalled close group and a restart of the gateway: see WithRetryTimeout. Each has a Start form,
// which returns after the first attempt and calls report once for each record, at once or after its retries, so that the caller can go on
// with other records. If a Start form returns an error, it reports no record. report must be safe for concurrent use.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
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

	// maxConcurrentRetries is a quarter of the checks that a gateway serves at once. It bounds each kind of batch.
	maxConcurrentRetries = 4
	// maxConcurrentReadRetries records of the largest size take a sixth of a gateway's memory for large reads.
	maxConcurrentReadRetries = 8
	// retryBatchBytes bounds a repeated batch of uploads. A record counts at least minBatchedBytes, because a gateway counts each as an upload.
	retryBatchBytes, minBatchedBytes = MaxBatchBytes / 2, 4 << 10
)

// Client calls one gateway. It is safe for concurrent use and reuses its connections.
type Client struct {
	baseURL    string
	httpClient *http.Client
	// defaultTransport is that of httpClient, unless WithHTTPClient has replaced it.
	defaultTransport    *http.Transport
	hasCustomHTTPClient bool
	authorization       string
	// recordRetryCount replaces retryCount for the calls about records. retryTimeout is nil for the default.
	retryCount, recordRetryCount, retryParallelism int
	retryTimeout                                   *time.Duration
	// backpressureTimeout is the age of a request from which each of its 429s counts towards retryCount.
	backpressureTimeout time.Duration
	// stallTimeout bounds one read of a stream.
	stallTimeout time.Duration
	// lastSuccessAt is also set by each progressBytes of a successful response.
	lastSuccessAt atomic.Pointer[time.Time]
	// pendingCount is the attempts that await their reply.
	pendingCount atomic.Int64
	// departureSeconds is zero until a response has stated it.
	departureSeconds   atomic.Int64
	hasGatewayAnswered atomic.Bool
	// gatewayWait, unless nil, is that of the latest request to fail in an outage of the gateway.
	gatewayWait atomic.Pointer[Wait]

	puts, batchPuts *retryQueue[*putItem]
	gets, batchGets *retryQueue[*getItem]
	checks          *retryQueue[*checkItem]
	receipts        *retryQueue[*receiptItem]
	waitListers     []func() []Wait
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
		recordRetryCount:    defaultRecordRetryCount,
		retryParallelism:    defaultRetryParallelism,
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
	c.createQueues()
	return c, nil
}

func (c *Client) createQueues() {
	c.puts = newRetryQueue(c, recordOperation[*putItem]{attempt: c.attemptPut, maxCount: 1, countSlots: countUploadSlots, slotCount: c.retryParallelism})
	c.batchPuts = newRetryQueue(c, recordOperation[*putItem]{
		attempt: c.attemptPutBatch, maxCount: min(c.retryParallelism, MaxBatchCount), maxSlotCount: retryBatchBytes, slotCount: c.retryParallelism * minBatchedBytes,
		countSlots: func(item *putItem) int { return max(len(item.data), minBatchedBytes) },
	})
	c.gets = newRetryQueue(c, recordOperation[*getItem]{attempt: c.attemptGet, maxCount: 1, slotCount: maxConcurrentReadRetries})
	c.batchGets = newRetryQueue(c, recordOperation[*getItem]{attempt: c.attemptGetBatch, maxCount: MaxBatchReadCount, maxSlotCount: 1, slotCount: maxConcurrentRetries})
	c.checks = newRetryQueue(c, recordOperation[*checkItem]{attempt: newCopyChecker(c).attempt, maxCount: MaxBatchCount, maxSlotCount: 1, slotCount: maxConcurrentRetries})
	c.receipts = newRetryQueue(c, recordOperation[*receiptItem]{attempt: c.attemptReceipts, maxCount: MaxBatchCount, maxSlotCount: 1, slotCount: maxConcurrentRetries})
}

// URL returns the gateway's URL.
func (c *Client) URL() string { return c.baseURL }

// Close closes the idle connections. The client stays usable.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// requestScope is what a request is about, which selects its retries.
type requestScope int

const (
	scopeNode requestScope = iota
	// For scopeRecord, a failure of the record's close group is returned at once, as a *temporaryError.
	scopeRecord
	scopeBatch
)

// request is one call of the gateway.
type request struct {
	scope        requestScope
	method, path string
	body         []byte
	// isStream applies transferTimeout to each read of a response of unbounded length. It is not retried once consume has started.
	isStream bool
	// consume, if set, reads a successful response.
	consume func(*http.Response) error
	// download, if set, selects the range of each attempt.
	download *recordDownload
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
	c.observeResponse(response)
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
		if statusErr.cause != nil {
			c.hasGatewayAnswered.Store(true)
		}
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
func sendForJSON[Document any](ctx context.Context, c *Client, method, path string, body []byte) (Document, error) {
	return sendRequestForJSON[Document](ctx, c, request{method: method, path: path, body: body})
}

// sendKeys posts keys to path, whose response is a Document.
func sendKeys[Document any](ctx context.Context, c *Client, path string, keys []Key) (Document, error) {
	body, _ := json.Marshal(schema.CheckRequest{Keys: keys}) // Keys always encode.
	return sendRequestForJSON[Document](ctx, c, request{scope: scopeBatch, method: http.MethodPost, path: path, body: body})
}

func sendRequestForJSON[Document any](ctx context.Context, c *Client, call request) (document Document, err error) {
	call.consume = func(response *http.Response) error {
		var decoded Document
		if err := json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(&decoded); err != nil {
			return fmt.Errorf("parse JSON response: %w", err)
		}
		document = decoded
		return nil
	}
	err = c.send(ctx, call)
	return document, err
}
