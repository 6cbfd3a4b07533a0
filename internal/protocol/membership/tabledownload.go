package membership

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

const (
	// downloadWindow pages are requested or verified at a time. They have 360 kB, which take 3 s of controlTimeout at 1 Mbit/s.
	downloadWindow = 4
	// downloadTimeout bounds how long a slow peer delays the downloads from others, which continue where it has ended.
	downloadTimeout = 30 * time.Second
)

// downloadRecords stores the records of peer with versions. It returns the known records that supersede any of them,
// and whether peer has answered every request in time. It is for a difference of many pages, such as a newcomer's first table,
// and stores all pages together, because each view costs as much as the whole table.
func (e *tableExchanger) downloadRecords(peer *identity.Member, versions []wire.Version) (newer []identity.Member, isComplete bool) {
	e.downloadMutex.Lock()
	defer e.downloadMutex.Unlock()
	versions = slices.DeleteFunc(versions, func(version wire.Version) bool { return e.directory.findByVersion(version) != nil })
	pages := slices.Collect(slices.Chunk(versions, gossipPageSize))
	acceptedByPage, newerByPage := make([][]*identity.Member, len(pages)), make([][]identity.Member, len(pages))
	tasks, deadline := sched.NewTaskGroup(e.runtime, downloadWindow), e.runtime.Now().Add(downloadTimeout)
	var hasFailed atomic.Bool
	for index, page := range pages {
		if hasFailed.Load() || e.runtime.Now() > deadline {
			hasFailed.Store(true)
			break
		}
		tasks.Go(func() {
			members, ok := e.requestRecords(peer, page)
			if !ok {
				hasFailed.Store(true)
			}
			acceptedByPage[index], newerByPage[index], _ = e.merger.selectSuperseding(members, peer)
		})
	}
	tasks.Wait()
	accepted := slices.Concat(acceptedByPage...)
	slices.SortStableFunc(accepted, membertable.ComparePositions) // The table then appends them.
	e.merger.storeMembers(accepted, originPulled)
	return slices.Concat(newerByPage...), !hasFailed.Load()
}
