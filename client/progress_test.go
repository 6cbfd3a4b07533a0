package client

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowDownloadTimesOutOnlyWithoutProgress(t *testing.T) {
	data := make([]byte, MaxRecordSize)
	for bytesPerSecond, expectedError := range map[int]error{8000: nil, 100: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			var server sync.WaitGroup
			server.Go(func() {
				defer serverEnd.Close()
				_, _ = http.ReadRequest(bufio.NewReader(serverEnd))
				fmt.Fprintf(serverEnd, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", len(data))
				for chunk := range slices.Chunk(data, bytesPerSecond) {
					if _, err := serverEnd.Write(chunk); err != nil {
						return
					}
					time.Sleep(time.Second)
				}
			})
			transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }}
			c, err := New("127.0.0.1", WithRetries(0), WithHTTPClient(&http.Client{Transport: transport}))
			if err != nil {
				t.Fatal(err)
			}
			if _, err := c.Get(t.Context(), ComputeKey(data)); !errors.Is(err, expectedError) {
				t.Errorf("Get at %d bytes/s returned %v, expected %v", bytesPerSecond, err, expectedError)
			}
			server.Wait()
		})
	}
}
