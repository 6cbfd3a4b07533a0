package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/client"
)

// busyGateway refuses reads of the record "refused" before busyUntil, and answers all others with "admitted".
type busyGateway struct{ busyUntil time.Time }

func (g busyGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder, data := httptest.NewRecorder(), "refused"
	if !strings.HasSuffix(request.URL.Path, client.ComputeKey([]byte(data)).String()) {
		data = "admitted"
	} else if time.Now().Before(g.busyUntil) {
		recorder.WriteHeader(http.StatusTooManyRequests)
	}
	recorder.Body.WriteString(data)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestCommandRetriesARefusedRequestWhileItsOthersSucceed(t *testing.T) {
	const progressDuration, successInterval = time.Hour, 10 * time.Second
	for busyDuration, expectsSuccess := range map[time.Duration]bool{progressDuration: true, progressDuration + 2*time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			flags, httpClient := gatewayFlags{retryCount: 5}, &http.Client{Transport: busyGateway{time.Now().Add(busyDuration)}}
			connection, err := client.New("127.0.0.1", append(flags.listRetryOptions(), client.WithHTTPClient(httpClient))...)
			if err != nil {
				t.Fatal(err)
			}
			var others sync.WaitGroup
			others.Go(func() {
				for range progressDuration / successInterval {
					_, _ = connection.Get(t.Context(), client.ComputeKey([]byte("admitted")))
					time.Sleep(successInterval)
				}
			})
			if _, err := connection.Get(t.Context(), client.ComputeKey([]byte("refused"))); (err == nil) != expectsSuccess {
				t.Errorf("error is %v with a gateway that refuses the request for %v, expected success = %t", err, busyDuration, expectsSuccess)
			}
			others.Wait()
		})
	}
}
