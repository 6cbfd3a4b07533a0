package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/record"
	"github.com/fenwick-commons/fenwick/internal/vfs/memfs"
)

func TestLargeReadErrorAtDeadline(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(f *guardFixture, entry *member)
		expected    error
	}{
		"slow link":  {func(f *guardFixture, entry *member) { f.limitDownlink(entry, 40_000) }, api.ErrBusy},
		"hung disks": {func(f *guardFixture, _ *member) { f.delayStoreOperation(memfs.OperationRead, 40*time.Second) }, api.ErrUnavailable},
	} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			item, _, entry := f.prepareLargeReads()
			test.injectFault(f, entry)
			var err error
			f.countBurstSuccesses(entry, []record.Record{item}, func(item record.Record) error {
				_, err = entry.run.node.ReadRecord(item.Key, api.AdmitAll)
				return nil
			})
			f.require(errors.Is(err, test.expected), "the read returned error %v, expected %v", err, test.expected)
		})
	}
}
