package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// CheckCopies has the gateway challenge the close group of each key, and returns one result per key, in order.
// It retries a record that is undecided, or that only silent members keep from being shown as saved, and then returns its last result.
// Without a token that the gateway requires, it is subject to a rate limit, for which it waits.
func (c *Client) CheckCopies(ctx context.Context, keys []Key) ([]CopyCheck, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	checks, err := collectResults(len(keys), func(report func(int, CopyCheck)) error {
		for first := 0; first < len(keys); first += api.MaxCheckCount {
			err := c.StartChecks(ctx, keys[first:min(first+api.MaxCheckCount, len(keys))], WriteQuorum, func(index int, check CopyCheck, err error) {
				if err != nil {
					stop(err)
				}
				report(first+index, check)
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return nil, err
	}
	return checks, nil
}

type checkItem struct {
	index, minCopies int
	check            CopyCheck
}

// undecidedError is the temporary failure of a check that has a result.
type undecidedError struct{ error }

// StartChecks is the Start form of CheckCopies, for up to 1,024 keys. With a minCopies below WriteQuorum, it does not wait for more provers than that.
func (c *Client) StartChecks(ctx context.Context, keys []Key, minCopies int, report func(index int, check CopyCheck, err error)) error {
	items := make([]*checkItem, len(keys))
	for index, key := range keys {
		items[index] = &checkItem{index: index, minCopies: min(minCopies, WriteQuorum), check: CopyCheck{Key: key}}
	}
	return c.checks.start(ctx, items, func(item *checkItem, err error) {
		if _, hasResult := errors.AsType[undecidedError](err); hasResult {
			err = context.Cause(ctx)
		}
		report(item.index, item.check, err)
	})
}

// findTemporaryError returns nil unless a later check may show the item to have minCopies, or to be missing.
func (item *checkItem) findTemporaryError() error {
	check := item.check
	proverCount, silentCount := len(check.Provers), max(len(check.AwaitedMembers), check.UnfinishedCount)
	isSufficient := check.Saved || item.minCopies < WriteQuorum && proverCount >= item.minCopies
	if check.Withheld || check.Error == "" && (isSufficient || silentCount == 0 || proverCount+silentCount < item.minCopies) {
		return nil
	}
	cause := cmp.Or(check.Error, fmt.Sprintf("%d holders have proved their copies, and %d have not answered", proverCount, silentCount))
	return &temporaryError{error: undecidedError{fmt.Errorf("check record %s: %s", check.Key, cause)}, awaitedMembers: check.AwaitedMembers}
}

func (c *Client) requestChecks(ctx context.Context, keys []Key) ([]CopyCheck, error) {
	results, err := c.checkInBatches(ctx, keys, api.MaxCheckCount)
	if errors.Is(err, ErrUnauthorized) && c.authorization == "" && len(keys) > schema.MaxAnonymousCheckCount {
		return c.checkInBatches(ctx, keys, schema.MaxAnonymousCheckCount)
	}
	return results, err
}

func (c *Client) checkInBatches(ctx context.Context, keys []Key, batchSize int) ([]CopyCheck, error) {
	results := make([]CopyCheck, 0, len(keys))
	for batch := range slices.Chunk(keys, batchSize) {
		response, err := sendKeys[schema.CheckResponse](ctx, c, "/v1/check", batch)
		if err != nil {
			return nil, err
		}
		if !slices.EqualFunc(response.Results, batch, func(result CopyCheck, key Key) bool { return result.Key == key }) {
			return nil, fmt.Errorf("the gateway's %d check results do not match the %d requested keys", len(response.Results), len(batch))
		}
		results = append(results, response.Results...)
	}
	return results, nil
}
