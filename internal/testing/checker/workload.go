package checker

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxPendingRequests = 2048
	bulkConcurrency    = 32
	// unwrittenIndex is the first corpus index that no write uses.
	unwrittenIndex = 1 << 48
)

// Load sets the client traffic.
type Load struct {
	// PreloadCount is the number of records written before the first fault.
	PreloadCount    int `toml:"preload_count"`
	WritesPerSecond int `toml:"writes_per_second"`
	ReadsPerSecond  int `toml:"reads_per_second"`
}

// savedRecord is a record whose write was acknowledged.
type savedRecord struct {
	key   Hash
	index uint64
}

// workload sends requests to random gateways and records each with its reply.
type workload struct {
	client   gatewayClient
	roster   *roster
	recorder *recorder
	corpus   corpus

	mutex     sync.Mutex // protects the fields below
	random    *rand.Rand
	nextIndex uint64
	saved     []savedRecord
	// hasFilledGroup is set once a write has been refused for lack of space.
	hasFilledGroup atomic.Bool
}

func newWorkload(client gatewayClient, roster *roster, recorder *recorder, header Header) *workload {
	return &workload{client: client, roster: roster, recorder: recorder, corpus: newCorpus(header.Seed, header.FullSize), random: rand.New(rand.NewPCG(header.Seed, 1))}
}

func (w *workload) listSaved() []savedRecord {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.saved)
}

// getWrittenCount returns the number of distinct records that writes have used, which have the indexes below it.
func (w *workload) getWrittenCount() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.nextIndex
}

// drawWrite returns a write of a new record or, once in 10, of a saved one, which exercises the exclusion rule.
func (w *workload) drawWrite() (operation Operation, isNew bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	operation.Method = []string{http.MethodPut, http.MethodPost}[w.random.IntN(2)]
	if len(w.saved) > 0 && w.random.IntN(10) == 0 {
		operation.Index = w.saved[w.random.IntN(len(w.saved))].index
		return operation, false
	}
	operation.Index = w.nextIndex
	w.nextIndex++
	return operation, true
}

// drawRead returns a read: 55% Zipf with exponent 1, 25% uniform, 15% of the newest record and 5% of an unwritten one.
// One read in 20 is a HEAD and one asks for a range.
func (w *workload) drawRead() Operation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var chosen savedRecord
	switch percentile := w.random.IntN(100); {
	case percentile < 5 || len(w.saved) == 0:
		chosen.index = unwrittenIndex + uint64(w.random.Uint32())
		chosen.key = sha256.Sum256(w.corpus.generateRecord(chosen.index))
	case percentile < 20:
		chosen = w.saved[len(w.saved)-1]
	case percentile < 45:
		chosen = w.saved[w.random.IntN(len(w.saved))]
	default:
		chosen = w.saved[int(math.Pow(float64(len(w.saved)), w.random.Float64()))-1]
	}
	operation := Operation{Method: http.MethodGet, Key: chosen.key, Index: chosen.index}
	switch w.random.IntN(20) {
	case 0:
		operation.Method = http.MethodHead
	case 1:
		operation.Offset = w.random.IntN(minRecordSize)
	}
	return operation
}

func (w *workload) sendOperation(ctx context.Context, operation *Operation, data []byte) {
	w.mutex.Lock()
	target, found := w.roster.drawGateway(w.random)
	w.mutex.Unlock()
	if !found {
		return
	}
	w.client.executeOperation(ctx, target, operation, data)
	if ctx.Err() == nil {
		w.recorder.appendEvent(event{Operation: operation})
	}
}

func (w *workload) sendWrite(ctx context.Context) {
	operation, isNew := w.drawWrite()
	data := w.corpus.generateRecord(operation.Index)
	operation.Key = sha256.Sum256(data)
	w.sendOperation(ctx, &operation, data)
	if operation.Status == http.StatusInsufficientStorage {
		w.hasFilledGroup.Store(true)
	}
	if isNew && operation.isSuccess() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.saved = append(w.saved, savedRecord{operation.Key, operation.Index})
	}
}

func (w *workload) sendRead(ctx context.Context) {
	operation := w.drawRead()
	w.sendOperation(ctx, &operation, nil)
}

// runConcurrently calls task for each index below count, at most bulkConcurrency at a time, and returns the first error.
func runConcurrently(count int, task func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(bulkConcurrency)
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	return group.Wait()
}

func (w *workload) preloadRecords(ctx context.Context, count int) error {
	if err := runConcurrently(count, func(int) error { w.sendWrite(ctx); return ctx.Err() }); err != nil {
		return err
	}
	if count > 0 && len(w.listSaved()) == 0 {
		return fmt.Errorf("none of %d preload writes was acknowledged; the history has the replies", count)
	}
	return nil
}

// readSavedRecords reads every saved record once.
func (w *workload) readSavedRecords(ctx context.Context) error {
	saved := w.listSaved()
	return runConcurrently(len(saved), func(index int) error {
		w.sendOperation(ctx, &Operation{Method: http.MethodGet, Key: saved[index].key, Index: saved[index].index}, nil)
		return ctx.Err()
	})
}

// sendAtRate starts send perSecond times a second until stop is closed, and then waits for the replies.
// It skips a request while maxPendingRequests are unanswered.
func sendAtRate(ctx context.Context, stop <-chan struct{}, perSecond int, send func(context.Context)) {
	if perSecond <= 0 {
		return
	}
	var pending errgroup.Group
	pending.SetLimit(maxPendingRequests)
	ticker := time.NewTicker(max(time.Second/time.Duration(perSecond), time.Millisecond))
	defer ticker.Stop()
	for start, sentCount := time.Now(), 0; ; {
		select {
		case <-stop:
			_ = pending.Wait() // the tasks return no error
			return
		case <-ticker.C:
			for ; sentCount < int(time.Since(start).Seconds()*float64(perSecond)); sentCount++ {
				pending.TryGo(func() error { send(ctx); return nil })
			}
		}
	}
}

// startTask runs task in the background. The returned function closes the task's stop channel and waits for it to return.
func startTask(task func(stop <-chan struct{})) func() {
	stop := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() { task(stop) })
	return sync.OnceFunc(func() { close(stop); running.Wait() })
}

// startTraffic starts open-loop writes and reads, and returns the functions that end them.
func (w *workload) startTraffic(ctx context.Context, load Load) (stopWrites, stopReads func()) {
	return startTask(func(stop <-chan struct{}) { sendAtRate(ctx, stop, load.WritesPerSecond, w.sendWrite) }),
		startTask(func(stop <-chan struct{}) { sendAtRate(ctx, stop, load.ReadsPerSecond, w.sendRead) })
}
