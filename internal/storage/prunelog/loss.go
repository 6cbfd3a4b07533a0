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

// CountLostDeletions returns by how many deletions the files are behind GetDeletionCount, because the newest was removed, shortened or zeroed at its end
// while the log was open.
func (l *Log) CountLostDeletions() (int64, error) {
	if _, isRecovered := l.GetRecoveredCount(); !isRecovered {
		return 0, l.GetFailure()
	}
	l.writeLock.Lock()
	current, expectedCount := l.tail, l.GetDeletionCount()
	l.writeLock.Unlock()
	storedCount, err := expectedCount, error(nil)
	if info, statErr := l.fs.Stat(current.id.formatPath()); expectedCount > 0 && (statErr != nil || info.Size < current.size || l.lacksLastMarker(current)) {
		if storedCount, err = l.countStoredDeletions(current.id.Chain); err != nil {
			return 0, err
		}
	}
	lostCount := max(0, expectedCount-storedCount)
	l.lostCount.Store(lostCount)
	return lostCount, nil
}

// lacksLastMarker reports whether the first current.size bytes of the file end in other bytes than a commit marker. Verify reports damage
// before a marker, but takes any after the last one for a torn tail. It is false after a read error, which a download reports.
func (l *Log) lacksLastMarker(current tail) bool {
	file, err := l.fs.Open(current.id.formatPath())
	if err != nil {
		return false
	}
	defer file.Close()
	marker := make([]byte, len(commitMarker))
	_, err = file.ReadAt(marker, max(0, current.size-int64(len(marker))))
	return err == nil && string(marker) != commitMarker
}

// countStoredDeletions returns the count of the newest file of chain that has a valid header.
func (l *Log) countStoredDeletions(chain ChainID) (int64, error) {
	ids, err := listFileIDs(l.fs)
	for _, id := range slices.Backward(ids) {
		if id.Chain != chain {
			continue
		}
		content, err := newFSSource(l.fs, id).readPrefix(MaxFileSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if file, err := parseFile(id.FormatName(), content); err == nil {
			return file.countDeletions(), nil
		}
	}
	return 0, err
}
