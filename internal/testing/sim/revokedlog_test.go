package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestRevokedNodeListsItsOwnLog(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		revoked, results := f.getFarthest(), sched.NewQueue[error](f.operator)
		f.revokeThrough(f.nearest[0], []*member{revoked})
		f.require(f.waitUntil(time.Minute, time.Second, func() bool { return revoked.run.node.GetStatus().State == identity.StateRevoked }), "%v does not know of its revocation", revoked)
		revoked.run.process.Go(func() {
			_, err := revoked.run.node.ListPruneLog(api.PruneLogAddress{Member: revoked.certificate.Position})
			results.Push(err)
		})
		err, ok := results.Pop(time.Minute)
		f.require(ok && err == nil, "ListPruneLog returned %v, expected the listing with its count of missing deletions", err)
	})
}
