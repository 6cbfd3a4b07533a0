package p2p

import (
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// Limits for one peer and class. They apply separately to the calls to the peer and to the requests from it.
const (
	maxPeerRequestCount = 2048
	maxPeerBytes        = 128 << 20
)

const (
	// maxClassRequestCount bounds the requests of one class, from all peers, that are being received or handled.
	maxClassRequestCount = 8192
	// smallMessageHeadroom extends each byte limit for small messages, so that large ones cannot exclude them.
	smallMessageHeadroom = 16 << 20
	// maxReadBytes bounds the buffered bytes of reads alone. A reader that is refused has other holders.
	maxReadBytes = 96 << 20
	// Keys that are not members share these totals, in which a message counts as at least maxSmallSize. A newcomer needs only the control class.
	maxOutsiderControlBytes, maxOutsiderBytes = 128 << 20, 16 << 20
)

// maxTotalBytes is, for each class, the total of buffered bytes of all peers and classes up to which its messages are admitted.
var maxTotalBytes = [transport.ClassCount]int{
	transport.ClassControl: 544 << 20,
	transport.ClassRead:    512 << 20,
	transport.ClassWrite:   448 << 20,
	transport.ClassRepair:  320 << 20,
	transport.ClassHandoff: 256 << 20,
	transport.ClassAudit:   352 << 20,
}

func fitsLimit(usedBytes, size, limit int) bool {
	if size <= maxSmallSize {
		limit += smallMessageHeadroom
	}
	return usedBytes+size <= limit
}

// usage counts the messages of one peer, class and direction.
type usage struct{ count, bytes int }

func (u *usage) hasRoom(size int) bool {
	return u.count < maxPeerRequestCount && fitsLimit(u.bytes, size, maxPeerBytes)
}

func (u *usage) add(size int)    { u.count++; u.bytes += size }
func (u *usage) remove(size int) { u.count--; u.bytes -= size }

// inboundBudget counts the requests of all peers and the replies that are queued for them.
type inboundBudget struct {
	mutex            sync.Mutex
	bytes, readBytes int
	requestCounts    [transport.ClassCount]int
	// outsiderBytes counts the messages of keys that are not members once more.
	outsiderBytes atomic.Int64
}

// reserve adds size bytes and requestCount requests, unless that exceeds a limit.
func (b *inboundBudget) reserve(class transport.Class, requestCount, size int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.requestCounts[class]+requestCount > maxClassRequestCount || !fitsLimit(b.bytes, size, maxTotalBytes[class]) {
		return false
	}
	if class == transport.ClassRead {
		if !fitsLimit(b.readBytes, size, maxReadBytes) {
			return false
		}
		b.readBytes += size
	}
	b.requestCounts[class] += requestCount
	b.bytes += size
	return true
}

func (b *inboundBudget) release(class transport.Class, requestCount, size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if class == transport.ClassRead {
		b.readBytes -= size
	}
	b.requestCounts[class] -= requestCount
	b.bytes -= size
}

// checkMembership returns the share of the outsiders' total that r holds, once it is a member.
func (t *Transport) checkMembership(r *remote) {
	if r.isMember.Load() || !t.config.IsMember(r.key) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isMember.Store(true)
	t.chargeOutsiderLocked(r, -r.outsiderBytes)
}

func (t *Transport) chargeOutsiderLocked(r *remote, bytes int64) (totalBytes int64) {
	r.outsiderBytes += bytes
	return t.budget.outsiderBytes.Add(bytes)
}

// reserveOutsiderLocked charges a message of size bytes to the outsiders' total, unless r is a member. It reports whether the message fits.
func (t *Transport) reserveOutsiderLocked(r *remote, class transport.Class, size int) bool {
	if r.isMember.Load() {
		return true
	}
	totalBytes := t.chargeOutsiderLocked(r, int64(max(size, maxSmallSize)))
	if totalBytes <= maxOutsiderBytes || class == transport.ClassControl && totalBytes <= maxOutsiderControlBytes {
		return true
	}
	t.releaseOutsiderLocked(r, size)
	return false
}

func (t *Transport) releaseOutsiderLocked(r *remote, size int) {
	if !r.isMember.Load() {
		t.chargeOutsiderLocked(r, -int64(max(size, maxSmallSize)))
	}
}
