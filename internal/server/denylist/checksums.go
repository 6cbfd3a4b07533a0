package denylist

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// maxLookupCount bounds the records that are read for a list. Its last lines are usually its newest.
	maxLookupCount = 1000
	lookupInterval = 5 * time.Second
)

// checksumLine is a denying line of sha256sum. It names a file, but withholds only a record, and an imported file above 256 KiB is none.
type checksumLine struct {
	number int32
	key    record.Key
}

// HasIneffectiveChecksum reports whether a line of sha256sum matches no record. It is safe for concurrent use.
func (f *File) HasIneffectiveChecksum() bool { return f != nil && f.hasIneffectiveChecksum.Load() }

// WatchChecksums calls readRecord for the key of each new line of sha256sum until ctx is cancelled, and reports those that give api.ErrNotFound.
func (f *File) WatchChecksums(ctx context.Context, readRecord func(record.Key) error, logger *slog.Logger) {
	if f == nil {
		return
	}
	ticker, isStored := time.NewTicker(lookupInterval), map[record.Key]bool{}
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			isStored = f.lookUpChecksums(isStored, readRecord, logger)
		}
	}
}

// lookUpChecksums returns whether each checksum is a record. It reads those that previous lacks, up to the first failure.
func (f *File) lookUpChecksums(previous map[record.Key]bool, readRecord func(record.Key) error, logger *slog.Logger) map[record.Key]bool {
	rules := f.rules.Load()
	lines := cmp.Or(rules.current, rules.complete).checksumLines
	results, hasFailed, hasIneffective := map[record.Key]bool{}, false, false
	for _, line := range slices.Backward(lines[max(len(lines)-maxLookupCount, 0):]) {
		isStored, isKnown := previous[line.key]
		if !isKnown && !hasFailed {
			err := readRecord(line.key)
			isStored, isKnown = err == nil, err == nil || errors.Is(err, api.ErrNotFound)
			if hasFailed = !isKnown; isKnown && !isStored {
				logger.Error("a checksum on the denylist is no record, so it withholds nothing yet; for an imported file, list the CID that \"fenwick ls -R\" prints; "+
					"to refuse a future upload, list the key without a file name", "path", f.path, "line", line.number, "key", line.key)
			}
		}
		if isKnown {
			results[line.key], hasIneffective = isStored, hasIneffective || !isStored
		}
	}
	f.hasIneffectiveChecksum.Store(hasIneffective)
	return results
}
