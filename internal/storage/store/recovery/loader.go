package recovery

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/index"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// segmentLoader indexes segment files, one at a time.
type segmentLoader struct {
	*Recovery
	logContent catalog.LogContent
	isWritable bool
	parser     segment.Parser
	batch      []segment.Entry
	// duplicates are the copies that a later one displaced from the index.
	duplicates []segment.Entry
	// openErr has the errors of the segments that could not be opened.
	openErr error
}

func (l *segmentLoader) loadSegment(target *catalog.Segment, footer cachedFooter) (err error) {
	loaded := &catalog.Findings{File: &target.File}
	file, info, err := l.disk.OpenExisting(loaded.Name)
	if disk.IsFileFault(err) {
		l.loadUnopened(loaded, err)
		l.catalog.AdoptFindings(target, loaded)
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	loaded.ChargedBytes = info.AllocatedBytes
	size := uint32(min(info.Size, segment.MaxFileSize))
	l.parser.File, l.parser.Salt, l.parser.HasReadError = file, loaded.Salt, false
	if footer.matchesFile(info.Size) {
		l.catalog.Mutex.Lock()
		l.parser.File, l.cachedFooterBytes[loaded.ID] = footerOverlay{file, footer}, int64(len(footer.encode()))
		l.catalog.Mutex.Unlock()
	}
	_, isSealed := l.parser.FindFooter(size)
	if isKnownFile := info.ComputeStamp() == l.logContent.GetStamp(loaded.Salt); l.isWritable && (!isSealed || !isKnownFile) {
		// After a kill, entries may be only in the page cache. A footer shows that an earlier fsync covered them, unless the file is a copy.
		if err := l.disk.Sync(file); err != nil {
			return err
		}
	}
	tombstones, parsedSize := l.logContent.GetTombstones(loaded.Salt), size
	if cataloged := l.logContent.GetEntry(loaded.Salt); !isSealed && cataloged.IsSealed && l.parser.HasReadError && l.parser.IsEndOfEntries(cataloged.DataEnd) {
		parsedSize, l.parser.HasReadError = min(size, cataloged.DataEnd), false // The rest is the footer, which has no entry even if it is unreadable.
	}
	logged := l.logContent.GetGaps(loaded.Salt).GetExtents()
	content := l.parser.Parse(parsedSize, tombstones, logged)
	if cataloged := l.logContent.GetEntry(loaded.Salt); cataloged.IsSealed && !isSealed && !l.parser.HasReadError &&
		!l.logContent.ShowsLoss(loaded.Salt) && !l.logContent.MayLackTombstones(loaded.Salt) {
		l.parser.AddDamagedEntries(&content, min(size, cataloged.DataEnd), l.logContent.GetExplainedData(loaded.Salt))
	}
	loaded.IsScanned = !isSealed || content.HasUnexplainedHoles(info) || l.logContent.MayLackTombstones(loaded.Salt)
	if isSealed && loaded.IsScanned {
		content = l.parser.Parse(parsedSize, tombstones, segment.ExtentSet{{Start: 0, End: segment.MaxFileSize}})
	}
	hasNewGaps := len(content.Dead.Subtract(tombstones).Subtract(logged))+len(l.logContent.GetCorrectedTombstones(loaded.Salt)) > 0
	if isSealed && l.isWritable && hasNewGaps {
		// After a kill, a power loss could still undo a hole, and bring back its entries.
		if err := l.disk.Sync(file); err != nil {
			return err
		}
	}
	if err := l.compareWithCatalog(loaded, &content, size); err != nil {
		return err
	}
	l.classifyGaps(loaded, &content, parsedSize)
	loaded.MayBeTruncated = !isSealed || loaded.Cataloged.IsRecovered || !loaded.Cataloged.IsListed
	// A footer would take the place of the next entries of a copy that is resumed.
	hasLostTail := content.DataEnd > segment.GetSpan(content.Entries).End || len(loaded.Truncated.Gaps.Lost) > 0
	if !isSealed && l.isWritable && !l.parser.HasReadError && !hasLostTail {
		if info, err = l.sealRecovered(loaded, file, size, &content); err != nil {
			return err
		}
	}
	loaded.DataEnd, loaded.FooterSpans = content.DataEnd, content.FooterSpans
	loaded.Stamp, loaded.LoggedStamp = info.ComputeStamp(), l.logContent.GetStamp(loaded.Salt)
	loaded.Unreadable = content.Unreadable
	if len(content.Unreadable) > 0 {
		loaded.FooterSpans = nil // An unreadable footer block must not be taken for a free one.
	}
	loaded.Dead = segment.ComputeDeadSpace(content.Dead.Subtract(loaded.Gaps.Lost), loaded.DataEnd, loaded.FooterSpans, false)
	// The filesystem's map of the holes also takes blocks, each of which describes over 128 extents. Four extents fit in the inode.
	if mapBytes := vfs.BlockSize * int64((len(loaded.Dead.Holes)+124)/128); info.AllocatedBytes <= vfs.RoundUp(info.Size)-loaded.Dead.HoleBytes-loaded.Gaps.Lost.GetLength()+mapBytes {
		loaded.IsPunched = true
	}
	l.catalog.AdoptFindings(target, loaded)
	for _, entry := range content.Entries {
		entry.Segment = loaded.ID
		if l.batch = append(l.batch, entry); len(l.batch) == loadBatchCount {
			l.indexBatch()
		}
	}
	return nil
}

// compareWithCatalog records a loss if content lacks data that the catalog lists or has a damaged entry after that, and sets the catalog fields of loaded.
func (l *segmentLoader) compareWithCatalog(loaded *catalog.Findings, content *segment.Content, size uint32) error {
	cataloged, explained := l.logContent.GetEntry(loaded.Salt), l.logContent.GetExplainedData(loaded.Salt)
	var end uint32
	if !cataloged.IsSealed {
		end = l.parser.FindDamagedEntry(content, size, explained.Add(segment.Extent{Start: 0, End: cataloged.DataEnd}))
	}
	if end > 0 && l.isWritable && !l.logContent.HasReadError() {
		// The entry is about to be logged as a gap, and the loss must outlast another crash.
		cataloged = cataloged.Merge(catalog.Entry{IsListed: true, DataEnd: end})
		if err := l.catalog.LogEntry(loaded.Salt, cataloged); err != nil && !errors.Is(err, quota.ErrFull) {
			return err
		}
	}
	loaded.Cataloged, loaded.HasKnownLoss = cataloged, l.logContent.ShowsLoss(loaded.Salt)
	if cataloged.HasLostEntries(content, explained) {
		loaded.HasKnownLoss = loaded.HasKnownLoss || len(content.Unreadable) == 0
		l.catalog.AddLoss(loaded.Name + " is truncated, damaged or partly unreadable")
	}
	return nil
}

// indexBatch indexes the collected entries in key order, so that consecutive insertions find their page in the CPU cache.
func (l *segmentLoader) indexBatch() {
	index.SortByKey(l.batch)
	l.duplicates = append(l.duplicates, l.catalog.IndexLoadedCopies(l.batch)...)
	l.batch = l.batch[:0]
}

// sealRecovered cuts off the torn or dead tail of a segment and writes its footer, if the disk has room for it.
func (l *segmentLoader) sealRecovered(recovered *catalog.Findings, file vfs.File, size uint32, content *segment.Content) (vfs.FileInfo, error) {
	// The footer of a sealed segment may have been dropped for its space.
	shouldWriteFooter := !recovered.Cataloged.IsSealed || l.hasRoomForFooter(len(content.Entries))
	if recovered.IsRecovered = true; recovered.Cataloged.IsSealed && shouldWriteFooter {
		if err := l.removeFooterCache(); err != nil {
			return vfs.FileInfo{}, err
		}
	}
	if content.DataEnd < size {
		// The truncation must be durable, because no log record lists a torn tail.
		if err := l.disk.Truncate(file, int64(content.DataEnd)); err != nil {
			return vfs.FileInfo{}, err
		}
	}
	if shouldWriteFooter {
		var err error
		writer := segment.Writer{Disk: l.disk, File: file, Segment: recovered.File, Entries: content.Entries}
		if content.FooterSpans, err = writer.WriteFooter(nil); err != nil && !errors.Is(err, quota.ErrFull) {
			return vfs.FileInfo{}, err
		}
	}
	info, err := file.Stat()
	l.account.Release(recovered.ChargedBytes - info.AllocatedBytes)
	recovered.ChargedBytes = info.AllocatedBytes
	return info, err
}

// loadUnopened makes all of loaded unreadable that no tombstone covers.
// Its dataEnd is MaxFileSize, because a file that was put back can be longer than the catalog states.
func (l *segmentLoader) loadUnopened(loaded *catalog.Findings, cause error) {
	info, _ := vfs.RetryLookup(l.disk.FS.Stat, loaded.Name) // The quota has counted nothing if this fails.
	loaded.ChargedBytes, loaded.Cataloged, loaded.DataEnd = info.AllocatedBytes, l.logContent.GetEntry(loaded.Salt), segment.MaxFileSize
	data := segment.ExtentSet{}.Append(segment.Extent{Start: 0, End: loaded.DataEnd})
	loaded.Unreadable = data.Subtract(l.logContent.GetTombstones(loaded.Salt))
	loaded.MayBeTruncated = true
	loaded.HasKnownLoss = l.logContent.ShowsLoss(loaded.Salt)
	loaded.Gaps = l.logContent.GetGaps(loaded.Salt).RestrictTo(loaded.Unreadable)
	loaded.Dead = segment.ComputeDeadSpace(data.Subtract(loaded.Unreadable), loaded.DataEnd, nil, false)
	loaded.IsPunched = true // No further hole could be punched.
	l.openErr = errors.Join(l.openErr, cause)
	l.catalog.AddLoss(loaded.Name + " cannot be opened: " + cause.Error())
}

// classifyGaps sets the gap fields of loaded, a file of size bytes. It extends content to size if the tail of the file is lost data.
func (l *segmentLoader) classifyGaps(loaded *catalog.Findings, content *segment.Content, size uint32) {
	tombstones, logged := l.logContent.GetTombstones(loaded.Salt), l.logContent.GetGaps(loaded.Salt)
	known := logged.AddTorn(l.logContent.GetCorrectedTombstones(loaded.Salt))
	addGaps := func(found segment.ExtentSet) catalog.GapSet {
		return known.AddGaps(found.Subtract(tombstones), loaded.Cataloged, loaded.HasKnownLoss)
	}
	if tail := (segment.Extent{Start: content.DataEnd, End: max(size, loaded.Cataloged.DataEnd)}); len(content.FooterSpans) == 0 && tail.GetLength() > 0 {
		if l.logContent.IsUncataloged() && loaded.Kind != segment.KindSorted && !loaded.Cataloged.IsListed { // Only a sorted segment has no torn writes.
			known = known.AddTorn(segment.ExtentSet{tail})
		}
		lost := addGaps(segment.ExtentSet{tail}).Lost.Intersect(segment.ExtentSet{tail})
		if len(lost) > 0 && (lost[0].Start < loaded.Cataloged.DataEnd || slices.ContainsFunc(lost, l.parser.MayHoldData)) {
			content.DataEnd, content.Dead = size, content.Dead.Add(segment.Extent{Start: tail.Start, End: size})
		}
	}
	loaded.Truncated = catalog.FindTruncatedTail(content.DataEnd, loaded.Cataloged, tombstones, known)
	found := content.Dead.Subtract(tombstones)
	loaded.Gaps = addGaps(found).RestrictTo(found.Add(content.Unreadable...))
	loaded.UnloggedGaps = loaded.Cataloged.SelectTornData(found.Subtract(logged.GetExtents()))
	if slices.ContainsFunc(content.Entries, segment.OverlapsAny(logged.GetExtents())) { // Those log records would hide another loss of the entries.
		l.catalog.RequestCheckpoint()
	}
}

// hasRoomForFooter reports whether a footer of entryCount items fits outside the reserves.
func (r *Recovery) hasRoomForFooter(entryCount int) bool {
	footerBytes := segment.ComputeSealedBytes(0, int64(entryCount))
	freeBytes, err := r.disk.FS.GetFreeBytes()
	return footerBytes <= r.account.GetAvailableBytes(quota.PriorityRepair) && (err != nil || footerBytes <= freeBytes)
}
