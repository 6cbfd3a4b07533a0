// Package capacity is a discrete-event model of a whole network under churn, for sizing links and disks.
//
// It tracks which nodes hold each of many equal key ranges, and no individual records. A test compares its close groups
// with package placement. Transfers and audits queue first-in first-out for uplinks and disks. docs/capacity.md lists
// the assumptions.
package capacity

import (
	"container/heap"
	"context"
	"math/rand/v2"
	"time"

	"github.com/fenwick-commons/fenwick/internal/quorum"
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
	points []uint64 // the first 8 bytes of its position on each ring
	// isOnRings is true until gapRetention after a departure.
	isOnRings bool
	// isMember is true from a join to the eviction, and isActive from the end of the take-over to the eviction.
	isOnline, isMember, isActive bool
	// epoch increases with each departure and return, which cancels the node's pending events.
	epoch int
	// joinedAt is the start of the take-over; resumeAt is when it stops waiting for other joining nodes, or zero.
	joinedAt, resumeAt, departedAt seconds
	// missedShare is the fraction of each stale range that was uploaded while the node was offline.
	missedShare float64

	held, missing, surplus []*keyRange // each in order of insertion

	// lastReturn is the latest return after an eviction, or nil.
	lastReturn *nodeReturn
	// hasTakenHeld is true once a returner has taken over the ranges on its disk without waiting for what it missed.
	hasTakenHeld bool
	// stepFraction is the part of its next take-over step that a joining node has copied.
	stepFraction float64

	fetching     *keyRange
	fetchRate    float64
	uplinkFreeAt seconds
	auditCount   int
	diskFreeAt   seconds // the end of the queued proof reads
	isWoken      bool
}

// event is an action that runs at a time, unless its node has departed or returned in the meantime.
type event struct {
	time   seconds
	node   *node
	epoch  int
	action func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].time < q[j].time }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(item any)     { *q = append(*q, item.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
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

	rings       []ring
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
	for day := 1; len(m.events) > 0 && !m.hasCollapsed(); {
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
		activeCount: config.NodeCount, metrics: newMetrics(),
	}
	for range config.NodeCount {
		m.online = append(m.online, &node{isOnRings: true, isOnline: true, isMember: true, isActive: true})
	}
	m.placeFounders(m.online)
	for ringIndex := range m.rings {
		current := newRing(m.online, ringIndex, m.rangeCount/config.RingCount)
		for index := range current.ranges {
			keys := &current.ranges[index]
			keys.setRanking(current.appendRanking(nil, keys.point))
			for _, member := range keys.replicas {
				m.storeCopy(keys, member.node)
			}
			m.refreshRange(keys)
		}
		m.rings[ringIndex] = current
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
	scheduled := &event{time: time, node: owner, action: action}
	if owner != nil {
		scheduled.epoch = owner.epoch
	}
	heap.Push(&m.events, scheduled)
}

func (m *model) runNextEvent() {
	next := heap.Pop(&m.events).(*event)
	if next.node != nil && next.node.epoch != next.epoch {
		return
	}
	m.now = next.time
	next.action()
	// Starting work can activate a node, which wakes others.
	for index := 0; index < len(m.woken); index++ {
		current := m.woken[index]
		if current.isWoken = false; current.isOnline {
			m.startFetch(current)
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
