package prunelog

import (
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// GetHead returns a durable head that includes every confirmed deletion. It is not valid if there is none.
func (l *Log) GetHead() proof.LogHead {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.head
}

// GetHeadSignal returns the signal that is notified of each new head. At most one task waits for it.
func (l *Log) GetHeadSignal() sched.Signal { return l.headChanged }

// publishHead makes the last entry the head. The caller has exclusive access to l.tail.
func (l *Log) publishHead() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.head = newHead(l.GetDeletionCount(), l.tail.hash)
	l.headChanged.Notify()
}

func newHead(deletionCount int64, hash entryHash) proof.LogHead {
	return proof.LogHead{DeletionCount: deletionCount, Hash: proof.HeadHash(hash[:])}
}
