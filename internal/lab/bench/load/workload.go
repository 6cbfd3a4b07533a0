package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ErrWrongAnswer marks a response that a correct node never gives: wrong bytes, "not found" for an
// acknowledged record, or an acknowledgement without a quorum.
var ErrWrongAnswer = errors.New("wrong answer")

var errNoEntry = errors.New("no entry node is running")

// Workload builds the operations of one benchmark run, and checks every response.
type Workload struct {
	Generator *Generator
	Entries   EntrySet
	Ledger    Ledger

	buffers           sync.Pool // of *[]byte
	failedUploadBytes atomic.Int64
	mutex             sync.Mutex // protects the fields below
	wrongAnswerCount  int
	firstWrongAnswer  error
}

// NewWorkload returns a workload with no entry nodes.
func NewWorkload(seed uint64) *Workload {
	prepareProcess()
	return &Workload{Generator: NewGenerator(seed), buffers: sync.Pool{New: func() any { return new([]byte) }}}
}

// CheckAnswers returns an error if any response so far was wrong.
func (w *Workload) CheckAnswers() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.wrongAnswerCount == 0 {
		return nil
	}
	return fmt.Errorf("%d wrong answers, first: %w", w.wrongAnswerCount, w.firstWrongAnswer)
}

// GetFailedUploadBytes returns the size of the failed uploads, which nodes may have stored although the ledger omits them.
func (w *Workload) GetFailedUploadBytes() int64 { return w.failedUploadBytes.Load() }

// sendRequest calls send with a random entry node.
func (w *Workload) sendRequest(verb string, key record.Key, send func(gateway string) error) error {
	chosen := w.Entries.acquire()
	if chosen == nil {
		return errNoEntry
	}
	err := send(chosen.gateway)
	chosen.requests.Done()
	if err == nil {
		return nil
	}
	return w.noteError(fmt.Errorf("%s %s through %s: %w", verb, key, chosen.gateway, err))
}

// noteError returns err, and counts it if it is a wrong answer.
func (w *Workload) noteError(err error) error {
	if errors.Is(err, ErrWrongAnswer) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.wrongAnswerCount++; w.firstWrongAnswer == nil {
			w.firstWrongAnswer = err
		}
	}
	return err
}

func (w *Workload) uploadRecord(driver Driver, item record.Record) error {
	return w.sendRequest("upload", item.Key, func(gateway string) error {
		replicas, err := driver.Upload(gateway, item)
		if err == nil {
			w.Ledger.Add(item.Key, len(item.Data), replicas)
		} else {
			w.failedUploadBytes.Add(int64(len(item.Data)))
		}
		return err
	})
}

// NewUpload returns the operation that uploads one new record.
func (w *Workload) NewUpload(driver Driver, sizes SizeDistribution) Operation {
	return func() error {
		buffer := w.buffers.Get().(*[]byte)
		defer w.buffers.Put(buffer)
		item := w.Generator.GenerateRecord(sizes, *buffer)
		*buffer = item.Data
		return w.uploadRecord(driver, item)
	}
}

// NewRead returns the operation that reads one acknowledged record and verifies its hash.
func (w *Workload) NewRead(driver Driver, selectKey Selector) Operation {
	return func() error { return w.ReadRecord(driver, selectKey()) }
}

// ReadRecord reads the acknowledged record with key through a random entry node, and verifies its hash.
func (w *Workload) ReadRecord(driver Driver, key record.Key) error {
	return w.sendRequest("read", key, func(gateway string) error { return w.verifyRead(driver, gateway, key) })
}

// ReadThrough is ReadRecord through gateway.
func (w *Workload) ReadThrough(driver Driver, gateway string, key record.Key) error {
	if err := w.verifyRead(driver, gateway, key); err != nil {
		return w.noteError(fmt.Errorf("read %s through %s: %w", key, gateway, err))
	}
	return nil
}

func (w *Workload) verifyRead(driver Driver, gateway string, key record.Key) error {
	buffer := w.buffers.Get().(*[]byte)
	defer w.buffers.Put(buffer)
	data, err := driver.Read(gateway, key, *buffer)
	switch {
	case errors.Is(err, api.ErrNotFound):
		return fmt.Errorf("%w: %w", ErrWrongAnswer, err)
	case err != nil:
		return err
	case record.ComputeKey(data) != key:
		return fmt.Errorf("%w: received %d bytes with hash %s", ErrWrongAnswer, len(data), record.ComputeKey(data))
	}
	*buffer = data
	return nil
}

// Preload uploads recordCount new records whose keys are in keys, from clientCount clients. It retries failed uploads.
func (w *Workload) Preload(ctx context.Context, driver Driver, clientCount, recordCount int, sizes SizeDistribution, keys record.RangeSet) (*Measurement, error) {
	return RunUntilError(ctx, clientCount, recordCount, func() error {
		buffer := w.buffers.Get().(*[]byte)
		defer w.buffers.Put(buffer)
		item := w.Generator.GenerateRecordIn(keys, sizes, *buffer)
		*buffer = item.Data
		return RetryOperation(ctx, func() error { return w.uploadRecord(driver, item) })
	})
}

// AssumeUploaded enters the first recordCount records of seed into the ledger. Other processes have uploaded them.
func (w *Workload) AssumeUploaded(ctx context.Context, seed uint64, recordCount int, sizes SizeDistribution) error {
	source := NewWorkload(seed)
	_, err := RunUntilError(ctx, runtime.NumCPU(), recordCount, func() error {
		return source.useRecord(source.Generator.serial.Add(1), sizes, func(item record.Record) error {
			w.Ledger.Add(item.Key, len(item.Data), nil)
			return nil
		})
	})
	return err
}

// ReadAll reads each of entries once, from clientCount clients. It retries failed reads.
func (w *Workload) ReadAll(ctx context.Context, driver Driver, clientCount int, entries []record.Entry) error {
	crawl := NewCrawlSelector(entries)
	_, err := RunUntilError(ctx, clientCount, len(entries), func() error {
		key := crawl()
		return RetryOperation(ctx, func() error { return w.ReadRecord(driver, key) })
	})
	return err
}

// RunUntilError is RunClosedLoop for work that must complete: it stops at the first error, or when ctx is done, and returns the cause.
func RunUntilError(ctx context.Context, clientCount, requestCount int, operation Operation) (*Measurement, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	measurement := RunClosedLoop(ctx, clientCount, requestCount, func() error {
		err := operation()
		if err != nil {
			cancel(err)
		}
		return err
	})
	return measurement, context.Cause(ctx)
}

// RetryOperation backs off exponentially for about 20 seconds, or for 5 minutes while the answer is 429. A wrong answer is final.
func RetryOperation(ctx context.Context, operation Operation) error {
	const maxDelay, failureTimeout, refusalTimeout = 5 * time.Second, 20 * time.Second, 5 * time.Minute
	for delay, totalDelay := 10*time.Millisecond, time.Duration(0); ; delay = min(2*delay, maxDelay) {
		err, timeout := operation(), failureTimeout
		if statusError, ok := errors.AsType[*StatusError](err); ok && statusError.Code == http.StatusTooManyRequests {
			timeout = refusalTimeout
		}
		if err == nil || errors.Is(err, ErrWrongAnswer) || ctx.Err() != nil || totalDelay > timeout {
			return err
		}
		totalDelay += delay
		time.Sleep(delay)
	}
}
