package p2p

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	sweepInterval = 5 * time.Second
	idleTimeout   = 2 * time.Minute
	// After maxIdleSweepCount sweeps without a read or a write, a node keeps only its neighbors and maxIdleConnections others,
	// which covers its panel. A connection holds about 45 KB. Counting sweeps keeps a pause of the process from looking idle.
	maxIdleSweepCount  = 3
	maxIdleConnections = 32
	// That limit spares a connection for repairRetention after a comparison. One that needs every nearby member asks hundreds of others
	// than the neighbors, and each of its repetitions would need their handshakes again.
	repairRetention = time.Minute
	// maxNeighborCount is the number of members with which a node can share a close group.
	maxNeighborCount = 2 * (quorum.GroupSize - 1) * placement.MaxRingCount
	// firstUseTimeout is how long a new connection is spared from eviction while its first request is on the way.
	firstUseTimeout = 2 * time.Second
	// drainTimeout closes a retired connection whose peer sends no frameGoAway.
	drainTimeout = 30 * time.Second
	// While the total budget is exhausted, a connection that holds a part of it is closed after stallTimeout
	// without progress, or when one request has been incomplete for assemblyTimeout.
	stallTimeout    = 2 * time.Second
	assemblyTimeout = 30 * time.Second
	reclaimInterval = 250 * time.Millisecond
)

func (t *Transport) listRemotes() []*remote {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.AppendSeq(make([]*remote, 0, len(t.remotes)), maps.Values(t.remotes))
}

func (t *Transport) countRemotes() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return len(t.remotes)
}

// listConnections returns the connections for which isSelected, which runs under the remote's mutex, returns true.
func (t *Transport) listConnections(isSelected func(*connection) bool) []*connection {
	var selected []*connection
	for _, r := range t.listRemotes() {
		r.mutex.Lock()
		for _, c := range r.connections {
			if isSelected(c) {
				selected = append(selected, c)
			}
		}
		r.mutex.Unlock()
	}
	return selected
}

func (c *connection) isIdleLocked() bool {
	return c.callCount == 0 && c.requestCount == 0 && c.streamCount.Load() == 0
}

// noteTraffic is called for each received message.
func (t *Transport) noteTraffic(class transport.Class) {
	if (class == transport.ClassRead || class == transport.ClassWrite) && t.idleSweepCount.Load() != 0 {
		t.idleSweepCount.Store(0)
	}
}

func (t *Transport) getConnectionLimit() int {
	if t.idleSweepCount.Load() >= maxIdleSweepCount {
		return min(t.config.MaxConnections, maxIdleConnections)
	}
	return t.config.MaxConnections
}

func (t *Transport) exceedsConnectionLimit() bool {
	return t.countRemotes() > t.config.MaxConnections+len(*t.neighbors.Load())
}

func (t *Transport) updateNeighbors() {
	var neighbors map[identity.PublicKey]bool
	if t.config.GetNeighbors != nil {
		neighbors = t.config.GetNeighbors()
	}
	t.neighbors.Store(&neighbors)
}

// evictConnections retires the idle connections that have been unused for idleTimeout,
// and then the least recently used idle ones above limit. It neither counts nor retires the current connection to a neighbor.
// Those that a comparison has recently used count only against Config.MaxConnections.
func (t *Transport) evictConnections(now instant, limit int) {
	t.evictionMutex.Lock()
	defer t.evictionMutex.Unlock()
	type candidate struct {
		connection  *connection
		lastUsedAt  instant
		isRepairing bool
	}
	var candidates []candidate
	neighbors := *t.neighbors.Load()
	open := t.listConnections(func(c *connection) bool {
		if c.isRetired.Load() || c.kind != kindMain || neighbors[c.remote.key] && c == c.remote.current {
			return false
		}
		isNew := !c.isAdopted || c.lastUsedAt == c.createdAt && now-c.createdAt < firstUseTimeout
		isPinned := c.remote.isPinned && c == c.remote.current
		if c.isIdleLocked() && !isNew && !isPinned {
			candidates = append(candidates, candidate{c, c.lastUsedAt, c.repairedAt != 0 && now-c.repairedAt < repairRetention})
		}
		return true
	})
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.lastUsedAt, b.lastUsedAt) })
	openCount, repairingCount := len(open), 0
	for _, candidate := range candidates {
		if candidate.isRepairing {
			repairingCount++
		}
	}
	for _, candidate := range candidates {
		isExcess := openCount > t.config.MaxConnections || !candidate.isRepairing && openCount-repairingCount > limit
		if !isExcess && now-candidate.lastUsedAt < idleTimeout {
			continue
		}
		candidate.connection.retire()
		if openCount--; candidate.isRepairing {
			repairingCount--
		}
	}
}

// sweep ends idle and undrained connections, and forgets unused peers.
func (t *Transport) sweep(now instant) {
	for _, c := range t.listConnections(func(c *connection) bool {
		return c.isRetired.Load() && c.isIdleLocked() && now-c.lastUsedAt > drainTimeout
	}) {
		go c.closeWithCause(errRetired) // Closing a relayed connection can wait for the relay.
	}
	for _, c := range t.listConnections(func(c *connection) bool {
		return c.kind != kindMain && c.isIdleLocked() && now-c.lastUsedAt > idleTimeouts[c.kind]
	}) {
		c.retire()
	}
	if t.idleSweepCount.Add(1) == 1 {
		t.retireSlowParallel()
	}
	t.updateNeighbors()
	t.evictParallel()
	t.evictConnections(now, t.getConnectionLimit())
	for _, r := range t.listRemotes() {
		t.removeIfUnused(r)
	}
}

func (t *Transport) runSweeper() {
	for {
		interval := sweepInterval
		isIdle := t.idleSweepCount.Load() > maxIdleSweepCount
		if (isIdle || t.countRemotes() <= maxIdleConnections) && !t.hasDialedParallel() {
			interval *= maxIdleSweepCount // Only the idle timeouts can apply.
		}
		select {
		case <-time.After(interval):
			t.sweep(readClock())
		case <-t.closed:
			return
		}
	}
}

// startReclaim runs closeStalledConnections in the background, at most once per reclaimInterval.
func (t *Transport) startReclaim() {
	if now := readClock(); claimReclaim(&t.lastReclaimAt, now) {
		go t.closeStalledConnections(now)
	}
}

// startOutsiderReclaim is startReclaim for the outsiders' total. It closes no member's connection.
func (t *Transport) startOutsiderReclaim() {
	if now := readClock(); claimReclaim(&t.lastOutsiderReclaimAt, now) {
		go t.closeStalledConnectionsOf(now, func(r *remote) bool { return !r.isMember.Load() })
	}
}

func claimReclaim(lastAt *atomic.Int64, now instant) bool {
	last := lastAt.Load()
	return now-instant(last) > reclaimInterval && lastAt.CompareAndSwap(last, int64(now))
}

func (t *Transport) closeStalledConnections(now instant) {
	t.closeStalledConnectionsOf(now, func(*remote) bool { return true })
}

func (t *Transport) closeStalledConnectionsOf(now instant, isSelected func(*remote) bool) {
	for _, c := range t.listConnections(func(c *connection) bool {
		if !isSelected(c.remote) {
			return false
		}
		incompleteSince := instant(c.incompleteSince.Load())
		isSilent := now-instant(c.lastReceivedAt.Load()) > stallTimeout
		blockedSince := cmp.Or(c.window.fullSince, c.writeStartedAt)
		return c.replyCount > 0 && blockedSince != 0 && now-blockedSince > stallTimeout ||
			incompleteSince != 0 && (isSilent || now-incompleteSince > assemblyTimeout)
	}) {
		go c.closeWithCause(errStalled)
	}
}
