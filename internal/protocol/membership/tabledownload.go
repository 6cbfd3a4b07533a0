package membership

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// downloadWindow pages are requested or verified at a time. They have 360 kB, which take 3 s of controlTimeout at 1 Mbit/s.
	downloadWindow = 4
	// downloadTimeout bounds how long a slow peer delays the downloads from others, which continue where it has ended.
	downloadTimeout = 30 * time.Second
)

// tableDownloader fetches a difference of many pages, such as a newcomer's first table. It stores all pages together,
// because each view costs as much as the whole table.
type tableDownloader struct {
	service *Service
	// mutex keeps exchanges with several peers from fetching the same records.
	mutex sched.Mutex
}

// downloadRecords stores the records of peer with versions. It returns the known records that supersede any of them,
// and whether peer has answered every request in time.
func (d *tableDownloader) downloadRecords(peer *identity.Member, versions []wire.Version) (newer []identity.Member, isComplete bool) {
	s := d.service
	d.mutex.Lock()
	defer d.mutex.Unlock()
	versions = slices.DeleteFunc(versions, func(version wire.Version) bool { return s.findByVersion(version) != nil })
	pages := slices.Collect(slices.Chunk(versions, gossipPageSize))
	acceptedByPage, newerByPage := make([][]*identity.Member, len(pages)), make([][]identity.Member, len(pages))
	tasks, deadline := sched.NewTaskGroup(s.runtime, downloadWindow), s.runtime.Now().Add(downloadTimeout)
	var hasFailed atomic.Bool
	for index, page := range pages {
		if hasFailed.Load() || s.runtime.Now() > deadline {
			hasFailed.Store(true)
			break
		}
		tasks.Go(func() {
			members, ok := s.requestRecords(peer, page)
			if !ok {
				hasFailed.Store(true)
			}
			acceptedByPage[index], newerByPage[index], _ = s.selectSuperseding(members, peer)
		})
	}
	tasks.Wait()
	accepted := slices.Concat(acceptedByPage...)
	slices.SortStableFunc(accepted, comparePositions) // The table then appends them.
	s.storeMembers(accepted, originPulled)
	return slices.Concat(newerByPage...), !hasFailed.Load()
}

// requestRecords returns the unverified records of peer with versions, which are at most gossipPageSize, and whether peer has answered.
func (s *Service) requestRecords(peer *identity.Member, versions []wire.Version) ([]identity.Member, bool) {
	request := wire.Encode(wire.MethodGossip, &wire.Gossip{Requested: versions})
	reply, _ := rpc.Decode[wire.Gossip](s.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if reply == nil || len(reply.Members) > len(versions) {
		return nil, false
	}
	return reply.Members, true
}
