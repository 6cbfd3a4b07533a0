package checkpointlog

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// minGarbageBytes is the obsolete data below which the file is not compacted.
const minGarbageBytes = 32 << 10

// maxDeferredGrowth is the factor by which the file may exceed the size for a compaction while a key list gives read errors. A bad sector lasts.
const maxDeferredGrowth = 4

// Append durably adds checkpoints, which replace the earlier ones of their ranges, as overlayEntries says. It may iterate several times,
// and may drop the checkpoints outside retained. After an error or a crash the log has all of checkpoints or none.
func (l *Log) Append(checkpoints iter.Seq[Checkpoint], retained record.RangeSet) error {
	if err := l.compact(retained); err != nil {
		return err
	}
	written, err := l.writeBatch(FileName, l.end, &l.chargedBytes, func(writer *batchWriter) error {
		for next := range checkpoints {
			list := encodeKeys(next.Keys)
			if err := writer.add(entry{Coverage: next.Coverage, Fingerprint: sha256.Sum256(list)}, list); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	isCreated := l.end == 0
	l.end = written.end
	l.entries.Store(new(overlayEntries(*l.entries.Load(), written.entries)))
	if isCreated {
		return l.fs.SyncDirectory(".")
	}
	return nil
}

// compact rewrites the file if over half of it is obsolete, or if it has been removed or truncated.
// Up to maxDeferredGrowth, it keeps a file with a key list that gives a read error, because the rewrite would drop that list.
func (l *Log) compact(retained record.RangeSet) error {
	var kept []entry
	var keptBytes int64
	for _, known := range *l.entries.Load() {
		if slices.ContainsFunc(known.keys, retained.Overlaps) {
			kept, keptBytes = append(kept, known.entry), keptBytes+known.estimateBytes()
		}
	}
	info, err := l.fs.Stat(FileName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isWhole, maxBytes := info.Size >= l.end, 2*keptBytes+minGarbageBytes
	if isWhole && l.end <= maxBytes {
		return nil
	}
	mayDefer := isWhole && l.end <= maxDeferredGrowth*maxBytes
	var chargedBytes int64
	written, err := l.writeBatch(temporaryName, 0, &chargedBytes, func(writer *batchWriter) error {
		for _, known := range kept {
			list, err := l.readList(&known)
			if mayDefer && errors.Is(err, ErrReadFailed) {
				return err
			}
			if err := writer.add(known, list); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = l.fs.Rename(temporaryName, FileName)
	}
	if err != nil {
		l.account.Release(chargedBytes)
		if errors.Is(err, ErrReadFailed) {
			err = nil
		}
		return errors.Join(err, l.fs.Remove(temporaryName))
	}
	l.account.Release(l.chargedBytes)
	l.end, l.chargedBytes = written.end, chargedBytes
	l.entries.Store(new(overlayEntries(nil, written.entries)))
	return l.fs.SyncDirectory(".")
}

// writtenBatch is a durable batch that ends at the offset end.
type writtenBatch struct {
	entries []entry
	end     int64
}

// writeBatch replaces the content of name from start on with the batch that fill adds: with its key lists if they fit,
// and otherwise without, in the reserved space. It keeps chargedBytes at what the account has been charged for the file.
func (l *Log) writeBatch(name string, start int64, chargedBytes *int64, fill func(*batchWriter) error) (written writtenBatch, err error) {
	tryWrite := func(priority quota.Priority) (err error) {
		open := l.fs.Open
		if start == 0 {
			open = l.fs.Create
		}
		opened, err := open(name)
		if err != nil {
			return err
		}
		file := &chargedFile{File: opened, account: l.account, priority: priority, chargedBytes: chargedBytes}
		writer := &batchWriter{file: file, start: start, omitsLists: priority == quota.PriorityReserve}
		if err = fill(writer); err == nil {
			written.entries = writer.entries
			written.end, err = writer.finish(l.authority)
		}
		if err == nil {
			err = errors.Join(file.Truncate(written.end), file.Sync())
		}
		if err != nil {
			err = errors.Join(err, file.Truncate(start))
		}
		return errors.Join(err, file.Close())
	}
	err = tryWrite(quota.PriorityRepair)
	if errors.Is(quota.WrapNoSpace(err), quota.ErrFull) {
		err = l.account.RetryWithReserve(func() error { return tryWrite(quota.PriorityReserve) })
	}
	return written, err
}

// chargedFile keeps an account charged for the size of a file.
type chargedFile struct {
	vfs.File
	account      *quota.Account
	priority     quota.Priority
	chargedBytes *int64
}

// WriteAt implements io.WriterAt. The error wraps quota.ErrFull if the account refuses the growth.
func (f *chargedFile) WriteAt(data []byte, offset int64) (int, error) {
	if growth := vfs.RoundUp(offset+int64(len(data))) - *f.chargedBytes; growth > 0 {
		if err := f.account.Reserve(f.priority, growth); err != nil {
			return 0, err
		}
		*f.chargedBytes += growth
	}
	return f.File.WriteAt(data, offset)
}

// Truncate shortens the file to size.
func (f *chargedFile) Truncate(size int64) error {
	if err := f.File.Truncate(size); err != nil {
		return err
	}
	f.account.Release(*f.chargedBytes - vfs.RoundUp(size))
	*f.chargedBytes = vfs.RoundUp(size)
	return nil
}
