package diskhealth

import (
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// ReadClass is a kind of read that a client or a peer can cause. No class waits for the permits of another.
type ReadClass int

const (
	// ReadRecord is a whole record for a client.
	ReadRecord ReadClass = iota
	// ReadPart is a part of a large record.
	ReadPart
	// ReadWhole is large records or batches that are read for digests, confirmations or a repeated scattered write.
	ReadWhole
	// ReadDuplicate verifies the stored copies of a write.
	ReadDuplicate
	// ReadMetadata is the stat behind an absent vote.
	ReadMetadata
	// ReadLog lists or reads a prune log.
	ReadLog
	readClassCount
)

// maxReadCounts bounds the reads in progress, each of which holds an operating system thread and a buffer.
var maxReadCounts = [readClassCount]int{ReadRecord: 256, ReadPart: 32, ReadWhole: 16, ReadDuplicate: 64, ReadMetadata: 64, ReadLog: 32}

// ReadQueueTimeout is the longest that a request waits for a permit. Its caller waits 25 s, which also have to cover
// the network and the read. With a longer queue, an overloaded disk would read only for callers that have given up.
const ReadQueueTimeout = 10 * time.Second

// ErrBusy reports that a read was not started. It says nothing about the data.
var ErrBusy = errors.New("too many reads are waiting for the disk")

// RunRead calls read with a permit of class, or returns ErrBusy if it gets none within timeout.
func (m *Monitor) RunRead(class ReadClass, timeout time.Duration, read func()) error {
	permits := m.readPermits[class]
	if !permits.TryAcquire(timeout) {
		return ErrBusy
	}
	defer permits.Release()
	read()
	return nil
}

func newReadPermits(runtime sched.Runtime) (permits [readClassCount]*sched.Semaphore) {
	for class, count := range maxReadCounts {
		permits[class] = sched.NewSemaphore(runtime, count)
	}
	return permits
}
