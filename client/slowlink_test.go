package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// newPipeClient returns a client with the default transport, each of whose connections passes one request to serve.
func newPipeClient(t *testing.T, serve func(io.Writer, *http.Request), options ...Option) *Client {
	c, err := New("127.0.0.1", append([]Option{WithRetries(0)}, options...)...)
	if err != nil {
		t.Fatal(err)
	}
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	c.defaultTransport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		servers.Go(func() {
			defer serverEnd.Close()
			if request, err := http.ReadRequest(bufio.NewReader(serverEnd)); err == nil {
				serve(serverEnd, request)
			}
		})
		return clientEnd, nil
	}
	return c
}

func TestResponseTimeoutIncludesTheTransferOfABufferedUpload(t *testing.T) {
	for _, testCase := range []struct {
		size          int
		delay         time.Duration
		expectedError error
	}{
		{MaxRecordSize, (15 + 128 + 29) * time.Second, nil},
		{MaxRecordSize, 174 * time.Second, context.DeadlineExceeded},
		{1, 44 * time.Second, nil},
		{1, 46 * time.Second, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			data := make([]byte, testCase.size)
			c := newPipeClient(t, func(w io.Writer, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				time.Sleep(testCase.delay)
				fmt.Fprintf(w, "HTTP/1.0 201 Created\r\n\r\n{\"key\":%q}", ComputeKey(data))
			})
			if _, err := c.Put(t.Context(), data); !errors.Is(err, testCase.expectedError) {
				t.Errorf("Put of %d bytes with a response after %v returned %v, expected %v", testCase.size, testCase.delay, err, testCase.expectedError)
			}
		})
	}
}

// writeTruncated answers request as a gateway does, with at most maxBytes of the body.
func writeTruncated(w io.Writer, request *http.Request, data []byte, maxBytes int) {
	recorder := httptest.NewRecorder()
	http.ServeContent(recorder, request, "", time.Time{}, bytes.NewReader(data))
	recorder.Body.Truncate(min(recorder.Body.Len(), maxBytes))
	_ = recorder.Result().Write(w) // It reports the truncation.
}

func TestGetResumesAnInterruptedDownload(t *testing.T) {
	data := make([]byte, 8*progressBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, testCase := range []struct {
		name                 string
		retryCount           int
		serve                func(w io.Writer, request *http.Request, index int)
		expectedRequestCount int64
		expectedError        error
	}{
		{"every response is cut off", 1, func(w io.Writer, request *http.Request, _ int) {
			writeTruncated(w, request, data, progressBytes)
		}, 8, nil},
		{"retries are off", 0, func(w io.Writer, request *http.Request, _ int) {
			writeTruncated(w, request, data, progressBytes)
		}, 1, io.ErrUnexpectedEOF},
		{"each response has 1 byte", 2, func(w io.Writer, request *http.Request, _ int) {
			writeTruncated(w, request, data, 1)
		}, 3, io.ErrUnexpectedEOF},
		{"a proxy ignores Range", 2, func(w io.Writer, request *http.Request, _ int) {
			request.Header.Del("Range")
			writeTruncated(w, request, data, progressBytes)
		}, 4, io.ErrUnexpectedEOF},
		{"the first part is corrupt", 1, func(w io.Writer, request *http.Request, index int) {
			if index == 0 {
				writeTruncated(w, request, make([]byte, len(data)), progressBytes)
			} else {
				writeTruncated(w, request, data, len(data))
			}
		}, 3, nil},
		{"the first part is of a longer response", 1, func(w io.Writer, request *http.Request, index int) {
			if index == 0 {
				writeTruncated(w, request, make([]byte, 2*len(data)), len(data)+1)
			} else {
				writeTruncated(w, request, data, len(data))
			}
		}, 3, nil},
		{"a proxy refuses Range", 1, func(w io.Writer, request *http.Request, index int) {
			if request.Header.Get("Range") != "" {
				fmt.Fprintf(w, "HTTP/1.0 %d No Ranges\r\n\r\n", []int{400, 403, 501}[index/2])
			} else {
				writeTruncated(w, request, data, (index+2)*progressBytes)
			}
		}, 7, nil},
		{"the record is withheld after a part", 5, func(w io.Writer, request *http.Request, index int) {
			if index == 0 {
				writeTruncated(w, request, data, progressBytes)
			} else {
				fmt.Fprint(w, "HTTP/1.0 410 Gone\r\n\r\n{\"code\":\"withheld\",\"error\":\"withheld\"}")
			}
		}, 3, ErrWithheld},
		{"refusals follow a part", 1, func(w io.Writer, request *http.Request, index int) {
			if index%4 == 0 {
				writeTruncated(w, request, data, len(data)/2)
			} else {
				fmt.Fprint(w, "HTTP/1.0 429 Too Many Requests\r\n\r\n")
			}
		}, 5, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			c := newPipeClient(t, func(w io.Writer, request *http.Request) {
				testCase.serve(w, request, int(requestCount.Add(1)-1))
			}, WithRetries(testCase.retryCount), WithRetryTimeout(0))
			actual, err := c.Get(t.Context(), ComputeKey(data))
			if !errors.Is(err, testCase.expectedError) || bytes.Equal(actual, data) != (err == nil) || requestCount.Load() != testCase.expectedRequestCount {
				t.Errorf("%s: Get returned %d bytes and %v after %d requests, expected %v after %d",
					testCase.name, len(actual), err, requestCount.Load(), testCase.expectedError, testCase.expectedRequestCount)
			}
		})
	}
}
