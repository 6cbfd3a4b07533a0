package notary

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

// The logs have one checkpoint each, so only the process's clock shows their age.
func TestStoppedNotaryResumesOnceItsLogsAreOld(t *testing.T) {
	const logCount = 7
	fs := memfs.New(1)
	store := networklog.Store{FS: fs, Account: must(quota.Open(fs, 1<<30)), Notary: testKey.Public()}
	for startedAt := range int64(logCount) {
		encoder := networklog.NewEncoder(identity.PublicKey{}, testKey, identity.Delegation{}, startedAt)
		must(0, store.Append(encoder.SignCheckpoint(0), 0))
	}
	space := logSpace{store: store, maxBytes: 8 * vfs.BlockSize, maxAge: prunelog.DefaultRetention}
	const expiry = sched.Instant(prunelog.MinRetention)
	for _, now := range []sched.Instant{0, expiry / 2, expiry - 1, expiry} {
		space.removeExpiredLogs(now)
		expectedCount, expectedSize := logCount, int64(0)
		if now == expiry {
			expectedCount, expectedSize = logCount-1, vfs.BlockSize
		}
		maxSize, err := space.getMaxLogSize()
		if count := len(must(store.ListFiles())); count != expectedCount || maxSize != expectedSize || (err == nil) != (expectedSize > 0) {
			t.Errorf("at %v, %d logs remain and getMaxLogSize() = %d, %v; expected %d logs and %d", now, count, maxSize, err, expectedCount, expectedSize)
		}
	}
}
