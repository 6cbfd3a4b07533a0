package gateway

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/schema"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	maxConcurrentDiskCalls = 4
	// defaultDiskCallTimeout leaves an upload its 18 s within the 25 s of a request.
	defaultDiskCallTimeout = 5 * time.Second
)

var errDiskOverdue = newError(schema.CodeUnavailable, "the disk with this gateway's tokens, access log and invitations does not respond")

// unpooledRuntime starts a goroutine for each task, which a synctest bubble requires.
type unpooledRuntime struct{ sched.System }

func (unpooledRuntime) Go(task func()) { go task() }

// newDiskCalls returns a limiter for accesses to the gateway's own files.
func newDiskCalls() *sched.CallLimiter {
	return sched.NewCallLimiter(unpooledRuntime{}, maxConcurrentDiskCalls, defaultDiskCallTimeout, errDiskOverdue)
}
