package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

const (
	// The surplus history covers one hour.
	samplePeriod   = 5 * time.Second
	maxSampleCount = 720
	// neighborCount is the number of members shown on each side of the node: those that share a close group with it, and that it probes.
	neighborCount    = quorum.GroupSize - 1
	maxBlockerCount  = 32
	recentBatchCount = 10
)

type surplusSample struct {
	UnixSeconds  int64 `json:"unix_seconds"`
	SurplusCount int64 `json:"surplus_count"`
	// PrunedCount reveals surplus that appeared and was pruned between two samples.
	PrunedCount int64 `json:"pruned_count"`
}

func newSurplusSample(now time.Time, status api.Status) surplusSample {
	return surplusSample{now.Unix(), status.SurplusCount, status.PrunedCount}
}

// dashboardDocument is the response of GET /v1/dashboard. Its size does not depend on the size of the network.
type dashboardDocument struct {
	Status api.Status `json:"status"`
	// Neighbors are in their order on the ring RingIndex, and include the node itself.
	RingIndex int          `json:"ring_index"`
	Neighbors []api.Member `json:"neighbors"`
	// Blockers are the first maxBlockerCount members that block pruning and are not among Neighbors.
	Blockers       []api.Member            `json:"blockers"`
	SurplusHistory []surplusSample         `json:"surplus_history"`
	RecentBatches  []prunelog.BatchSummary `json:"recent_batches"`
	// PruneLogError is set if RecentBatches could not be read.
	PruneLogError string `json:"prune_log_error,omitempty"`
}

type dashboard struct {
	node              api.Node
	pruneLogDirectory string
	pruneLogCalls     *sched.CallLimiter

	historyMutex sync.Mutex
	history      []surplusSample

	// recentMutex protects the cached batches, which were read when the node had pruned recentPrunedCount records.
	recentMutex       sync.Mutex
	recentBatches     []prunelog.BatchSummary
	recentPrunedCount int64
}

func (d *dashboard) sampleUntil(stop <-chan struct{}) {
	ticker := time.NewTicker(samplePeriod)
	defer ticker.Stop()
	for now := time.Now(); ; {
		d.addSample(now)
		select {
		case now = <-ticker.C:
		case <-stop:
			return
		}
	}
}

func (d *dashboard) addSample(now time.Time) {
	sample := newSurplusSample(now, d.node.GetStatus())
	d.historyMutex.Lock()
	defer d.historyMutex.Unlock()
	if len(d.history) == maxSampleCount {
		d.history = slices.Delete(d.history, 0, 1)
	}
	d.history = append(d.history, sample)
}

func (d *dashboard) listRecentBatches(prunedCount int64) (_ []prunelog.BatchSummary, err error) {
	d.recentMutex.Lock()
	defer d.recentMutex.Unlock()
	if d.recentBatches == nil || d.recentPrunedCount != prunedCount {
		d.recentBatches, err = readFromDisk(d.pruneLogCalls, func() ([]prunelog.BatchSummary, error) {
			return prunelog.ListRecent(d.pruneLogDirectory, recentBatchCount)
		})
		d.recentPrunedCount = prunedCount
	}
	return replaceNil(d.recentBatches), err
}

func (g *Gateway) serveDashboard(w http.ResponseWriter, r *http.Request) error {
	document := g.dashboard.buildDocument(r.URL.Query().Get("ring"))
	if g.access.withholdAddresses(w, r) {
		for _, members := range [][]api.Member{document.Neighbors, document.Blockers} {
			for index := range members {
				members[index].Addresses = []string{}
			}
		}
	}
	return g.writeRedactedDocument(w, r, document)
}

// buildDocument shows the ring whose index is requestedRing, or else the first ring that the node is on.
func (d *dashboard) buildDocument(requestedRing string) dashboardDocument {
	status := getStatus(d.node)
	ringIndex, prefixes := -1, status.RingPositions.GetPrefixes()
	for index := range prefixes.GetRingCount() {
		if prefixes.HasRing(index) && (ringIndex < 0 || strconv.Itoa(index) == requestedRing) {
			ringIndex = index
		}
	}
	document := dashboardDocument{Status: status, RingIndex: ringIndex, Neighbors: selectNeighbors(d.node.ListNeighbors(), status.Position, ringIndex)}
	document.Blockers = replaceNil(d.node.FindMembers(listOtherBlockers(status.BlockedCells, document.Neighbors)))
	var err error
	if document.RecentBatches, err = d.listRecentBatches(status.PrunedCount); err != nil {
		document.PruneLogError = err.Error()
	}
	d.historyMutex.Lock()
	document.SurplusHistory = append(slices.Clone(d.history), newSurplusSample(time.Now(), status))
	d.historyMutex.Unlock()
	return document
}

// listOtherBlockers returns up to maxBlockerCount members that block cells and are not among neighbors.
func listOtherBlockers(cells []api.BlockedCell, neighbors []api.Member) (positions []placement.Position) {
	for _, cell := range cells {
		for _, blocker := range cell.Members {
			isNeighbor := slices.ContainsFunc(neighbors, func(member api.Member) bool { return member.Position == blocker.Position })
			if !cell.IsWaiting && !isNeighbor && len(positions) < maxBlockerCount && !slices.Contains(positions, blocker.Position) {
				positions = append(positions, blocker.Position)
			}
		}
	}
	return positions
}

// selectNeighbors returns up to neighborCount present members on each side of the member at position, on the ring ringIndex.
func selectNeighbors(members []api.Member, position placement.Position, ringIndex int) []api.Member {
	members = slices.DeleteFunc(slices.Clone(members), func(member api.Member) bool {
		return !member.RingPositions.GetPrefixes().HasRing(ringIndex) ||
			member.Position != position && (member.State == identity.StateDeparted || member.State == identity.StateRevoked)
	})
	slices.SortFunc(members, func(a, b api.Member) int {
		first, _ := a.RingPositions.GetPosition(ringIndex)
		second, _ := b.RingPositions.GetPosition(ringIndex)
		return cmp.Or(first.Compare(second), a.Position.Compare(b.Position))
	})
	center := slices.IndexFunc(members, func(member api.Member) bool { return member.Position == position })
	neighbors := make([]api.Member, min(len(members), 2*neighborCount+1))
	for index := range neighbors {
		neighbors[index] = members[(center+len(members)-len(neighbors)/2+index)%len(members)]
	}
	return neighbors
}
