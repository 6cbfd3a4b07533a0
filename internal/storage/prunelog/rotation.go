package prunelog

import (
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// rotationSize bounds what Open reads. It is about 128,000 deletions in full batches.
	rotationSize        = 8 << 20
	rotationAge         = 24 * time.Hour
	maintenanceInterval = time.Hour
)

func (id FileID) formatPath() string { return path.Join(Directory, id.FormatName()) }

// admitIntent assigns an intent of size bytes to the current file, which stays unsealed until finishIntent.
func (l *Log) admitIntent(size int) error {
	l.admissionLock.Lock()
	defer l.admissionLock.Unlock()
	if err := l.rotateIfDue(); err != nil {
		return err
	}
	l.admittedSize += int64(size)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.openIntentCount++
	return nil
}

// PrepareFile creates the file for the next intent if the current one is missing or full. AppendIntent would do so too.
func (l *Log) PrepareFile() error {
	l.admissionLock.Lock()
	defer l.admissionLock.Unlock()
	return l.rotateIfDue()
}

// rotateIfDue requires admissionLock.
func (l *Log) rotateIfDue() error {
	if l.admittedSize > 0 && l.admittedSize < rotationSize {
		return nil
	}
	return l.rotateFile()
}

func (l *Log) finishIntent() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.openIntentCount--; l.openIntentCount == 0 {
		l.drained.Notify()
	}
}

func (l *Log) hasOpenIntents() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.openIntentCount > 0
}

// runMaintenance seals a file that is older than rotationAge, and removes the files that are past retention.
func (l *Log) runMaintenance() error {
	l.writeLock.Lock()
	current := l.tail
	l.writeLock.Unlock()
	var err error
	if current.file != nil && l.GetUptime()-current.createdUptime >= rotationAge {
		err = l.StartNextFile()
	}
	return errors.Join(err, l.removeExpiredFiles(current.id.Chain))
}

// StartNextFile seals the current file, if there is one, once its intents have their outcomes, and creates the next.
func (l *Log) StartNextFile() error {
	l.admissionLock.Lock()
	defer l.admissionLock.Unlock()
	return l.rotateFile()
}

// rotateFile is StartNextFile for a caller that holds admissionLock.
func (l *Log) rotateFile() error {
	for l.hasOpenIntents() {
		l.drained.Wait(sched.Forever)
	}
	l.writeLock.Lock()
	defer l.writeLock.Unlock()
	if err := l.GetFailure(); err != nil {
		return err
	}
	// The seal and the next header take at most one block each.
	rotationBytes := 2 * vfs.RoundUp(1)
	if err := l.account.Reserve(quota.PriorityReclaim, rotationBytes); err != nil {
		return fmt.Errorf("rotate prune log: %w", err)
	}
	defer l.account.Release(rotationBytes)
	if l.tail.file != nil {
		if err := l.commitRequests([]*appendRequest{{kind: kindSeal}}); err != nil {
			return err
		}
		if err := l.closeSealedFile(); err != nil {
			return err
		}
	}
	return l.createFile()
}

// closeSealedFile makes the marker after the seal durable, so that a file with a successor never has a torn tail.
func (l *Log) closeSealedFile() error {
	err := errors.Join(l.tail.file.Sync(), l.tail.file.Close())
	l.tail = tail{id: l.tail.id.GetSuccessor(), hash: l.tail.hash}
	l.admittedSize = 0
	return l.recordFailure(err)
}

// createFile creates the file tail.id atomically, so that a header is never torn.
func (l *Log) createFile() error {
	body := header{network: l.network, pruner: l.certificate, id: l.tail.id, deletionCount: l.deletionCount.Load()}.encode()
	first := entry{kind: kindHeader, wallTime: l.runtime.WallTime(), uptime: l.GetUptime(), previousHash: l.tail.hash, body: body}
	content, hash := appendEntry(encodePreamble(formatVersion), first, l.key)
	content = append(content, commitMarker...)
	name := l.tail.id.formatPath()
	err := l.account.RetryToReclaim(func() error {
		if err := l.makeDirectory(); err != nil {
			return err
		}
		return vfs.ReplaceFile(l.fs, name, content)
	})
	if err != nil {
		return fmt.Errorf("create %s: %w", name, err)
	}
	file, err := l.fs.Open(name)
	if err != nil {
		return err
	}
	l.tail = tail{file: file, id: l.tail.id, createdUptime: first.uptime, nextNumber: 1, hash: hash, isStated: map[identity.Signature]bool{}}
	l.setSize(int64(len(content)))
	l.admittedSize = l.tail.size
	l.publishHead() // A notary may be sent the head long after the earlier files have expired.
	return nil
}

func (l *Log) makeDirectory() error {
	if err := l.fs.MakeDirectory(Directory); err != nil {
		return err
	}
	return l.fs.SyncDirectory(".")
}
