package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	// defaultHeadRetryTimeout leaves the last attempt of a HEAD its share of the node's 30 s.
	defaultHeadRetryTimeout = 20 * time.Second
	// blockRetryTimeout is how long a committed response waits for one block. It is below responseTimeout.
	blockRetryTimeout = 2 * time.Minute
)

// retryPolicy repeats the steps of a tree request whose refusal the client would not see as an error that it can retry.
type retryPolicy struct {
	ctx context.Context
	// headDeadline, unless zero, is until when every temporary failure is retried. rclone silently omits a file whose HEAD fails.
	headDeadline time.Time
	// isCommitted is set once a failure can only cut the response short. From then on, "busy" is retried.
	isCommitted atomic.Bool
}

func (g *Gateway) newRetryPolicy(r *http.Request) *retryPolicy {
	policy := &retryPolicy{ctx: r.Context()}
	if r.Method == http.MethodHead {
		policy.headDeadline = time.Now().Add(g.headRetryTimeout)
	}
	return policy
}

// runStep returns the error of the last attempt of step.
func (p *retryPolicy) runStep(step func() error) error {
	backoff, startTime := sched.Backoff{First: 20 * time.Millisecond, Max: 500 * time.Millisecond}, time.Now()
	for {
		err := step()
		if err == nil || !p.shouldRetry(classifyError(err), startTime) {
			return err
		}
		select {
		case <-p.ctx.Done():
			return err
		case <-time.After(backoff.NextDelay()):
		}
	}
}

func (p *retryPolicy) shouldRetry(code schema.Code, startTime time.Time) bool {
	if !p.headDeadline.IsZero() {
		return (code == schema.CodeBusy || code == schema.CodeUnavailable) && time.Now().Before(p.headDeadline)
	}
	return code == schema.CodeBusy && p.isCommitted.Load() && time.Since(startTime) < blockRetryTimeout
}

// treeResponse is the response to a request under /ipfs.
type treeResponse struct {
	*download
	retries *retryPolicy
}

// ReserveDecoded implements tree.Budget.
func (w treeResponse) ReserveDecoded(byteCount int) error {
	return w.retries.runStep(func() error { return w.download.ReserveDecoded(byteCount) })
}

// newBlockSource returns a source that reserves memory for the blocks that it reads, up to heldCount of the largest size.
func (g *Gateway) newBlockSource(w treeResponse, heldCount int) tree.Source {
	var fetchedBytes atomic.Int64
	return tree.Source{Budget: w, Fetch: func(_ context.Context, key record.Key) (data []byte, err error) {
		var countedBytes atomic.Int64 // A block counts once, although every attempt admits it.
		err = w.retries.runStep(func() (err error) {
			data, err = g.node.ReadRecord(key, func(size int) error {
				return w.reserve(min(int(fetchedBytes.Add(int64(size)-countedBytes.Swap(int64(size)))), heldCount*size))
			})
			return err
		})
		return data, err
	}}
}
