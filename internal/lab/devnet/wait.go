package devnet

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
)

// httpClient keeps no connection, which would cost memory on every idle node, and uses no proxy.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

// NewClient returns a client of the node's gateway, with its token. The caller closes it.
func (n Node) NewClient(options ...client.Option) (*client.Client, error) {
	return client.New(n.Gateway, append([]client.Option{client.WithRetries(0), client.WithToken(n.Token)}, options...)...)
}

// FetchStatus returns the status that the node's gateway reports.
func (n Node) FetchStatus(ctx context.Context) (api.Status, error) {
	connection, err := n.NewClient(client.WithHTTPClient(httpClient))
	if err != nil {
		return api.Status{}, err
	}
	return connection.GetStatus(ctx)
}

// waitForNodes polls until check has returned an empty pendingReason once for each of nodes, or an error for any.
func waitForNodes(ctx context.Context, nodes []Node, check func(Node) (pendingReason string, err error)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startedAt := time.Now()
	return runParallel(nodes, func(node Node) error {
		lastReason := "not checked"
		// A long wait means that the nodes are short of processors, which polls would take from them.
		for delay := time.Millisecond; ctx.Err() == nil; delay = min(2*delay, max(200*time.Millisecond, time.Since(startedAt)/32), 2*time.Second) {
			reason, err := check(node)
			if err != nil {
				cancel(err)
				return err
			} else if reason == "" {
				return nil
			}
			if ctx.Err() == nil {
				lastReason = reason
			}
			time.Sleep(delay)
		}
		return fmt.Errorf("wait for %s: %s: %w", node.Name, lastReason, context.Cause(ctx))
	})
}

// waitForStatus waits until check returns an empty reason for the status of each of nodes. It skips paused nodes,
// and fails as soon as any process has exited.
func (c *Cluster) waitForStatus(ctx context.Context, nodes []Node, check func(api.Status) (pendingReason string)) error {
	return waitForNodes(ctx, nodes, func(node Node) (string, error) {
		switch _, state := c.inspectProcess(node.Name); state {
		case ProcessStopped:
			return "", node.DescribeExit()
		case ProcessPaused:
			return "", nil
		}
		status, err := node.FetchStatus(ctx)
		if err != nil {
			return err.Error(), nil
		}
		return check(status), nil
	})
}

func (c *Cluster) waitUntilServing(ctx context.Context, nodes []Node) error {
	return c.waitForStatus(ctx, nodes, func(api.Status) string { return "" })
}

// WaitUntilVoting waits until each of nodes that is not paused has reported that it votes. It fails if one has exited.
func (c *Cluster) WaitUntilVoting(ctx context.Context, nodes []Node) error {
	return c.waitForStatus(ctx, nodes, func(status api.Status) string {
		if status.Voting {
			return ""
		}
		return "not voting: " + status.NotVotingReason
	})
}

// WaitUntilStopped waits until the processes of the named nodes have exited.
func (c *Cluster) WaitUntilStopped(ctx context.Context, names ...string) error {
	nodes, err := c.FindNodes(names...)
	if err != nil {
		return err
	}
	return waitForNodes(ctx, nodes, func(node Node) (string, error) {
		if _, state := c.inspectProcess(node.Name); state != ProcessStopped {
			return "process is " + string(state), nil
		}
		return "", nil
	})
}
