package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// The delay between two probes of a stall is 1/probeDelayDivisor of the record's wait so far, within these bounds.
const (
	minProbeDelay, maxProbeDelay = 500 * time.Millisecond, 3 * time.Second
	probeDelayDivisor            = 10
)

// temporaryError marks the failure of one record that a later attempt may not have. Only a retryQueue sees it.
type temporaryError struct {
	error
	// awaitedMembers is empty if the gateway has named none.
	awaitedMembers []Position
	retryAfter     time.Duration
}

// getStallKey is equal for errors that await the same members.
func (e *temporaryError) getStallKey() (key string) {
	for _, position := range e.awaitedMembers {
		key += string(position[:])
	}
	return key
}

// markTemporary returns err as a *temporaryError if it is the gateway's 503 or 429 for one record.
func markTemporary(err error) error {
	if statusErr, ok := errors.AsType[*StatusError](err); ok && statusErr.isRetryable() && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBusy)) {
		return &temporaryError{err, statusErr.AwaitedMembers, statusErr.RetryAfter}
	}
	return err
}

// recordOperation is one kind of request about records. An Item has one record's input, and receives its output.
type recordOperation[Item any] struct {
	// attempt sends one request, and returns an error for each of items, or that of the whole request.
	attempt func(ctx context.Context, items []Item) ([]error, error)
	// A request has at most maxCount items, and maxSlotCount slots unless it has only one item.
	maxCount, maxSlotCount int
	// countSlots returns an item's share of slotCount, which bounds the retries in progress. If it is nil, each request takes one slot.
	countSlots func(Item) int
	slotCount  int
}

// retryQueue holds the records whose attempt has failed temporarily, so that their callers can go on with others. See journal/decisions/retry-queue.md.
//
// Invariants:
//   - Each record is reported exactly once, and without an error only after an attempt of its own has succeeded.
//   - A temporary failure is reported only once Client.isRetryExhausted holds for that record.
//   - Of the records that await the same members, one at a time is sent, until it gets another result or the others' time is up.
type retryQueue[Item any] struct {
	recordOperation[Item]
	client *Client

	mutex sync.Mutex // Protects the fields below, and those of the entries and stalls.
	// entries has each record that is not reported yet. The lists may also have others.
	entries map[*queueEntry[Item]]bool
	stalls  map[string]*stall[Item]
	// ready waits for slots.
	ready                    []*queueEntry[Item]
	usedSlotCount, nextIndex int
}

type queueEntry[Item any] struct {
	ctx    context.Context
	item   Item
	report func(Item, error)
	// stopWatching ends the watch of ctx.
	stopWatching func() bool
	// index is the order of arrival.
	index, failureCount int
	firstFailedAt       time.Time
	failure             *temporaryError
	isActive            bool
	// probedStall, unless nil, waits for this entry's next result.
	probedStall *stall[Item]
}

// stall has the entries that await the same members. It has either a timer or a probe.
type stall[Item any] struct {
	key     string
	entries []*queueEntry[Item]
}

func newRetryQueue[Item any](c *Client, operation recordOperation[Item]) *retryQueue[Item] {
	q := &retryQueue[Item]{recordOperation: operation, client: c, entries: map[*queueEntry[Item]]bool{}, stalls: map[string]*stall[Item]{}}
	c.waitListers = append(c.waitListers, q.listWaits)
	return q
}

// start makes the first attempt for items, and queues those that fail temporarily. It calls report once for each, unless it returns an error.
func (q *retryQueue[Item]) start(ctx context.Context, items []Item, report func(Item, error)) error {
	errs, err := q.attempt(ctx, items)
	if err != nil {
		return err
	}
	for index, item := range items {
		if _, isTemporary := errors.AsType[*temporaryError](errs[index]); !isTemporary {
			report(item, errs[index])
			continue
		}
		entry := &queueEntry[Item]{ctx: ctx, item: item, report: report, firstFailedAt: time.Now()}
		q.mutex.Lock()
		q.entries[entry], entry.index, q.nextIndex = true, q.nextIndex, q.nextIndex+1
		entry.stopWatching = context.AfterFunc(ctx, func() { q.cancelEntry(entry) })
		finish := q.settleLocked(entry, errs[index])
		q.mutex.Unlock()
		finish()
	}
	return nil
}

// cancelEntry leaves an active entry to its attempt, which the same context ends.
func (q *retryQueue[Item]) cancelEntry(entry *queueEntry[Item]) {
	finish := func() {}
	q.mutex.Lock()
	if q.entries[entry] && !entry.isActive {
		finish = q.settleLocked(entry, entry.failure)
		q.dispatchLocked()
	}
	q.mutex.Unlock()
	finish()
}

// settleLocked queues entry again after the result err, or removes it. The caller must call finish once it has released the mutex.
func (q *retryQueue[Item]) settleLocked(entry *queueEntry[Item], err error) (finish func()) {
	failure, isTemporary := errors.AsType[*temporaryError](err)
	if probed := entry.probedStall; probed != nil && isTemporary && failure.getStallKey() == probed.key {
		q.scheduleProbe(probed, entry, failure)
	} else if probed != nil {
		q.endStallLocked(probed)
	}
	entry.isActive, entry.probedStall, entry.failure = false, nil, failure
	if isTemporary {
		switch entry.failureCount++; {
		case entry.ctx.Err() != nil:
			err = fmt.Errorf("%w while waiting to retry after: %w", context.Cause(entry.ctx), failure.error)
		case q.client.isRetryExhausted(entry.failureCount, entry.firstFailedAt):
			err = q.client.wrapExhaustedError(failure.error)
		default:
			q.addToStallLocked(entry)
			return func() {}
		}
	}
	delete(q.entries, entry)
	entry.stopWatching()
	return func() { entry.report(entry.item, err) }
}

func (q *retryQueue[Item]) addToStallLocked(entry *queueEntry[Item]) {
	key := entry.failure.getStallKey()
	if q.stalls[key] == nil {
		q.stalls[key] = &stall[Item]{key: key}
		q.scheduleProbe(q.stalls[key], entry, entry.failure)
	}
	q.stalls[key].entries = append(q.stalls[key].entries, entry)
}

func (q *retryQueue[Item]) scheduleProbe(s *stall[Item], failed *queueEntry[Item], failure *temporaryError) {
	delay := min(max(time.Since(failed.firstFailedAt)/probeDelayDivisor, minProbeDelay), maxProbeDelay)
	time.AfterFunc(max(delay, failure.retryAfter), func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.probeLocked(s)
		q.dispatchLocked()
	})
}

// probeLocked readies the entry of s that has waited longest since its last attempt, and those whose time is up.
func (q *retryQueue[Item]) probeLocked(s *stall[Item]) {
	s.entries = slices.DeleteFunc(s.entries, func(entry *queueEntry[Item]) bool { return !q.entries[entry] })
	if s.key == "" || len(s.entries) == 0 { // Without the members, one record's result says nothing about another.
		q.endStallLocked(s)
		return
	}
	s.entries[0].probedStall = s
	expiredAt := time.Now().Add(-q.client.getRetryTimeout())
	s.entries = slices.DeleteFunc(s.entries, func(entry *queueEntry[Item]) bool {
		isDue := entry.probedStall != nil || !entry.firstFailedAt.After(expiredAt)
		if isDue {
			q.ready = append(q.ready, entry)
		}
		return isDue
	})
}

func (q *retryQueue[Item]) endStallLocked(s *stall[Item]) {
	slices.SortFunc(s.entries, func(a, b *queueEntry[Item]) int { return cmp.Compare(a.index, b.index) })
	q.ready = append(q.ready, s.entries...)
	delete(q.stalls, s.key)
}

// dispatchLocked starts requests for the ready entries while slots are free.
func (q *retryQueue[Item]) dispatchLocked() {
	for len(q.ready) > 0 && q.usedSlotCount < q.slotCount {
		if batch, slotCount := q.takeBatchLocked(); len(batch) > 0 {
			q.usedSlotCount += slotCount
			go q.retryBatch(batch, slotCount)
		}
	}
}

// takeBatchLocked returns the first ready entries that can share a request, for which their contexts must end together.
func (q *retryQueue[Item]) takeBatchLocked() (batch []*queueEntry[Item], slotCount int) {
	for ; len(q.ready) > 0 && len(batch) < q.maxCount; q.ready[0], q.ready = nil, q.ready[1:] {
		entry, nextSlotCount := q.ready[0], 1
		if !q.entries[entry] {
			continue
		}
		if q.countSlots != nil {
			nextSlotCount = slotCount + q.countSlots(entry.item)
		}
		if len(batch) > 0 && (nextSlotCount > q.maxSlotCount || entry.ctx.Done() != batch[0].ctx.Done()) {
			break
		}
		entry.isActive, batch, slotCount = true, append(batch, entry), nextSlotCount
	}
	return batch, slotCount
}

func (q *retryQueue[Item]) retryBatch(batch []*queueEntry[Item], slotCount int) {
	items, finishers := make([]Item, len(batch)), make([]func(), len(batch))
	for index, entry := range batch {
		items[index] = entry.item
	}
	errs, err := q.attempt(batch[0].ctx, items)
	if err != nil {
		errs = slices.Repeat([]error{err}, len(batch))
	}
	q.mutex.Lock()
	for index, entry := range batch {
		finishers[index] = q.settleLocked(entry, errs[index])
	}
	q.usedSlotCount -= slotCount
	q.dispatchLocked()
	q.mutex.Unlock()
	for _, finish := range finishers {
		finish()
	}
}

func (q *retryQueue[Item]) listWaits() (waits []Wait) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for entry := range q.entries {
		waits = append(waits, Wait{RecordCount: 1, Members: entry.failure.awaitedMembers, Err: entry.failure.error, Since: entry.firstFailedAt})
	}
	return waits
}

// collectResults calls start, which is a method such as StartPutBatch for resultCount records, and waits for all of their results.
func collectResults[Result any](resultCount int, start func(report func(int, Result)) error) ([]Result, error) {
	results := make([]Result, resultCount)
	var pending sync.WaitGroup
	pending.Add(resultCount)
	if err := start(func(index int, result Result) { results[index] = result; pending.Done() }); err != nil {
		return nil, err
	}
	pending.Wait()
	return results, nil
}
