// Package checkpointlog stores a node's range checkpoints in one append-only file, which it compacts.
//
// Invariants:
//   - A checkpoint is returned only with the coverage and the keys that were saved. Damage can only remove checkpoints.
//   - Key lists use only space that repairs could. Without it, a checkpoint has the fingerprint of its list alone, and replaces none with a list.
package checkpointlog

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// FileName is relative to the data directory.
const FileName = "checkpoints"

const temporaryName = FileName + ".tmp"

// ErrReadFailed marks an I/O error, which may pass, as opposed to damaged or missing content.
var ErrReadFailed = errors.New("I/O error")

// wrapReadError adds ErrReadFailed to err, unless that is nil or says that the content is missing.
func wrapReadError(err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrReadFailed, err)
}

// Checkpoint is a statement and its key list.
type Checkpoint struct {
	Coverage cellreport.Coverage
	// Keys is ascending.
	Keys []record.Key
}

// liveEntry is an entry with the part of its range that no later one has replaced.
type liveEntry struct {
	entry
	keys record.RangeSet
}

// Log has the latest checkpoint of each key. Only ListCoverage and HasLists may run concurrently with another method.
type Log struct {
	fs        vfs.FS
	account   *quota.Account
	authority identity.PublicKey
	// entries is in the order of the file. The slice is never modified.
	entries atomic.Pointer[[]liveEntry]
	// end is the offset of the next batch, and chargedBytes what account has been charged for the file.
	end, chargedBytes int64
}

// New returns a log without checkpoints. Load or Discard must precede Append.
func New(fileSystem vfs.FS, account *quota.Account, authority identity.PublicKey) *Log {
	l := &Log{fs: fileSystem, account: account, authority: authority}
	l.entries.Store(new([]liveEntry))
	return l
}

// Load reads the indexes of the file. After an error the log is usable, and has the batches before the first invalid one.
// After ErrReadFailed another call resumes there, provided that no Append has overwritten the rest.
func (l *Log) Load() (err error) {
	_ = l.removeFile(temporaryName) // The next compaction replaces it otherwise.
	file, err := l.fs.Open(FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return wrapReadError(err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return wrapReadError(err)
	}
	l.chargedBytes = info.AllocatedBytes
	for l.end < info.Size {
		entries, end, err := readBatch(file, l.authority, l.end, info.Size)
		if err != nil {
			return fmt.Errorf("batch at offset %d of %s: %w", l.end, FileName, err)
		}
		l.end = end
		l.entries.Store(new(overlayEntries(*l.entries.Load(), entries)))
	}
	return nil
}

// Discard durably removes the file, in place of Load.
func (l *Log) Discard() error { return l.removeFile(FileName) }

// removeFile durably removes a file that the account has counted at its start, if it exists.
func (l *Log) removeFile(name string) error {
	info, err := l.fs.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := l.fs.Remove(name); err != nil {
		return err
	}
	l.account.Release(info.AllocatedBytes)
	return l.fs.SyncDirectory(".")
}

// overlayEntries returns entries followed by added, without those that later ones replace entirely.
// Any new record invalidates an entry without a list, so that replaces only its like.
func overlayEntries(entries []liveEntry, added []entry) []liveEntry {
	entries = slices.Clone(entries)
	for _, next := range added {
		keys := record.RangeSet{next.Coverage.Keys}
		for index := range entries {
			if entries[index].keys.Overlaps(next.Coverage.Keys) && (next.hasList() || !entries[index].hasList()) {
				entries[index].keys = entries[index].keys.Subtract(keys)
			}
		}
		entries = append(entries, liveEntry{next, keys})
	}
	return slices.DeleteFunc(entries, func(known liveEntry) bool { return len(known.keys) == 0 })
}

// walkParts yields each part of keys that has a checkpoint, with its entry.
func (l *Log) walkParts(keys record.Range) iter.Seq2[record.Range, *entry] {
	return func(yield func(record.Range, *entry) bool) {
		entries := *l.entries.Load()
		for index := range entries {
			if !entries[index].keys.Overlaps(keys) {
				continue
			}
			for _, part := range entries[index].keys.Intersect(record.RangeSet{keys}) {
				if !yield(part, &entries[index].entry) {
					return
				}
			}
		}
	}
}

// ListCoverage returns the statements of the checkpoints within keys, unverified. It does no I/O.
func (l *Log) ListCoverage(keys record.Range) (list cellreport.CoverageList) {
	for part, saved := range l.walkParts(keys) {
		list = append(list, cellreport.Coverage{Keys: part, Evicted: saved.Coverage.Evicted})
	}
	return list
}

// HasLists reports whether every checkpoint within keys has its key list, so that a new record does not invalidate it.
func (l *Log) HasLists(keys record.Range) bool {
	for _, saved := range l.walkParts(keys) {
		if !saved.hasList() {
			return false
		}
	}
	return true
}

// ReadCheckpoints returns the readable checkpoints, each limited to keys. A list that is missing or damaged is rebuilt from
// listStored, which returns ascending keys, if that gives its fingerprint.
func (l *Log) ReadCheckpoints(keys record.Range, listStored func(record.Range) []record.Key) (checkpoints []Checkpoint) {
	for part, saved := range l.walkParts(keys) {
		list, _ := l.readList(saved)
		if list == nil {
			list = encodeKeys(listStored(saved.Coverage.Keys))
			if sha256.Sum256(list) != saved.Fingerprint {
				continue
			}
		}
		checkpoints = append(checkpoints, Checkpoint{cellreport.Coverage{Keys: part, Evicted: saved.Coverage.Evicted}, decodeKeys(list, part)})
	}
	return checkpoints
}

// readList returns nil if saved has no list, and with an error if that is unreadable or damaged.
func (l *Log) readList(saved *entry) ([]byte, error) {
	if !saved.hasList() {
		return nil, nil
	}
	file, err := l.fs.Open(FileName)
	if err != nil {
		return nil, wrapReadError(err)
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	return saved.readList(file)
}
