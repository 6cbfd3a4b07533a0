package gateway

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
)

// defaultWorkWaitTimeout is how long a request waits for its turn before it is a 429.
const defaultWorkWaitTimeout = 10 * time.Second

// workLimiter runs one request of each kind at a time. It is for the routes that anyone may call, and whose cost grows with the node's state.
// The others wait without a thread or a buffer, so a flood of one kind takes at most one processor.
type workLimiter struct {
	waitTimeout time.Duration

	mutex  sync.Mutex // protects queues, and the requestCount of each
	queues map[string]*workQueue
}

type workQueue struct {
	// running has an element while a request runs.
	running      chan struct{}
	requestCount int
}

func newWorkLimiter() *workLimiter {
	return &workLimiter{waitTimeout: defaultWorkWaitTimeout, queues: map[string]*workQueue{}}
}

// addRequests returns the queue of kind, which exists while it has requests.
func (l *workLimiter) addRequests(kind string, count int) *workQueue {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.queues[kind]
	if queue == nil {
		queue = &workQueue{running: make(chan struct{}, 1)}
		l.queues[kind] = queue
	}
	if queue.requestCount += count; queue.requestCount == 0 {
		delete(l.queues, kind)
	}
	return queue
}

// limitDocument limits serve until its first write. Requests are of one kind if they have the same route and member.
func (l *workLimiter) limitDocument(serve handler) handler { return l.limitHandler(serve, false) }

// limitStream limits serve between all its writes.
func (l *workLimiter) limitStream(serve handler) handler { return l.limitHandler(serve, true) }

func (l *workLimiter) limitHandler(serve handler, isStream bool) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		kind := r.Pattern + strings.ToLower(r.PathValue("position"))
		response := &limitedResponse{ResponseWriter: w, ctx: r.Context(), queue: l.addRequests(kind, 1), isStream: isStream}
		defer l.addRequests(kind, -1)
		defer response.stopRunning()
		if !response.startRunning(time.After(l.waitTimeout)) {
			return newError(schema.CodeBusy, "the requests for %q that precede this one have not ended within %v", r.Pattern, l.waitTimeout)
		}
		return serve(response, r)
	}
}

// limitedResponse lets the next request run while it waits for its client.
type limitedResponse struct {
	http.ResponseWriter
	ctx                 context.Context
	queue               *workQueue
	isStream, isRunning bool
}

// startRunning returns false after timeout, which may be nil, or once the client has gone.
func (w *limitedResponse) startRunning(timeout <-chan time.Time) bool {
	select {
	case w.queue.running <- struct{}{}:
		w.isRunning = true
		return true
	default:
	}
	select {
	case w.queue.running <- struct{}{}:
		w.isRunning = true
	case <-timeout:
	case <-w.ctx.Done():
	}
	return w.isRunning
}

func (w *limitedResponse) stopRunning() {
	if w.isRunning {
		w.isRunning = false
		<-w.queue.running
	}
}

func (w *limitedResponse) Write(data []byte) (int, error) {
	w.stopRunning()
	count, err := w.ResponseWriter.Write(data)
	if err == nil && w.isStream && !w.startRunning(nil) {
		panic(http.ErrAbortHandler) // A client that has closed only its own direction must not take the response for complete.
	}
	return count, err
}

// Unwrap is for http.ResponseController.
func (w *limitedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }
