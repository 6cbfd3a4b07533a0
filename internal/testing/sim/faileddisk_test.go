package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestEvictedNodeWithAFailedDiskRefusesALeave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		subject := f.getGroup()[1]
		subject.disk.hungUntil = f.scheduler.Now() + time.Hour
		f.callThrough(f.getGroup()[0], f.writeRecord, f.createRecordInGroup())
		f.require(f.waitUntil(2*time.Minute, time.Second, func() bool { return f.getKnownState(subject, subject) == identity.StateDeparted }), "%v is not evicted", subject)
		var err error
		f.callThrough(subject, func(*member, *trackedRecord) { err = subject.run.node.StartLeave() }, nil)
		f.require(errors.Is(err, api.ErrRefused), "StartLeave returned %v, expected %v", err, api.ErrRefused)
	})
}
