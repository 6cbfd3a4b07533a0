package exchange

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

const (
	// DownloadWindow pages are requested or verified at a time. They have 360 kB, which take 3 s of memberrpc.Timeout at 1 Mbit/s.
	DownloadWindow = 4
	// downloadTimeout bounds how long a slow peer delays the downloads from others, which continue where it has ended.
	downloadTimeout = 30 * time.Second
)

// downloadRecords stores the records of peer with versions. It returns the known records that supersede any of them,
// and whether peer has supplied every record in time. It is for a difference of many pages, such as a newcomer's first table,
// and stores all pages together, because each view costs as much as the whole table.
func (e *Exchanger) downloadRecords(peer *identity.Member, versions []wire.Version, acceptsChanges bool) (newer []identity.Member, isComplete bool) {
	e.downloadMutex.Lock()
	defer e.downloadMutex.Unlock()
	versions = slices.DeleteFunc(versions, func(version wire.Version) bool { return e.table.FindByVersion(version) != nil })
	pages := slices.Collect(slices.Chunk(versions, memberrpc.PageSize))
	acceptedByPage, newerByPage := make([][]*identity.Member, len(pages)), make([][]identity.Member, len(pages))
	tasks, deadline := sched.NewTaskGroup(e.client.Runtime, DownloadWindow), e.client.Runtime.Now().Add(downloadTimeout)
	var hasFailed, hasUnknownVersion atomic.Bool
	for index, page := range pages {
		if hasFailed.Load() || e.client.Runtime.Now() > deadline {
			hasFailed.Store(true)
			break
		}
		tasks.Go(func() {
			reply := e.callGossip(peer, &wire.Gossip{Requested: page, AcceptsChanges: acceptsChanges})
			if reply == nil || len(reply.Members) > 2*len(page) { // A successor can come as a change, and again in whole.
				hasFailed.Store(true)
				return
			}
			if reply.HasUnknownVersion {
				hasUnknownVersion.Store(true)
			}
			acceptedByPage[index], newerByPage[index] = e.node.VerifyPulled(reply.Members, peer)
		})
	}
	tasks.Wait()
	accepted := slices.Concat(acceptedByPage...)
	slices.SortStableFunc(accepted, membertable.ComparePositions) // The table then appends them.
	e.node.StorePulled(accepted)
	return slices.Concat(newerByPage...), !hasFailed.Load() && !hasUnknownVersion.Load()
}
