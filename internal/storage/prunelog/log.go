package prunelog

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// ErrFailed is wrapped by every error after a failed fsync. The log accepts entries again only after a restart.
var ErrFailed = errors.New("prune log has failed")

// Log is the writer of one node's log. It is safe for concurrent use.
type Log struct {
	runtime     sched.Runtime
	fs          vfs.FS
	account     *quota.Account
	network     identity.PublicKey
	key         identity.PrivateKey
	certificate identity.Certificate
	// The uptime clock read openUptime at openInstant.
	openUptime  time.Duration
	openInstant sched.Instant

	headChanged   sched.Signal
	deletionCount atomic.Int64
	lostCount     atomic.Int64
	retention     atomic.Int64 // a time.Duration, or zero for DefaultRetention

	// admissionLock is held to admit an intent to the current file, and throughout a rotation. It is taken before writeLock.
	admissionLock sched.Mutex
	admittedSize  int64 // the size of the current file with every admitted intent, less ring assignments; protected by admissionLock
	drained       sched.Signal

	writeLock sched.Mutex // protects tail
	tail      tail

	mutex           sync.Mutex // protects the fields below
	queue           []*appendRequest
	openIntentCount int // admitted intents that may still get an outcome
	failure         error
	readFailure     error // set while the newest file is unreadable
	isRecovered     bool
	recoveredCount  int64
	head            proof.LogHead
}

// tail is the end of the chain.
type tail struct {
	// file is the unsealed file id. If it is nil, id is the next file to create.
	file vfs.File
	id   FileID
	// createdUptime is the uptime in the header of file.
	createdUptime time.Duration
	size          int64
	nextNumber    uint32
	hash          entryHash
	// isStated has the signatures of the ring assignments that this process has written to file.
	isStated map[identity.Signature]bool
}

// appendRequest is an entry that waits for a group commit. Its results are protected by writeLock.
type appendRequest struct {
	kind          entryKind
	body          []byte
	deletionCount int
	// parties are those of an intent.
	parties []identity.Certificate

	done   bool
	number uint32
	err    error
}

// Open recovers the log in Directory, reading only its newest file, and starts its rotation and retention task.
// Damaged files and a full disk do not make it fail; a file of a newer format does.
func Open(runtime sched.Runtime, fs vfs.FS, account *quota.Account, network identity.PublicKey, key identity.PrivateKey, certificate identity.Certificate) (*Log, error) {
	log := &Log{
		runtime: runtime, fs: fs, account: account, network: network, key: key, certificate: certificate,
		openInstant: runtime.Now(), headChanged: runtime.NewSignal(),
		admissionLock: sched.NewMutex(runtime), drained: runtime.NewSignal(), writeLock: sched.NewMutex(runtime),
	}
	if err := log.tryRecovery(); err != nil {
		return nil, fmt.Errorf("open prune log: %w", err)
	}
	runtime.Go(func() {
		log.retryRecovery()
		for {
			sched.Sleep(runtime, maintenanceInterval)
			// The next pass retries, and a failed fsync is reported by GetFailure.
			_ = log.runMaintenance()
			_, _ = log.CountLostDeletions()
		}
	})
	return log, nil
}

// GetDeletionCount returns the number of confirmed deletions since the chain began.
func (l *Log) GetDeletionCount() int64 { return l.deletionCount.Load() }

// GetFailure returns nil, or the error wrapping ErrFailed that has stopped the log.
func (l *Log) GetFailure() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(l.failure, l.readFailure)
}

// recordFailure stops the log if cause is not nil, and returns the log's failure.
func (l *Log) recordFailure(cause error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil && cause != nil {
		l.failure = fmt.Errorf("%w: %w", ErrFailed, cause)
	}
	return l.failure
}

// GetUptime returns the node's total running time since the chain began. It never runs ahead of real time.
func (l *Log) GetUptime() time.Duration { return l.openUptime + l.runtime.Now().Sub(l.openInstant) }

// appendDurably returns once request is durable. The first caller to get writeLock commits every queued request.
func (l *Log) appendDurably(request *appendRequest) error {
	l.mutex.Lock()
	l.queue = append(l.queue, request)
	l.mutex.Unlock()

	l.writeLock.Lock()
	defer l.writeLock.Unlock()
	if !request.done {
		l.mutex.Lock()
		requests := l.queue
		l.queue = nil
		l.mutex.Unlock()
		err := l.commitRequests(requests)
		for _, committed := range requests {
			committed.done, committed.err = true, err
		}
	}
	return request.err
}

// commitRequests appends requests with one write and one fsync. The caller holds writeLock.
func (l *Log) commitRequests(requests []*appendRequest) error {
	if err := l.GetFailure(); err != nil {
		return err
	}
	var buffer []byte
	item := entry{number: l.tail.nextNumber, wallTime: l.runtime.WallTime(), uptime: l.GetUptime(), previousHash: l.tail.hash}
	deletionCount := 0
	for _, request := range requests {
		item.kind, item.body, request.number = request.kind, appendAssignments(request.body, request.parties, l.tail.isStated), item.number
		buffer, item.previousHash = appendEntry(buffer, item, l.key)
		item.number++
		deletionCount += request.deletionCount
	}
	if err := l.writeBytes(buffer); err != nil {
		clear(l.tail.isStated) // It has the assignments of the failed write too.
		return err
	}
	if err := l.syncAndMark(); err != nil {
		return err
	}
	l.tail.nextNumber, l.tail.hash = item.number, item.previousHash
	l.deletionCount.Add(int64(deletionCount))
	if deletionCount > 0 {
		l.publishHead()
	}
	return nil
}

// syncAndMark makes the current file durable and then appends a commit marker, which the next fsync covers.
func (l *Log) syncAndMark() error {
	if err := l.recordFailure(l.tail.file.Sync()); err != nil {
		return err
	}
	// Without the marker the entries are as durable; only later damage to them could pass for a torn tail.
	_ = l.writeBytes([]byte(commitMarker))
	return nil
}

// writeBytes appends data to the current file. After an error the file has its previous size, or the log has failed.
func (l *Log) writeBytes(data []byte) error {
	err := l.account.RetryToReclaim(func() error {
		_, err := l.tail.file.WriteAt(data, l.tail.size)
		return err
	})
	if err != nil {
		truncateErr := l.account.RetryToReclaim(func() error { return l.tail.file.Truncate(l.tail.size) }) // Btrfs needs space to cut a file.
		return errors.Join(fmt.Errorf("append %d bytes to the prune log: %w", len(data), err), l.recordFailure(truncateErr))
	}
	l.setSize(l.tail.size + int64(len(data)))
	return nil
}

// setSize records the new size of the current file, and charges or credits the difference in blocks.
func (l *Log) setSize(size int64) {
	l.account.Release(vfs.RoundUp(l.tail.size) - vfs.RoundUp(size))
	l.tail.size = size
}
