package denylist

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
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

type recordReader = func(record.Key) ([]byte, error)

// HasIneffectiveChecksum reports whether a line of sha256sum may leave its file readable. It is safe for concurrent use.
func (f *File) HasIneffectiveChecksum() bool { return f != nil && f.hasIneffectiveChecksum.Load() }

// WatchChecksums calls readRecord for the key of each new line of sha256sum until ctx is cancelled, and reports those without an effect.
func (f *File) WatchChecksums(ctx context.Context, readRecord recordReader, logger *slog.Logger) {
	if f == nil {
		return
	}
	ticker, isEffective := time.NewTicker(lookupInterval), map[record.Key]bool{}
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			isEffective = f.lookUpChecksums(isEffective, readRecord, logger)
		}
	}
}

// lookUpChecksums returns whether each checksum is effective. It reads those that previous lacks, up to the first failure.
func (f *File) lookUpChecksums(previous map[record.Key]bool, readRecord recordReader, logger *slog.Logger) map[record.Key]bool {
	rules := f.rules.Load()
	lines := cmp.Or(rules.current, rules.complete).checksumLines
	results, hasFailed, hasIneffective := map[record.Key]bool{}, false, false
	for _, line := range slices.Backward(lines[max(len(lines)-maxLookupCount, 0):]) {
		isEffective, isKnown := previous[line.key]
		if !isKnown && !hasFailed {
			var err error
			isEffective, err = f.checkEffect(line.key, readRecord)
			isKnown = err == nil
			if hasFailed = !isKnown; isKnown && !isEffective {
				logger.Error("a checksum on the denylist is no record, or its file is also stored as blocks, so the file may be readable; for an imported file, list the CID that \"fenwick ls -R\" prints; "+
					"to refuse a future upload, list the key without a file name", "path", f.path, "line", line.number, "key", line.key)
			}
		}
		if isKnown {
			results[line.key], hasIneffective = isEffective, hasIneffective || !isEffective
		}
	}
	f.hasIneffectiveChecksum.Store(hasIneffective)
	return results
}

// checkEffect reports whether key is a record, and no import of the same bytes is readable under another key.
func (f *File) checkEffect(key record.Key, readRecord recordReader) (isEffective bool, _ error) {
	data, err := readRecord(key)
	if errors.Is(err, api.ErrNotFound) {
		return false, nil
	} else if err != nil || len(data) <= tree.ChunkBytes {
		return err == nil, err
	}
	var rootKey record.Key // The root is the last block.
	root, err := tree.Importer{Store: func(_ cid.Cid, block record.Record) error { rootKey = block.Key; return nil }}.ImportStream(bytes.NewReader(data))
	if err != nil || f.IsCIDDenied(root, "") {
		return err == nil, err
	}
	if _, err = readRecord(rootKey); errors.Is(err, api.ErrNotFound) {
		return true, nil
	}
	return false, err
}
