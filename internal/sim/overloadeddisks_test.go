package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/vfs/memfs"
)

func TestWriteTimeoutDistinguishesOverloadedFromHungDisks(t *testing.T) {
	for _, test := range []struct {
		name string
		// firstSyncDelay is when the earlier write gets its receipts. The later write gets none from the 3 slow members.
		firstSyncDelay time.Duration
		expectedError  error
	}{
		{"recent receipt", 20 * time.Second, api.ErrBusy},
		{"old receipt", 3 * time.Second, api.ErrUnavailable},
		{"no receipt", time.Minute, api.ErrUnavailable},
	} {
		runGuardTest(t, test.name, guardMemberCount, func(f *guardFixture) {
			entry := f.getFarthest()
			f.requireSavedBurst(entry, 1)
			f.sleep(time.Second)
			earlier, later := f.createRecordInGroup().Record, f.createRecordInGroup().Record
			for _, m := range f.getGroup()[:3] {
				nextDelay := test.firstSyncDelay
				m.disk.trigger = func(operation memfs.Operation, name string) {
					if operation == memfs.OperationSync && strings.HasPrefix(name, storeDirectory) {
						delay := nextDelay
						nextDelay = time.Minute
						f.sleep(delay)
					}
				}
			}
			entry.run.process.Go(func() { _, _ = entry.run.node.WriteRecord(earlier) })
			f.sleep(time.Second)
			var err error
			entry.run.process.Go(func() { _, err = entry.run.node.WriteRecord(later) })
			f.sleep(26 * time.Second)
			f.require(errors.Is(err, test.expectedError), "WriteRecord returned %v, expected %v", err, test.expectedError)
		})
	}
}
