package prunelog

import (
	"cmp"
	"errors"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// DefaultRetention is for how long a sealed file is kept, unless SetRetention is called.
	DefaultRetention = 90 * 24 * time.Hour
	// MinRetention is the least with which a node passes every audit. Its margin over recentAge covers clock errors,
	// and the time for which a notary accepts a relayed head.
	MinRetention = 30 * 24 * time.Hour
)

// SetRetention sets for how long a sealed file is kept. That is measured on the uptime clock, not on the wall clock.
func (l *Log) SetRetention(retention time.Duration) { l.retention.Store(int64(retention)) }

// removeExpiredFiles removes, oldest first, each file of chain that precedes a header older than the retention.
func (l *Log) removeExpiredFiles(chain ChainID) error {
	ids, err := listFileIDs(l.fs)
	if err != nil {
		return err
	}
	var predecessors []FileID
	for _, id := range ids {
		if id.Chain != chain {
			continue
		}
		// A file with a damaged header says nothing about the age of its predecessors; a later header does.
		if first, _, err := newFSSource(l.fs, id).readHeader(); err == nil {
			if l.GetUptime()-first.uptime < cmp.Or(time.Duration(l.retention.Load()), DefaultRetention) {
				return nil
			}
			for _, expired := range predecessors {
				if err := l.removeFile(expired); err != nil {
					return err
				}
			}
			predecessors = nil
		}
		predecessors = append(predecessors, id)
	}
	return nil
}

// removeFile syncs the directory after each removal, so that a crash cannot leave a gap in the chain.
func (l *Log) removeFile(id FileID) error {
	file, err := l.fs.Open(id.formatPath())
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := l.fs.Remove(id.formatPath()); err != nil {
		return err
	}
	l.account.Release(vfs.RoundUp(info.Size))
	return l.fs.SyncDirectory(Directory)
}
