package gateway

import (
	"io"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	maxConcurrentDiskCalls = 4
	// defaultDiskCallTimeout leaves an upload its 18 s within the 25 s of a request.
	defaultDiskCallTimeout = 5 * time.Second
	// pruneLogCallTimeout lets a busy disk read a whole file of the prune log for its digest.
	pruneLogCallTimeout = 20 * time.Second
)

var errDiskOverdue = newError(schema.CodeUnavailable, "the disk with this gateway's tokens, logs and invitations does not respond")

// unpooledRuntime starts a goroutine for each task, which a synctest bubble requires.
type unpooledRuntime struct{ sched.System }

func (unpooledRuntime) Go(task func()) { go task() }

// newDiskCalls returns a limiter for accesses to the gateway's own files.
func newDiskCalls(timeout time.Duration) *sched.CallLimiter {
	return sched.NewCallLimiter(unpooledRuntime{}, maxConcurrentDiskCalls, timeout, errDiskOverdue)
}

// readFromDisk returns the result of read, which runs within the limits of calls.
func readFromDisk[T any](calls *sched.CallLimiter, read func() (T, error)) (empty T, _ error) {
	var result T // The call can outlive this function.
	if err := calls.RunCall(func() (err error) {
		result, err = read()
		return err
	}, nil); err != nil {
		return empty, err
	}
	return result, nil
}

// limitedFile reads within the limits of calls.
type limitedFile struct {
	io.ReadSeeker
	calls *sched.CallLimiter
}

func (f limitedFile) Read(buffer []byte) (int, error) {
	content, err := readFromDisk(f.calls, func() ([]byte, error) {
		content := make([]byte, len(buffer)) // An overdue read must not write into buffer.
		count, err := f.ReadSeeker.Read(content)
		return content[:count], err
	})
	return copy(buffer, content), err
}
