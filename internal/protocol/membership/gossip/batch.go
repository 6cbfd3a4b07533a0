package gossip

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/qos"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// No request of this node depends on a distant record within seconds. So relayed ones are verified and stored together,
// once per view interval and behind the node's other work. Of several records of one member, only the latest is then verified.
const (
	// maxBatchBytes holds two view intervals of a mass return among 40,000 members. Further records are stored at once.
	maxBatchBytes = 4 << 20
	// batchPageSize evictions take about 10 ms to verify, for which a nearby record may have to wait.
	batchPageSize = 16
	// batchRecordBytes, rangeBytes and voteBytes are the memory of a record in a batch, and of each element of its lists.
	batchRecordBytes, rangeBytes, voteBytes = 512, 64, 96
)

// distantBatch has the unverified records that runBatches has yet to take.
type distantBatch struct {
	mutex     sync.Mutex // protects the fields below
	members   []identity.Member
	byteCount int
}

// tryAdd returns false if the batch is full.
func (b *distantBatch) tryAdd(member *identity.Member) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	byteCount := b.byteCount + batchRecordBytes + rangeBytes*len(member.Reach) + voteBytes*len(member.Evictions) + len(member.Extension) + len(member.State)
	if byteCount > maxBatchBytes {
		return false
	}
	if len(b.members) == cap(b.members) { // append would grow a long batch by a quarter, and so copy it 5 times.
		b.members = slices.Grow(b.members, len(b.members)+1)
	}
	b.members, b.byteCount = append(b.members, *member), byteCount
	return true
}

func (b *distantBatch) takeMembers() (members []identity.Member) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	members, b.members, b.byteCount = b.members, nil, 0
	return members
}

// DeferDistant moves the distant ones of relayed, which are unverified and have the table's certificates, to the next batch.
// It returns the others, and never blocks.
func (g *Spreader) DeferDistant(relayed []identity.Member) []identity.Member {
	view, refusedUntil := g.node.GetView(), g.client.Runtime.Now().Add(g.getBatchInterval()+g.GetOfferTimeout())
	return slices.DeleteFunc(relayed, func(member identity.Member) bool {
		if member.Position() == g.client.Position || view.IsInNeighborhood(&member) || !g.batch.tryAdd(&member) {
			return false
		}
		g.recent.extendRefusal(membertable.ComputeRecordID(&member), refusedUntil) // It may be forged, so later offers count again.
		g.batchSignal.Notify()
		return true
	})
}

// getBatchInterval stays far below a lease, because each relay of a record can wait for that long.
func (g *Spreader) getBatchInterval() time.Duration {
	return min(g.node.GetViewInterval(), g.client.Network.LeaseDuration()/16)
}

// runBatches stores a record at once unless the previous batch is recent.
func (g *Spreader) runBatches() {
	for {
		g.batchSignal.Wait(sched.Forever)
		latest, earlier := partitionLatest(g.batch.takeMembers())
		// The table refuses the earlier records before it verifies them, unless the latest one was invalid.
		for _, members := range [][]identity.Member{latest, earlier} {
			for page := range slices.Chunk(members, batchPageSize) {
				g.client.Scheduler.Yield(qos.WorkExchange, len(page))
				g.node.MergeRelayed(page)
			}
		}
		g.node.RefreshView()
		sched.Sleep(g.client.Runtime, g.getBatchInterval())
	}
}

// partitionLatest separates the greatest record of each position in members, which it overwrites, from the others.
func partitionLatest(members []identity.Member) (latest, earlier []identity.Member) {
	slices.SortFunc(members, func(a, b identity.Member) int {
		return cmp.Or(membertable.ComparePositions(&a, &b), identity.CompareMembers(&b, &a))
	})
	latest = members[:0]
	for index := range members {
		if len(latest) > 0 && members[index].Position() == latest[len(latest)-1].Position() {
			earlier = append(earlier, members[index])
		} else {
			latest = append(latest, members[index])
		}
	}
	return latest, earlier
}
