package store

import (
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// segmentLoader indexes segment files, one at a time.
type segmentLoader struct {
	*Recovery
	logContent logContent
	isWritable bool
	parser     segmentParser
	batch      []indexEntry
	// duplicates are the copies that a later one displaced from the index.
	duplicates []indexEntry
	// openErr has the errors of the segments that could not be opened.
	openErr error
}

func (l *segmentLoader) loadSegment(target *segment, footer cachedFooter) (err error) {
	loaded := &findings{segmentFile: &target.segmentFile}
	file, info, err := l.disk.openExisting(loaded.name)
	if isFileFault(err) {
		l.loadUnopened(loaded, err)
		l.catalog.adoptFindings(target, loaded)
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	loaded.chargedBytes = info.AllocatedBytes
	size := uint32(min(info.Size, maxFileSize))
	l.parser.file, l.parser.salt, l.parser.hasReadError = file, loaded.salt, false
	if footer.matchesFile(info.Size) {
		l.catalog.mutex.Lock()
		l.parser.file, l.cachedFooterBytes[loaded.id] = footerOverlay{file, footer}, int64(len(footer.encode()))
		l.catalog.mutex.Unlock()
	}
	_, isSealed := l.parser.findFooter(size)
	if isKnownFile := info.ComputeStamp() == l.logContent.getStamp(loaded.salt); l.isWritable && (!isSealed || !isKnownFile) {
		// After a kill, entries may be only in the page cache. A footer shows that an earlier fsync covered them, unless the file is a copy.
		if err := l.disk.sync(file); err != nil {
			return err
		}
	}
	tombstones, parsedSize := l.logContent.getTombstones(loaded.salt), size
	if cataloged := l.logContent.getEntry(loaded.salt); !isSealed && cataloged.isSealed && l.parser.hasReadError && l.parser.isEndOfEntries(cataloged.dataEnd) {
		parsedSize, l.parser.hasReadError = min(size, cataloged.dataEnd), false // The rest is the footer, which has no entry even if it is unreadable.
	}
	logged := l.logContent.getGaps(loaded.salt).getExtents()
	content := l.parser.parse(parsedSize, tombstones, logged)
	if cataloged := l.logContent.getEntry(loaded.salt); cataloged.isSealed && !isSealed && !l.parser.hasReadError &&
		!l.logContent.showsLoss(loaded.salt) && !l.logContent.mayLackTombstones(loaded.salt) {
		l.parser.addDamagedEntries(&content, min(size, cataloged.dataEnd), l.logContent.getExplainedData(loaded.salt))
	}
	loaded.isScanned = !isSealed || content.hasUnexplainedHoles(info) || l.logContent.mayLackTombstones(loaded.salt)
	if isSealed && loaded.isScanned {
		content = l.parser.parse(parsedSize, tombstones, extentSet{{0, maxFileSize}})
	}
	hasNewGaps := len(content.dead.subtract(tombstones).subtract(logged))+len(l.logContent.getCorrectedTombstones(loaded.salt)) > 0
	if isSealed && l.isWritable && hasNewGaps {
		// After a kill, a power loss could still undo a hole, and bring back its entries.
		if err := l.disk.sync(file); err != nil {
			return err
		}
	}
	if err := l.compareWithCatalog(loaded, &content, size); err != nil {
		return err
	}
	l.classifyGaps(loaded, &content, parsedSize)
	loaded.mayBeTruncated = !isSealed || loaded.cataloged.isRecovered || !loaded.cataloged.isListed
	// A footer would take the place of the next entries of a copy that is resumed.
	hasLostTail := content.dataEnd > getSpan(content.entries).end || len(loaded.truncated.gaps.lost) > 0
	if !isSealed && l.isWritable && !l.parser.hasReadError && !hasLostTail {
		if info, err = l.sealRecovered(loaded, file, size, &content); err != nil {
			return err
		}
	}
	loaded.dataEnd, loaded.footerSpans = content.dataEnd, content.footerSpans
	loaded.stamp, loaded.loggedStamp = info.ComputeStamp(), l.logContent.getStamp(loaded.salt)
	loaded.unreadable = content.unreadable
	if len(content.unreadable) > 0 {
		loaded.footerSpans = nil // An unreadable footer block must not be taken for a free one.
	}
	loaded.dead = computeDeadSpace(content.dead.subtract(loaded.gaps.lost), loaded.dataEnd, loaded.footerSpans, false)
	// The filesystem's map of the holes also takes blocks, each of which describes over 128 extents. Four extents fit in the inode.
	if mapBytes := vfs.BlockSize * int64((len(loaded.dead.holes)+124)/128); info.AllocatedBytes <= vfs.RoundUp(info.Size)-loaded.dead.holeBytes-loaded.gaps.lost.getLength()+mapBytes {
		loaded.isPunched = true
	}
	l.catalog.adoptFindings(target, loaded)
	for _, entry := range content.entries {
		entry.segment = loaded.id
		if l.batch = append(l.batch, entry); len(l.batch) == loadBatchCount {
			l.indexBatch()
		}
	}
	return nil
}

// compareWithCatalog records a loss if content lacks data that the catalog lists or has a damaged entry after that, and sets the catalog fields of loaded.
func (l *segmentLoader) compareWithCatalog(loaded *findings, content *segmentContent, size uint32) error {
	cataloged, explained := l.logContent.getEntry(loaded.salt), l.logContent.getExplainedData(loaded.salt)
	var end uint32
	if !cataloged.isSealed {
		end = l.parser.findDamagedEntry(content, size, explained.add(extent{0, cataloged.dataEnd}))
	}
	if end > 0 && l.isWritable && !l.logContent.hasReadError {
		// The entry is about to be logged as a gap, and the loss must outlast another crash.
		cataloged = cataloged.merge(catalogEntry{isListed: true, dataEnd: end})
		if err := l.catalog.logEntry(loaded.salt, cataloged); err != nil && !errors.Is(err, quota.ErrFull) {
			return err
		}
	}
	loaded.cataloged, loaded.hasKnownLoss = cataloged, l.logContent.showsLoss(loaded.salt)
	if cataloged.hasLostEntries(content, explained) {
		loaded.hasKnownLoss = loaded.hasKnownLoss || len(content.unreadable) == 0
		l.catalog.addLoss(loaded.name + " is truncated, damaged or partly unreadable")
	}
	return nil
}

// indexBatch indexes the collected entries in key order, so that consecutive insertions find their page in the CPU cache.
func (l *segmentLoader) indexBatch() {
	sortByKey(l.batch)
	l.duplicates = append(l.duplicates, l.catalog.indexLoadedCopies(l.batch)...)
	l.batch = l.batch[:0]
}

// sealRecovered cuts off the torn or dead tail of a segment and writes its footer, if the disk has room for it.
func (l *segmentLoader) sealRecovered(recovered *findings, file vfs.File, size uint32, content *segmentContent) (vfs.FileInfo, error) {
	// The footer of a sealed segment may have been dropped for its space.
	shouldWriteFooter := !recovered.cataloged.isSealed || l.hasRoomForFooter(len(content.entries))
	if recovered.isRecovered = true; recovered.cataloged.isSealed && shouldWriteFooter {
		if err := l.removeFooterCache(); err != nil {
			return vfs.FileInfo{}, err
		}
	}
	if content.dataEnd < size {
		// The truncation must be durable, because no log record lists a torn tail.
		if err := l.disk.truncate(file, int64(content.dataEnd)); err != nil {
			return vfs.FileInfo{}, err
		}
	}
	if shouldWriteFooter {
		var err error
		writer := segmentWriter{disk: l.disk, file: file, segment: recovered.segmentFile, entries: content.entries}
		if content.footerSpans, err = writer.writeFooter(nil); err != nil && !errors.Is(err, quota.ErrFull) {
			return vfs.FileInfo{}, err
		}
	}
	info, err := file.Stat()
	l.account.Release(recovered.chargedBytes - info.AllocatedBytes)
	recovered.chargedBytes = info.AllocatedBytes
	return info, err
}

// loadUnopened makes all of loaded unreadable that no tombstone covers.
// Its dataEnd is maxFileSize, because a file that was put back can be longer than the catalog states.
func (l *segmentLoader) loadUnopened(loaded *findings, cause error) {
	info, _ := vfs.RetryLookup(l.disk.fs.Stat, loaded.name) // The quota has counted nothing if this fails.
	loaded.chargedBytes, loaded.cataloged, loaded.dataEnd = info.AllocatedBytes, l.logContent.getEntry(loaded.salt), maxFileSize
	data := extentSet{}.append(extent{0, loaded.dataEnd})
	loaded.unreadable = data.subtract(l.logContent.getTombstones(loaded.salt))
	loaded.mayBeTruncated = true
	loaded.hasKnownLoss = l.logContent.showsLoss(loaded.salt)
	loaded.gaps = l.logContent.getGaps(loaded.salt).restrictTo(loaded.unreadable)
	loaded.dead = computeDeadSpace(data.subtract(loaded.unreadable), loaded.dataEnd, nil, false)
	loaded.isPunched = true // No further hole could be punched.
	l.openErr = errors.Join(l.openErr, cause)
	l.catalog.addLoss(loaded.name + " cannot be opened: " + cause.Error())
}

// classifyGaps sets the gap fields of loaded, a file of size bytes. It extends content to size if the tail of the file is lost data.
func (l *segmentLoader) classifyGaps(loaded *findings, content *segmentContent, size uint32) {
	tombstones, logged := l.logContent.getTombstones(loaded.salt), l.logContent.getGaps(loaded.salt)
	known := logged.addTorn(l.logContent.getCorrectedTombstones(loaded.salt))
	addGaps := func(found extentSet) gapSet {
		return known.addGaps(found.subtract(tombstones), loaded.cataloged, loaded.hasKnownLoss)
	}
	if tail := (extent{content.dataEnd, max(size, loaded.cataloged.dataEnd)}); len(content.footerSpans) == 0 && tail.getLength() > 0 {
		if l.logContent.isUncataloged && loaded.kind != kindSorted && !loaded.cataloged.isListed { // Only a sorted segment has no torn writes.
			known = known.addTorn(extentSet{tail})
		}
		lost := addGaps(extentSet{tail}).lost.intersect(extentSet{tail})
		if len(lost) > 0 && (lost[0].start < loaded.cataloged.dataEnd || slices.ContainsFunc(lost, l.parser.mayHoldData)) {
			content.dataEnd, content.dead = size, content.dead.add(extent{tail.start, size})
		}
	}
	loaded.truncated = findTruncatedTail(content.dataEnd, loaded.cataloged, tombstones, known)
	found := content.dead.subtract(tombstones)
	loaded.gaps = addGaps(found).restrictTo(found.add(content.unreadable...))
	loaded.unloggedGaps = loaded.cataloged.selectTornData(found.subtract(logged.getExtents()))
	if slices.ContainsFunc(content.entries, overlapsAny(logged.getExtents())) { // Those log records would hide another loss of the entries.
		l.catalog.requestCheckpoint()
	}
}

// hasRoomForFooter reports whether a footer of entryCount items fits outside the reserves.
func (r *Recovery) hasRoomForFooter(entryCount int) bool {
	footerBytes := computeSealedBytes(0, int64(entryCount))
	freeBytes, err := r.disk.fs.GetFreeBytes()
	return footerBytes <= r.account.GetAvailableBytes(quota.PriorityRepair) && (err != nil || footerBytes <= freeBytes)
}
