package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// uploadSlotBytes is the size for which a record counts as one upload.
const uploadSlotBytes = 64 << 10

type putItem struct {
	index  int
	key    Key
	data   []byte
	result WriteResult
	// admitRetry may be nil. It applies once isAttempted is set.
	admitRetry  RetryAdmission
	isAttempted bool
}

// RetryAdmission blocks until a queued record may be sent again. The client calls release after that attempt.
type RetryAdmission func(context.Context) (release func(), err error)

func countUploadSlots(item *putItem) int { return max(len(item.data)/uploadSlotBytes, 1) }

// Put stores data as one record, and returns once WriteQuorum members have it on disk. Repeating it is harmless.
func (c *Client) Put(ctx context.Context, data []byte) (result WriteResult, err error) {
	done := make(chan struct{})
	c.StartPut(ctx, data, func(saved WriteResult, putErr error) { result, err = saved, putErr; close(done) })
	<-done
	return result, err
}

// StartPut is the Start form of Put. It reports every error.
func (c *Client) StartPut(ctx context.Context, data []byte, report func(WriteResult, error)) {
	c.StartPutWithAdmission(ctx, data, nil, report)
}

// StartPutWithAdmission is StartPut for a caller that fits its uploads to its link, which the retries must then share. admitRetry may be nil.
func (c *Client) StartPutWithAdmission(ctx context.Context, data []byte, admitRetry RetryAdmission, report func(WriteResult, error)) {
	if len(data) > MaxRecordSize {
		report(WriteResult{}, fmt.Errorf("%w: record has %d bytes, the limit is %d bytes", ErrTooLarge, len(data), MaxRecordSize))
		return
	}
	_ = c.puts.start(ctx, []*putItem{{key: ComputeKey(data), data: data, admitRetry: admitRetry}}, func(item *putItem, err error) { report(item.result, err) }) // attemptPut returns none.
}

func (c *Client) attemptPut(ctx context.Context, items []*putItem) ([]error, error) {
	item := items[0]
	if item.isAttempted && item.admitRetry != nil {
		release, err := item.admitRetry(ctx)
		if err != nil {
			return []error{err}, nil
		}
		defer release()
	}
	item.isAttempted = true
	result, err := sendRequestForJSON[WriteResult](ctx, c, request{scope: scopeRecord, method: http.MethodPut, path: "/v1/records/" + item.key.String(), body: item.data})
	if err == nil && result.Key != item.key {
		err = fmt.Errorf("%w: gateway acknowledged key %s, expected %s", ErrHashMismatch, result.Key, item.key)
	} else {
		item.result = result
	}
	return []error{err}, nil
}

type getItem struct {
	index int
	key   Key
	data  []byte
}

// Get returns the bytes of the record with key, after verifying their hash. A retry continues an interrupted response.
func (c *Client) Get(ctx context.Context, key Key) ([]byte, error) {
	outcomes := make(chan GetOutcome, 1)
	c.StartGet(ctx, key, func(outcome GetOutcome) { outcomes <- outcome })
	outcome := <-outcomes
	return outcome.Data, outcome.Err
}

// StartGet is the Start form of Get. It reports every error.
func (c *Client) StartGet(ctx context.Context, key Key, report func(GetOutcome)) {
	_ = c.gets.start(ctx, []*getItem{{key: key}}, func(item *getItem, err error) { report(GetOutcome{Data: item.data, Err: err}) }) // attemptGet returns none.
}

func (c *Client) attemptGet(ctx context.Context, items []*getItem) ([]error, error) {
	key := items[0].key
	download := &recordDownload{key: key}
	err := c.send(ctx, request{scope: scopeRecord, method: http.MethodGet, path: "/v1/records/" + key.String(), download: download, consume: download.consumeResponse})
	// Under a wrong URL such as GATEWAY/ipfs/CID, a gateway says "not found" about something other than the record.
	if statusErr, ok := errors.AsType[*StatusError](err); ok && errors.Is(statusErr.cause, ErrNotFound) && !strings.Contains(statusErr.Message, key.String()) {
		statusErr.cause = nil
	}
	if err == nil {
		items[0].data = download.data
	}
	return []error{err}, nil
}
