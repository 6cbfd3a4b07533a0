package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func startClient(t *testing.T, handler http.Handler, options ...client.Option) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return must(client.New(server.URL+"/", append([]client.Option{client.WithRetries(0)}, options...)...))
}

func expectError(t *testing.T, call string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("%s returned error %v, expected %v", call, actual, expected)
	}
}

func TestRecords(t *testing.T) {
	node := fakenode.New()
	c, ctx := startClient(t, gateway.New(gateway.Config{Node: node, TrustsLocalUsers: true})), t.Context()
	for _, data := range [][]byte{nil, []byte("record"), make([]byte, client.MaxRecordSize)} {
		if key := must(c.Put(ctx, data)).Key; !bytes.Equal(must(c.Get(ctx, key)), data) {
			t.Errorf("Get returned other bytes than the %d that Put stored", len(data))
		}
	}
	_, err := c.Put(ctx, make([]byte, client.MaxRecordSize+1))
	expectError(t, "Put", err, client.ErrTooLarge)
	_, err = c.Get(ctx, client.Key{})
	expectError(t, "Get", err, client.ErrNotFound)

	// More keys than fit in one check request or one page of the listing.
	for index := range 5000 {
		node.Store(fmt.Append(nil, index), 6)
	}
	keys := must(c.ListLocalKeys(ctx))
	if !slices.IsSortedFunc(keys, client.Key.Compare) || len(slices.Compact(keys)) != 5003 {
		t.Errorf("ListLocalKeys returned %d keys, expected 5003 distinct ones in ascending order", len(keys))
	}
	if checks := must(c.CheckCopies(ctx, keys)); len(checks) != len(keys) || len(checks[5002].Provers) < 6 {
		t.Errorf("CheckCopies returned %d results, expected %d with 6 or 7 provers", len(checks), len(keys))
	}
}

func TestAdministration(t *testing.T) {
	node, logDirectory := fakenode.New(), t.TempDir()
	node.Members = []api.Member{{Position: client.Position{9}, State: client.StateJoining}}
	must(0, os.WriteFile(filepath.Join(logDirectory, "a b.log"), []byte("entries"), 0o600))
	handler := gateway.New(gateway.Config{Node: node, Token: "upload", AdminToken: "secret", PruneLogDirectory: logDirectory})
	c, ctx := startClient(t, handler, client.WithToken("secret")), t.Context()

	expectError(t, "Leave without the token", startClient(t, handler).Leave(ctx), client.ErrUnauthorized)
	expectError(t, "CheckReady", c.CheckReady(ctx), nil)
	expectError(t, "Leave", c.Leave(ctx), nil)
	expectError(t, "second Leave", c.Leave(ctx), client.ErrRefused)
	expectError(t, "CheckReady after Leave", c.CheckReady(ctx), client.ErrUnavailable)
	if state := must(c.GetStatus(ctx)).State; state != client.StateLeaving {
		t.Errorf("state = %s, expected leaving", state)
	}
	if members := must(c.ListMembers(ctx)); len(members) != 1 || members[0].Position != (client.Position{9}) {
		t.Errorf("ListMembers() = %v, expected %v", members, node.Members)
	}
	must(0, c.ApplyRevocations(ctx, []client.Revocation{{State: client.StateRevoked}}))
	if actual := node.ListRevocations(); len(actual) != 1 || actual[0].State != client.StateRevoked {
		t.Errorf("node received the revocations %v, expected one", actual)
	}
	var content strings.Builder
	must(0, c.DownloadPruneLogFile(ctx, must(c.ListPruneLogFiles(ctx))[0].Name, &content))
	if content.String() != "entries" {
		t.Errorf("prune log file = %q, expected \"entries\"", content.String())
	}
}

func TestFaultyGateway(t *testing.T) {
	c := startClient(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	data, err := c.Get(t.Context(), client.ComputeKey([]byte("expected")))
	if !errors.Is(err, client.ErrHashMismatch) || data != nil {
		t.Errorf("Get() = %q, %v, expected no bytes and ErrHashMismatch", data, err)
	}
	_, err = c.Put(t.Context(), []byte("data"))
	expectError(t, "Put", err, client.ErrHashMismatch)
	if _, err := c.CheckCopies(t.Context(), make([]client.Key, 1)); err == nil {
		t.Error("CheckCopies accepted a response without results")
	}

	_, err = startClient(t, http.NotFoundHandler()).Get(t.Context(), client.Key{})
	if statusErr, ok := errors.AsType[*client.StatusError](err); !ok || statusErr.StatusCode != 404 || errors.Is(err, client.ErrNotFound) {
		t.Errorf("Get from another kind of server returned %v, expected a 404 that is not ErrNotFound", err)
	}
}

// handlerTransport calls a handler without a socket, which synctest's fake clock requires.
type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	response := recorder.Result()
	response.Request = request
	return response, nil
}

func TestRetries(t *testing.T) {
	for _, testCase := range []struct {
		name, retryAfter                     string
		status, retryCount, expectedAttempts int
		minElapsed                           time.Duration
		expectsSuccess                       bool
	}{
		{"no retries", "7", 503, 0, 1, 0, false},
		{"Retry-After in seconds", "7", 429, 5, 3, 14 * time.Second, true},
		{"Retry-After as a date", "Sat, 01 Jan 2000 00:01:00 GMT", 503, 5, 3, time.Minute, true},
		{"retries run out", "7", 503, 1, 2, 7 * time.Second, false},
		{"Retry-After of an hour", "3600", 503, 5, 1, 0, false},
		{"permanent error", "", 507, 5, 1, 0, false},
		{"corrupt transfer", "", 200, 5, 3, 0, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				attemptCount, startTime := 0, time.Now()
				transport := handlerTransport{http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					if attemptCount++; attemptCount < 3 {
						w.Header().Set("Retry-After", testCase.retryAfter)
						w.WriteHeader(testCase.status)
						return
					}
					fmt.Fprint(w, "data")
				})}
				c := must(client.New("127.0.0.1", client.WithRetries(testCase.retryCount), client.WithHTTPClient(&http.Client{Transport: transport})))
				_, err := c.Get(t.Context(), client.ComputeKey([]byte("data")))
				if attemptCount != testCase.expectedAttempts || (err == nil) != testCase.expectsSuccess || time.Since(startTime) < testCase.minElapsed {
					t.Errorf("%d attempts in %v with error %v, expected %+v", attemptCount, time.Since(startTime), err, testCase)
				}
			})
		})
	}
}

func TestRefusalsAreNotCountedAfterRecentSuccess(t *testing.T) {
	for busyDuration, expectsSuccess := range map[time.Duration]bool{20 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			var busyUntil time.Time
			transport := handlerTransport{http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if time.Now().Before(busyUntil) {
					w.WriteHeader(http.StatusTooManyRequests)
				}
				fmt.Fprint(w, "data")
			})}
			c := must(client.New("127.0.0.1", client.WithRetries(1), client.WithRetryTimeout(0), client.WithHTTPClient(&http.Client{Transport: transport})))
			key := client.ComputeKey([]byte("data"))
			must(c.Get(t.Context(), key))
			busyUntil = time.Now().Add(busyDuration)
			if _, err := c.Get(t.Context(), key); (err == nil) != expectsSuccess {
				t.Errorf("error is %v with a gateway that is busy for %v, expected success = %v", err, busyDuration, expectsSuccess)
			}
		})
	}
}

func TestRefusalsAreNotCountedBehindTheFirstRequest(t *testing.T) {
	for firstDuration, expectsSuccess := range map[time.Duration]bool{20 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			var isBusy atomic.Bool
			transport := handlerTransport{http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				if !isBusy.CompareAndSwap(false, true) {
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				time.Sleep(firstDuration)
				isBusy.Store(false)
				fmt.Fprint(w, "data")
			})}
			c := must(client.New("127.0.0.1", client.WithRetries(1), client.WithRetryTimeout(0), client.WithHTTPClient(&http.Client{Transport: transport})))
			key := client.ComputeKey([]byte("data"))
			var first sync.WaitGroup
			first.Go(func() { must(c.Get(t.Context(), key)) })
			synctest.Wait()
			if _, err := c.Get(t.Context(), key); (err == nil) != expectsSuccess {
				t.Errorf("error is %v behind a request of %v, expected success = %v", err, firstDuration, expectsSuccess)
			}
			first.Wait()
		})
	}
}

func TestCancellationEndsRetries(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	c := startClient(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { cancel(); w.WriteHeader(503) }), client.WithRetries(1000))
	if _, err := c.Get(ctx, client.Key{}); !errors.Is(err, context.Canceled) {
		t.Errorf("Get returned %v, expected context.Canceled", err)
	}
}

func TestConnectionsAreReused(t *testing.T) {
	const concurrency = 64
	node := fakenode.New()
	// The barrier keeps every connection of a round busy at once.
	var barrier atomic.Pointer[sync.WaitGroup]
	node.BeforeRead = func(client.Key) error { barrier.Load().Done(); barrier.Load().Wait(); return nil }
	storedKey := node.Store(make([]byte, 4096), 7)
	var connectionCount atomic.Int64
	server := httptest.NewUnstartedServer(gateway.New(gateway.Config{Node: node, TrustsLocalUsers: true}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	c := must(client.New(server.URL))
	countNewConnections := func(key client.Key) int64 {
		initialCount := connectionCount.Load()
		barrier.Store(new(sync.WaitGroup))
		barrier.Load().Add(concurrency)
		var calls sync.WaitGroup
		for range concurrency {
			calls.Go(func() { _, _ = c.Get(t.Context(), key) })
		}
		calls.Wait()
		return connectionCount.Load() - initialCount
	}
	// net/http discards a connection whose writer goroutine lags by 50 ms, so a round may have to replace some.
	// A client that cannot keep all of them opens some in every round.
	const maxRoundCount = 20
	for _, key := range []client.Key{storedKey, {}} {
		countNewConnections(key)
		for round := 1; countNewConnections(key) > 0; round++ {
			if round == maxRoundCount {
				t.Fatalf("each of %d rounds of %d requests for %s opened a connection, expected a round with none", maxRoundCount, concurrency, key)
			}
		}
	}
}

func TestNewRejectsInvalidURLs(t *testing.T) {
	for _, url := range []string{"", "ftp://127.0.0.1", "http://", "http://127.0.0.1:port", "http://127.0.0.1/?a=b"} {
		if _, err := client.New(url); err == nil {
			t.Errorf("New(%q) succeeded, expected an error", url)
		}
	}
}

func Example() {
	server := httptest.NewServer(gateway.New(gateway.Config{Node: fakenode.New(), TrustsLocalUsers: true}))
	defer server.Close()

	c, err := client.New(server.URL, client.WithRetries(5))
	if err != nil {
		panic(err)
	}
	saved, err := c.Put(context.Background(), []byte("hello"))
	if err != nil {
		panic(err)
	}
	data, err := c.Get(context.Background(), saved.Key)
	fmt.Println(saved.Key, string(data), err)
	// Output: 2cf24dba5fb0a30e26e83b2ac5b9e29e1b161e5c1fa7425e73043362938b9824 hello <nil>
}
