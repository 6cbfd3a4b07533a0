package prunelog

import (
	"errors"
	"io/fs"
	"slices"
)

// GetRecoveredCount returns the deletions that the log had when it was opened. isRecovered is false until its newest file has been read.
func (l *Log) GetRecoveredCount() (count int64, isRecovered bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.recoveredCount, l.isRecovered
}

// GetLostCount returns the last result of CountLostDeletions, without I/O.
func (l *Log) GetLostCount() int64 { return l.lostCount.Load() }

// CountLostDeletions returns by how many deletions the files are behind GetDeletionCount, because the newest was removed or shortened
// while the log was open.
func (l *Log) CountLostDeletions() (int64, error) {
	if _, isRecovered := l.GetRecoveredCount(); !isRecovered {
		return 0, l.GetFailure()
	}
	l.writeLock.Lock()
	current, expectedCount := l.tail, l.GetDeletionCount()
	l.writeLock.Unlock()
	storedCount, err := expectedCount, error(nil)
	if info, statErr := l.fs.Stat(current.id.formatPath()); expectedCount > 0 && (statErr != nil || info.Size < current.size) {
		if storedCount, err = l.countStoredDeletions(current.id.chain); err != nil {
			return 0, err
		}
	}
	lostCount := max(0, expectedCount-storedCount)
	l.lostCount.Store(lostCount)
	return lostCount, nil
}

// countStoredDeletions returns the count of the newest file of chain that has a valid header.
func (l *Log) countStoredDeletions(chain chainID) (int64, error) {
	ids, err := listFileIDs(l.fs)
	for _, id := range slices.Backward(ids) {
		if id.chain != chain {
			continue
		}
		content, err := newFSSource(l.fs, id).readPrefix(maxFileSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if file, err := parseFile(id.formatName(), content); err == nil {
			return file.countDeletions(), nil
		}
	}
	return 0, err
}
