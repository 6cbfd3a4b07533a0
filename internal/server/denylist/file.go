package denylist

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
)

const pollInterval = 500 * time.Millisecond

// File is a denylist that follows the changes of its file. A nil File denies nothing.
//
// A mistake in the file lifts no rule: while it is unreadable or has an invalid line, the last valid version applies
// too, beside the valid lines.
type File struct {
	path string
	// lists has the last valid version, and then the valid lines of the current version if that has others.
	lists      atomic.Pointer[[]*List]
	loadedFile fs.FileInfo
}

// OpenFile reads the file at path, all of which must be valid.
func OpenFile(path string) (*File, error) {
	file := &File{path: path}
	file.lists.Store(&[]*List{{}})
	if _, err := file.Reload(); err != nil {
		return nil, err
	}
	return file, nil
}

// IsDenied is List.IsDenied. It is safe for concurrent use.
func (f *File) IsDenied(key record.Key, path string) bool {
	return f != nil && slices.ContainsFunc(*f.lists.Load(), func(list *List) bool { return list.IsDenied(key, path) })
}

// Reload reads the file if it has changed. Calls must not overlap.
func (f *File) Reload() (isChanged bool, err error) {
	info, err := os.Stat(f.path)
	if err != nil || textfile.IsSameVersion(f.loadedFile, info) {
		return false, err
	}
	content, err := textfile.Read(f.path)
	if err != nil {
		return false, err
	}
	f.loadedFile = info
	list, err := Parse(string(content))
	if err != nil {
		f.lists.Store(&[]*List{(*f.lists.Load())[0], list})
		return true, fmt.Errorf("%s: %w", f.path, err)
	}
	f.lists.Store(&[]*List{list})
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
		switch isChanged, err := f.Reload(); {
		case err != nil && (isChanged || err.Error() != lastFailure):
			lastFailure = err.Error()
			logger.Error("the denylist is invalid, so its earlier rules stay in force beside its valid lines", "error", err)
		case isChanged:
			lastFailure = ""
			logger.Info("reloaded the denylist", "path", f.path, "rule_count", (*f.lists.Load())[0].ruleCount)
		}
	}
}
