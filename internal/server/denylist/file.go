package denylist

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const (
	pollInterval = 500 * time.Millisecond
	// completionDelay is how long a version must be unchanged to be complete. It covers the resolution of a filesystem's timestamps.
	completionDelay = 2 * time.Second
	// unverifiedCompletionDelay replaces it if the kernel does not report the file's writers. It is curl's timeout for a connection.
	unverifiedCompletionDelay = 5 * time.Minute
	// openTimeout is how long OpenFile waits for the file's writers.
	openTimeout = 10 * time.Second
)

// writerState reports whether a process has a file open for writing.
type writerState int

const (
	writersUnknown writerState = iota
	writersAbsent
	writersPresent
)

// isComplete reports whether a valid version that has been unchanged for age may lift the rules of earlier ones.
// The start of a file that is being rewritten is a valid list too.
func isComplete(writers writerState, age time.Duration) bool {
	return writers == writersAbsent && age >= completionDelay || writers == writersUnknown && age >= unverifiedCompletionDelay
}

// fileVersion changes with each write or replacement. No program can restore changeTime.
type fileVersion struct {
	// isUnlinked is set if only a bind mount still leads to the file.
	isUnlinked bool
	inode      uint64
	size       int64
	changeTime unix.Timespec
}

// ruleSet denies what any of its lists denies.
type ruleSet struct {
	// complete is the last complete version. current has the valid lines of a later one, or is nil.
	complete, current *List
	// superseded has the denying rules that only the versions between those two had, or is nil.
	superseded *List
}

// File is a denylist that follows the changes of its file. A nil File denies nothing.
//
// A rule applies once it has been read, and ends only with a valid and complete version that lacks it.
type File struct {
	path                              string
	rules                             atomic.Pointer[ruleSet]
	isInvalid, hasIneffectiveChecksum atomic.Bool
	// The fields below describe the last version that was read.
	version  fileVersion
	digest   [sha256.Size]byte
	loadedAt time.Time
	loadErr  error
	// changedAt is when a version last had another digest than its predecessor.
	changedAt time.Time
	// isVerified is set once the content has been read again, completionDelay after loadedAt.
	isVerified bool
}

// OpenFile reads the file at path, all of which must be valid.
func OpenFile(path string) (*File, error) {
	for deadline := time.Now().Add(openTimeout); ; time.Sleep(pollInterval) {
		file := &File{path: path}
		file.rules.Store(&ruleSet{complete: &List{}})
		_, err := file.Reload(time.Now())
		writers := findWriters(path)
		if version, _ := readVersion(path); writers != writersPresent && version == file.version {
			file.rules.Store(&ruleSet{complete: file.rules.Load().current})
			if err != nil {
				return nil, err
			}
			return file, nil
		}
		if time.Now().After(deadline) {
			return nil, errors.Join(err, fmt.Errorf("%s may be incomplete: a process has had it open for writing for %v", path, openTimeout))
		}
	}
}

// IsDenied is List.IsDenied. It is safe for concurrent use.
func (f *File) IsDenied(key record.Key, path string) bool {
	return f.isDeniedByAny(func(list *List) bool { return list.IsDenied(key, path) })
}

// IsCIDDenied is List.IsCIDDenied. It is safe for concurrent use.
func (f *File) IsCIDDenied(id cid.Cid, path string) bool {
	return f.isDeniedByAny(func(list *List) bool { return list.IsCIDDenied(id, path) })
}

// IsInvalid reports whether the last Reload has returned an error. It is safe for concurrent use.
func (f *File) IsInvalid() bool { return f != nil && f.isInvalid.Load() }

func (f *File) isDeniedByAny(isDenied func(*List) bool) bool {
	if f == nil {
		return false
	}
	rules := f.rules.Load()
	return slices.ContainsFunc([]*List{rules.complete, rules.current, rules.superseded}, func(list *List) bool { return list != nil && isDenied(list) })
}

func readVersion(path string) (fileVersion, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileVersion{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileVersion{status.Nlink == 0 && isLinkCountReliable(path), status.Ino, status.Size, status.Ctim}, nil
}

// Reload applies the changes of the file up to now, and returns the defect of its current version. Calls must not overlap.
func (f *File) Reload(now time.Time) (isChanged bool, err error) {
	defer func() { f.isInvalid.Store(err != nil) }()
	writers := findWriters(f.path) // A write that ends after this call changes the version below.
	version, err := readVersion(f.path)
	if err != nil {
		return false, err
	}
	// Two writes within the resolution of changeTime give one version, so each is read twice.
	if version != f.version || !f.isVerified && now.Sub(f.loadedAt) >= completionDelay {
		if isChanged, err = f.loadVersion(version, now); err != nil {
			return false, err
		}
	}
	if version.isUnlinked {
		return isChanged, fmt.Errorf("%s is a mount of a file that has been replaced or removed; restart with a mount of its directory", f.path)
	}
	if rules := f.rules.Load(); rules.current != nil && f.loadErr == nil && isComplete(writers, f.measureAge(now)) {
		f.rules.Store(&ruleSet{complete: rules.current})
		isChanged = true
	}
	return isChanged, f.loadErr
}

// measureAge returns for how long the content has been unchanged, or zero just after a write: a download that is retried truncates the file again and again.
func (f *File) measureAge(now time.Time) time.Duration {
	if now.Sub(f.loadedAt) < completionDelay {
		return 0
	}
	return now.Sub(f.changedAt)
}

// loadVersion adds the rules of the file. It returns only an error that a repetition may not have.
func (f *File) loadVersion(version fileVersion, now time.Time) (isChanged bool, err error) {
	content, err := textfile.Read(f.path)
	if _, isTemporary := errors.AsType[*fs.PathError](err); isTemporary {
		return false, err
	}
	digest := sha256.Sum256(content)
	if f.isVerified = version == f.version && digest == f.digest; f.isVerified {
		return false, nil
	}
	if digest != f.digest {
		f.changedAt = now
	}
	f.version, f.digest, f.loadedAt, f.loadErr = version, digest, now, err
	if err != nil {
		return true, nil
	}
	list, err := Parse(string(content))
	if err != nil {
		f.loadErr = fmt.Errorf("%s: %w", f.path, err)
	}
	rules := *f.rules.Load()
	if rules.current != nil {
		rules.superseded = mergeDenials([]*List{rules.superseded, rules.current}, []*List{rules.complete, list})
	}
	rules.current = list
	f.rules.Store(&rules)
	return true, nil
}

// WatchChanges calls Reload until ctx is cancelled.
func (f *File) WatchChanges(ctx context.Context, logger *slog.Logger) {
	ticker, lastFailure := time.NewTicker(pollInterval), ""
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		isChanged, err := f.Reload(time.Now())
		switch rules := f.rules.Load(); {
		case err != nil && (isChanged || err.Error() != lastFailure):
			lastFailure = err.Error()
			logger.Error("the denylist is invalid, so its earlier rules stay in force beside its valid lines", "error", err)
		case err != nil || !isChanged:
		case rules.current != nil:
			lastFailure = ""
			logger.Info("reloaded the denylist; its earlier rules stay in force until it is complete", "path", f.path, "rule_count", rules.current.ruleCount)
		default:
			logger.Info("the denylist is complete", "path", f.path, "rule_count", rules.complete.ruleCount)
		}
	}
}
