package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// CheckCopies has the gateway challenge the close group of each key, and returns one result per key, in order.
// Without a token that the gateway requires, it is subject to a rate limit, for which WithRetries waits.
func (c *Client) CheckCopies(ctx context.Context, keys []Key) ([]CopyCheck, error) {
	results, err := c.checkInBatches(ctx, keys, api.MaxCheckCount)
	if errors.Is(err, ErrUnauthorized) && c.authorization == "" && len(keys) > schema.MaxAnonymousCheckCount {
		return c.checkInBatches(ctx, keys, schema.MaxAnonymousCheckCount)
	}
	return results, err
}

func (c *Client) checkInBatches(ctx context.Context, keys []Key, batchSize int) ([]CopyCheck, error) {
	results := make([]CopyCheck, 0, len(keys))
	for batch := range slices.Chunk(keys, batchSize) {
		body, err := json.Marshal(schema.CheckRequest{Keys: batch})
		if err != nil {
			return nil, err
		}
		response, err := sendForJSON[schema.CheckResponse](ctx, c, http.MethodPost, "/v1/check", body)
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
