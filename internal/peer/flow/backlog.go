package flow

import (
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// initialCreditBytes is the credit of a sender that has been told no other. It takes 13 s on a disk of 2.5 MB/s.
	initialCreditBytes = 32 << 20
	// A write counts as at least minChargedBytes, which keeps the requests within that credit below the transport's limit for one peer.
	minChargedBytes = 20 << 10
	// The credits of all senders add up to what a slow disk stores in diskTargetDelay, and at least minBacklogBytes.
	diskTargetDelay = 4 * time.Second
	minBacklogBytes = 2 << 20
	// A write is refused if the backlog needs more than maxDiskDelay.
	maxDiskDelay = 16 * time.Second
	// maxBacklogBytes bounds the memory of the records that wait for the disk.
	maxBacklogBytes = 256 << 20
	// A disk counts as hung after minHungDuration plus twice its latency without any write.
	minHungDuration = time.Second
)

func getChargedBytes(size int) int { return max(size, minChargedBytes) }

// Backlog is the clients' writes that wait for a node's disk. It is safe for concurrent use.
type Backlog struct {
	runtime sched.Runtime

	mutex  sync.Mutex // protects the fields below
	window window
	// writeCounts has each sender with a write in the backlog.
	writeCounts map[placement.Position]int
}

// NewBacklog returns an empty backlog.
func NewBacklog(runtime sched.Runtime) *Backlog {
	return &Backlog{runtime: runtime, window: window{targetDelay: diskTargetDelay}, writeCounts: map[placement.Position]int{}}
}

// RunWrite calls store for a record of size bytes from sender, unless that is not expected to return within maxDiskDelay.
// It returns the bytes for which sender may await receipts from then on, or zero if its initial credit applies.
func (b *Backlog) RunWrite(sender placement.Position, size int, store func()) (creditBytes int, isAdmitted bool) {
	sent, isAdmitted := b.addWrite(sender, getChargedBytes(size))
	if !isAdmitted {
		return 0, false
	}
	store()
	return b.finishWrite(sender, getChargedBytes(size), sent), true
}

func (b *Backlog) addWrite(sender placement.Position, byteCount int) (sent departure, isAdmitted bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, w := b.runtime.Now(), &b.window
	w.expireSamples(now)
	isHung := w.inFlightBytes >= initialCreditBytes && now.Sub(w.progressAt) > minHungDuration+2*w.latency
	isLate := w.inFlightBytes >= 2*minBacklogBytes && w.hasQueue() && w.getDrainTime(w.inFlightBytes) > maxDiskDelay
	if isHung || isLate || w.inFlightBytes+byteCount > maxBacklogBytes {
		return departure{}, false
	}
	b.writeCounts[sender]++
	return w.send(now, byteCount), true
}

func (b *Backlog) finishWrite(sender placement.Position, byteCount int, sent departure) (creditBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, w := b.runtime.Now(), &b.window
	w.remove(now, byteCount)
	w.deliver(now, byteCount)
	w.addSample(now, sent, w.updateBaseLatency(now.Sub(sent.sentAt)))
	if w.hasQueue() {
		creditBytes = max(w.countBytes(w.getAllowedDelay()), minBacklogBytes) / len(b.writeCounts)
	}
	if b.writeCounts[sender]--; b.writeCounts[sender] == 0 {
		delete(b.writeCounts, sender)
	}
	return creditBytes
}
