// Package capacity is a discrete-event model of a whole network under churn, for sizing links and disks.
//
// It tracks which nodes hold each of many equal key ranges, and no individual records. A test compares its close groups
// with package placement. Transfers and audits queue first-in first-out for uplinks and disks. docs/capacity.md lists
// the assumptions.
package capacity

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/rules/repairpolicy"
)

// seconds is a simulated time or duration.
type seconds = float64

// A network has collapsed, and the simulation stops, once it has lost maxLostShare of the archive or has fewer than
// minActiveShare of its nodes active, because nodes depart before they have taken over their ranges.
const (
	maxLostShare   = 0.01
	minActiveShare = 0.2
)

// node is a machine with its disk.
type node struct {
	// A node runs while it is online and not paused. isMember is true from a join to the eviction, and isActive from the end of the take-over.
	isOnline, isRunning, isMember, isActive bool
	// hash is random.
	hash    uint32
	isWoken bool
	// epoch increases whenever the node stops or begins to run, which cancels its pending events.
	epoch   int32
	missing []missingRange
	// fetching has the ranges of the running download, which has one part of each if isFetchingPart.
	fetching              []*keyRange
	isFetchingPart        bool
	fetchBytes, fetchRate float64
	fetchEndAt            seconds
	// reviewAt is the time of the next reviewDeferrals.
	reviewAt seconds
	// uplinkFreeAt and diskFreeAt are the ends of the queued uploads and proof reads.
	uplinkFreeAt, diskFreeAt seconds
	auditCount               int
	surplus                  []surplusRange // oldest first
	// spareLimit is the number of ranges for which selectSpares last had room, or -1 if surplus has changed since.
	spareLimit int
	held       []*keyRange
	positions  []*position // one for each ring
	departedAt seconds
	// watchers has the nodes that have noticed the present silence of this one, and silences what this one has seen of others.
	watchers []*node
	silences repairpolicy.SilenceHistory
	// auditRetryAt is when the node next looks for disks that can take an audit.
	auditRetryAt seconds
	join
}

// model is the state of one simulation.
type model struct {
	config Config
	costs  costs
	random *rand.Rand

	now, churnEnd seconds
	events        eventQueue
	// woken has the nodes that may be able to start work once the current event has finished.
	woken []*node

	rings []ring
	// rankCount is the number of active members in the ranking of a range.
	rankCount int
	// prefetchSum keeps the compiler from dropping the reads of prefetch.
	prefetchSum need
	// arc is a buffer of rankAround.
	arc arc
	// readers backs the result of selectReaders.
	readers [quorum.GroupSize]*node
	// candidates is a buffer of selectSpares.
	candidates  []*surplusRange
	rangeCount  int
	online      []*node
	activeCount int
	metrics     metrics
}

// Run simulates config. It calls reportProgress, which may be nil, once per simulated day.
func Run(ctx context.Context, config Config, reportProgress func(elapsed time.Duration)) (Result, error) {
	if err := config.Validate(); err != nil {
		return Result{}, err
	}
	m := newModel(config)
	for day := 1; !m.events.isEmpty() && !m.hasCollapsed(); {
		if err := ctx.Err(); err != nil {
			return Result{}, err
		}
		m.runNextEvent()
		if elapsed := time.Duration(day) * 24 * time.Hour; reportProgress != nil && m.now >= elapsed.Seconds() {
			reportProgress(elapsed)
			day++
		}
	}
	return m.buildResult(), nil
}

// newModel returns a network of evenly spaced active nodes, with 7 copies of every range, and its first events.
func newModel(config Config) *model {
	m := &model{
		config: config, costs: newCosts(config), random: rand.New(rand.NewPCG(config.Seed, 0)),
		churnEnd: config.ChurnDuration.Seconds(), rings: make([]ring, config.RingCount), rangeCount: int(config.computeRangeCount()),
		activeCount: config.NodeCount, metrics: newMetrics(), events: eventQueue{later: map[int][]event{}},
	}
	if m.rankCount = quorum.GroupSize; config.SpareBytes > 0 {
		m.rankCount = repairpolicy.MaxSpareRank
	}
	m.countUnderReplicated(m.rangeCount) // No range has a copy yet.
	for range config.NodeCount {
		m.online = append(m.online, &node{isOnline: true, isRunning: true, isMember: true, isActive: true, hash: m.random.Uint32(), reviewAt: math.Inf(1)})
	}
	for ringIndex, founders := range m.placeFounders(m.online) {
		m.rings[ringIndex] = newRing(founders, m.rangeCount/config.RingCount, m.random.Uint64())
		for index := range m.rings[ringIndex].ranges {
			keys := &m.rings[ringIndex].ranges[index]
			after, _ := slices.BinarySearchFunc(founders, keys.point, func(founder ringMember, point uint64) int { return cmp.Compare(founder.point, point) })
			m.arc = founders[wrapIndex(after, len(founders))].node.positions[ringIndex].appendArc(m.arc[:0], m.rankCount)
			keys.setRanking(m.arc.appendRanking(nil, keys.point, m.rankCount))
			for _, member := range keys.replicas[:quorum.GroupSize] {
				m.storeCopy(keys, member.node)
			}
			m.refreshRange(keys)
		}
	}
	m.scheduleChurn()
	m.schedule(0, nil, m.takeSample)
	return m
}

func (m *model) hasCollapsed() bool {
	return float64(m.metrics.lostRangeCount) > maxLostShare*float64(m.rangeCount) ||
		float64(m.activeCount) < max(minActiveShare*float64(m.config.NodeCount), quorum.GroupSize+1)
}

// schedule runs action at time. owner may be nil.
func (m *model) schedule(time seconds, owner *node, action func()) {
	scheduled := event{time: time, node: owner, action: action}
	if owner != nil {
		scheduled.epoch = owner.epoch
	}
	m.events.push(scheduled)
}

func (m *model) runNextEvent() {
	next := m.events.pop()
	if next.node != nil && next.node.epoch != next.epoch {
		return
	}
	m.now = next.time
	next.action()
	// Starting work can activate a node, which wakes others.
	for index := 0; index < len(m.woken); index++ {
		current := m.woken[index]
		if current.isWoken = false; current.isRunning {
			m.startFetch(current)
			m.selectSpares(current)
			m.startAudits(current)
		}
	}
	m.woken = m.woken[:0]
}

func (m *model) wake(member *node) {
	if !member.isWoken {
		member.isWoken, m.woken = true, append(m.woken, member)
	}
}
