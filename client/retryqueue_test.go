package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

const (
	departureTimeout = 4 * time.Minute
	retryTimeout     = departureTimeout * 3 / 2
)

// outageFixture is a gateway on a fake node, for a synctest bubble.
type outageFixture struct {
	node    *fakenode.Node
	handler http.Handler
	// downUntil is in Unix nanoseconds.
	downUntil, requestCount atomic.Int64
	// getTransportError may be nil.
	getTransportError func(requestCount int64) error
}

func newOutageFixture() *outageFixture {
	node := fakenode.New()
	return &outageFixture{node: node, handler: gateway.New(gateway.Config{Node: node, AdminToken: "token", DepartureTimeout: departureTimeout})}
}

func (f *outageFixture) RoundTrip(request *http.Request) (*http.Response, error) {
	if requestCount := f.requestCount.Add(1); time.Now().UnixNano() < f.downUntil.Load() {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	} else if f.getTransportError != nil && f.getTransportError(requestCount) != nil {
		return nil, f.getTransportError(requestCount)
	}
	return handlerTransport{f.handler}.RoundTrip(request)
}

func (f *outageFixture) newClient(options ...client.Option) *client.Client {
	return must(client.New("127.0.0.1", append(options, client.WithToken("token"), client.WithHTTPClient(&http.Client{Transport: f}))...))
}

// stallKeys makes the groups of keys await member for duration.
func (f *outageFixture) stallKeys(duration time.Duration, member client.Position, keys ...client.Key) {
	endsAt, previous := time.Now().Add(duration), f.node.BeforeRead
	f.node.BeforeRead = func(key client.Key) error {
		if slices.Contains(keys, key) && time.Now().Before(endsAt) {
			return &api.QuorumError{Err: api.ErrUnavailable, Members: []api.BlockingMember{{Position: member}}}
		} else if previous != nil {
			return previous(key)
		}
		return nil
	}
	f.node.BeforeWrite = f.node.BeforeRead
}

var stalledData, otherData = []byte("stalled"), []byte("other")

// recordCalls return the error for stalledData.
var recordCalls = map[string]func(context.Context, *client.Client) error{
	"Put": func(ctx context.Context, c *client.Client) error {
		_, err := c.Put(ctx, stalledData)
		return err
	},
	"Get": func(ctx context.Context, c *client.Client) error {
		_, err := c.Get(ctx, client.ComputeKey(stalledData))
		return err
	},
	"PutBatch": func(ctx context.Context, c *client.Client) error {
		outcomes, err := c.PutBatch(ctx, [][]byte{otherData, stalledData})
		if err != nil {
			return err
		}
		return errors.Join(outcomes[0].Err, outcomes[1].Err)
	},
	"GetBatch": func(ctx context.Context, c *client.Client) error {
		outcomes, err := c.GetBatch(ctx, []client.Key{client.ComputeKey(otherData), client.ComputeKey(stalledData)})
		if err != nil {
			return err
		}
		return errors.Join(outcomes[0].Err, outcomes[1].Err)
	},
	"CheckCopies": func(ctx context.Context, c *client.Client) error {
		checks, err := c.CheckCopies(ctx, []client.Key{client.ComputeKey(otherData), client.ComputeKey(stalledData)})
		if err == nil && (!checks[0].Saved || !checks[1].Saved) {
			return fmt.Errorf("%w: %+v", client.ErrRetryTimeout, checks)
		}
		return err
	},
	"GetReceipt": func(ctx context.Context, c *client.Client) error {
		_, err := c.GetReceipt(ctx, client.ComputeKey(otherData), client.ComputeKey(stalledData))
		return err
	},
}

func TestRecordCallsOutlastAnOutageUpToTheRetryTimeout(t *testing.T) {
	for name, call := range recordCalls {
		for _, isGatewayDown := range []bool{false, true} {
			for _, duration := range []time.Duration{retryTimeout - time.Second, time.Hour} {
				synctest.Test(t, func(t *testing.T) {
					f, startedAt := newOutageFixture(), time.Now()
					c := f.newClient()
					must(c.PutBatch(t.Context(), [][]byte{otherData, stalledData}))
					if isGatewayDown {
						f.downUntil.Store(startedAt.Add(duration).UnixNano())
					} else {
						f.stallKeys(duration, client.Position{1}, client.ComputeKey(stalledData))
					}
					err := call(t.Context(), c)
					elapsed, expected := time.Since(startedAt), min(duration, retryTimeout)
					if duration < retryTimeout && err != nil || duration > retryTimeout && !errors.Is(err, client.ErrRetryTimeout) ||
						elapsed < expected || elapsed > expected+6*time.Second || len(c.ListWaits()) > 0 {
						t.Errorf("%s in an outage of %v (isGatewayDown = %t) returned %v after %v, expected to end after %v", name, duration, isGatewayDown, err, elapsed, expected)
					}
				})
			}
		}
	}
}

func TestPermanentFailuresEndAtOnce(t *testing.T) {
	for name, call := range recordCalls {
		for cause, prepare := range map[string]func(*outageFixture) *client.Client{
			"a gateway that has never answered": func(f *outageFixture) *client.Client {
				f.downUntil.Store(time.Now().Add(time.Hour).UnixNano())
				return f.newClient()
			},
			"a missing record or a full group": func(f *outageFixture) *client.Client {
				f.node.BeforeWrite = func(client.Key) error {
					return &api.QuorumError{Err: api.ErrGroupFull, Members: make([]api.BlockingMember, 3)}
				}
				return f.newClient()
			},
			"a stall without retries": func(f *outageFixture) *client.Client {
				f.stallKeys(time.Hour, client.Position{1}, client.ComputeKey(stalledData))
				return f.newClient(client.WithRetries(0))
			},
			"a stall without a retry timeout": func(f *outageFixture) *client.Client {
				f.stallKeys(time.Hour, client.Position{1}, client.ComputeKey(stalledData))
				return f.newClient(client.WithRetries(2), client.WithRetryTimeout(0))
			},
		} {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				if err := call(t.Context(), prepare(newOutageFixture())); err == nil || time.Since(startedAt) > 4*time.Second {
					t.Errorf("%s with %s returned %v after %v, expected an error within 4s", name, cause, err, time.Since(startedAt))
				}
			})
		}
	}
}

func TestOtherFailuresEndAWaitForTheGatewayOnlyInARow(t *testing.T) {
	errOther, errClosed := errors.New("malformed HTTP response"), errors.New("http: server closed idle connection")
	for _, testCase := range []struct {
		err           error
		count         int64
		expectedError error
	}{{errOther, 5, nil}, {errOther, 6, errOther}, {errClosed, 20, nil}} {
		synctest.Test(t, func(t *testing.T) {
			const outageFailureCount = 10
			f := newOutageFixture()
			c := f.newClient()
			must(c.Put(t.Context(), otherData))
			f.requestCount.Store(0)
			f.getTransportError = func(requestCount int64) error {
				if requestCount <= outageFailureCount {
					return io.EOF
				} else if requestCount <= outageFailureCount+testCase.count {
					return testCase.err
				}
				return nil
			}
			if _, err := c.Put(t.Context(), stalledData); !errors.Is(err, testCase.expectedError) {
				t.Errorf("after an outage and %d times %q, Put returned %v, expected %v", testCase.count, testCase.err, err, testCase.expectedError)
			}
		})
	}
}

func TestCancellationEndsAQueuedCall(t *testing.T) {
	for name, call := range recordCalls {
		synctest.Test(t, func(t *testing.T) {
			f, startedAt := newOutageFixture(), time.Now()
			f.node.Store(otherData, client.GroupSize)
			f.stallKeys(time.Hour, client.Position{1}, client.ComputeKey(stalledData))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := call(ctx, f.newClient()); !errors.Is(err, context.DeadlineExceeded) || time.Since(startedAt) != time.Minute {
				t.Errorf("%s returned %v after %v, expected context.DeadlineExceeded after 1m", name, err, time.Since(startedAt))
			}
		})
	}
}

func TestRecordsThatAwaitTheSameMembersShareOneProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 100
		durations := []time.Duration{time.Minute, 3 * time.Minute}
		f, startedAt := newOutageFixture(), time.Now()
		var records [][]byte
		keysByStall := make([][]client.Key, len(durations))
		for index := range recordCount {
			records = append(records, fmt.Append(nil, index))
			keysByStall[index%2] = append(keysByStall[index%2], client.ComputeKey(records[index]))
		}
		for index, duration := range durations {
			f.stallKeys(duration, client.Position{byte(index)}, keysByStall[index]...)
		}
		c := f.newClient()
		var calls sync.WaitGroup
		for index, data := range records {
			calls.Go(func() {
				if _, err := c.Put(t.Context(), data); err != nil || time.Since(startedAt) > durations[index%2]+4*time.Second {
					t.Errorf("Put returned %v after %v, expected success soon after %v", err, time.Since(startedAt), durations[index%2])
				}
			})
		}
		time.Sleep(10 * time.Second)
		if waits := c.ListWaits(); len(waits) != 2 || waits[0].RecordCount != recordCount/2 || len(waits[0].Members) != 1 || !waits[0].Deadline.Equal(startedAt.Add(retryTimeout)) {
			t.Errorf("ListWaits() = %+v, expected 2 waits of %d records, each for one member and for %v", waits, recordCount/2, retryTimeout)
		}
		if calls.Wait(); f.requestCount.Load() > 4*recordCount {
			t.Errorf("the client sent %d requests, expected at most %d", f.requestCount.Load(), 4*recordCount)
		}
	})
}

// silentHoldersNode answers checks as a node does for which 3 holders are down until endsAt.
type silentHoldersNode struct {
	*fakenode.Node
	endsAt time.Time
}

func (n silentHoldersNode) CheckCopies(keys []client.Key) []client.CopyCheck {
	if time.Now().Before(n.endsAt) {
		return []client.CopyCheck{{Key: keys[0], Provers: make([]client.Position, 4), AwaitedMembers: make([]client.Position, 3)}}
	}
	return n.Node.CheckCopies(keys)
}

func TestCheckWaitsForSilentHoldersOnlyIfItNeedsThem(t *testing.T) {
	for minCopies, expectedCount := range map[int]int{4: 4, 5: client.GroupSize, 7: client.GroupSize} {
		synctest.Test(t, func(t *testing.T) {
			f, proverCounts := newOutageFixture(), make(chan int, 1)
			f.handler = gateway.New(gateway.Config{Node: silentHoldersNode{f.node, time.Now().Add(time.Minute)}, AdminToken: "token"})
			must(0, f.newClient().StartChecks(t.Context(), []client.Key{f.node.Store(stalledData, client.GroupSize)}, minCopies,
				func(_ int, check client.CopyCheck, _ error) { proverCounts <- len(check.Provers) }))
			if actual := <-proverCounts; actual != expectedCount {
				t.Errorf("with minCopies = %d the result has %d provers, expected %d", minCopies, actual, expectedCount)
			}
		})
	}
}
