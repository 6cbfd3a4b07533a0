package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// loaderCount is the number of segments that Open reads at a time.
	loaderCount = 4
	// loadBatchCount is the number of entries that a loader collects before it indexes them.
	loadBatchCount = 128 << 10

	maxRecoveryAttemptCount = 4
)

// listDirectory returns the paths in the store's directory, or an error if it is marked with another format version.
func listDirectory(fs vfs.FS) ([]string, error) {
	names, err := fs.List(directoryName)
	for index, name := range names {
		version, isMarker := strings.CutPrefix(name, formatPrefix)
		if isMarker && findFormatVersion([]string{path.Join(directoryName, name)}) == 0 {
			return nil, fmt.Errorf("directory %q has format version %s, but this program supports versions up to %d: upgrade it", directoryName, version, formatVersion)
		}
		names[index] = path.Join(directoryName, name)
	}
	return names, err
}

// recoverStore starts again if another program changes a file during the recovery. If that file was open, the
// failure is sticky as at any other time, so the next attempt only reads and returns a failed store.
func recoverStore(runtime sched.Runtime, filesystem vfs.FS, account *quota.Account, options Options) (*Store, error) {
	monitor := diskhealth.Wrap(runtime, filesystem)
	for attemptCount := 1; ; attemptCount++ {
		s := newStore(runtime, monitor, account, options)
		err := s.recoverDirectory()
		if err == nil {
			return s, nil
		}
		err = errors.Join(err, s.closeFiles())
		if isFileChanged := errors.Is(err, diskhealth.ErrFileChanged) || errors.Is(err, os.ErrNotExist); !isFileChanged || attemptCount == maxRecoveryAttemptCount {
			return nil, err
		}
	}
}

// recoverDirectory makes what the last process left durable, and then indexes it.
func (s *Store) recoverDirectory() error {
	fs, isWritable := s.disk.fs, s.disk.getFailure() == nil
	if err := s.account.RetryToReclaim(func() error { return fs.MakeDirectory(directoryName) }); err != nil {
		return err
	}
	names, err := listDirectory(fs)
	if err != nil {
		return err
	}
	for _, name := range names {
		if isWritable && strings.HasSuffix(name, temporarySuffix) {
			if err := s.removeLeftover(name); err != nil {
				return err
			}
		}
	}
	if !slices.Contains(names, tombstoneLogName) {
		if err := s.account.RetryToReclaim(func() error { return createEmptyFile(fs, tombstoneLogName) }); err != nil {
			return err
		}
	}
	log, err := s.openLog()
	if err != nil {
		return err
	}
	s.epochs = listEpochs(names)
	log.checkEpochs(s.epochs)
	s.checkGeneration(log)
	s.openEnds(log.catalog)
	log.isUncataloged = findFormatVersion(names) == uncatalogedVersion && !log.hasReadError
	if slices.Contains(names, footerCacheName) {
		info, _ := vfs.RetryLookup(fs.Stat, footerCacheName) // The quota has counted nothing if this fails.
		s.footerCacheBytes = info.AllocatedBytes
	}

	loaders, err := s.loadSegments(s.addSegments(names), log, isWritable)
	if err != nil {
		return err
	}
	version, hasDuplicates := findFormatVersion(names), slices.ContainsFunc(loaders, func(l segmentLoader) bool { return len(l.duplicates) > 0 })
	if isWritable {
		if err := s.recoverCatalog(log, version, hasDuplicates); err != nil {
			return err
		}
	}
	for index := range loaders {
		loaders[index].resolveDuplicates()
	}
	s.checkStamps(version)
	s.flushStamps()
	return fs.EnableProbe(probeName, s.account)
}

// openLog makes the tombstone log and the directory durable, and reads the log. One that is damaged so that it does not open counts as unreadable.
func (s *Store) openLog() (log logContent, err error) {
	fs := s.disk.fs
	mirrorInfo, _ := vfs.RetryLookup(fs.Stat, mirrorName) // The quota has counted nothing if this fails.
	s.log.chargedBytes = mirrorInfo.AllocatedBytes
	if s.log.file, err = vfs.RetryLookup(fs.Open, tombstoneLogName); err == nil {
		err = s.log.file.Sync()
	} else if isFileFault(err) && !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		err = nil
	}
	if err := errors.Join(err, fs.SyncDirectory(directoryName), fs.SyncDirectory(".")); err != nil || s.log.file == nil {
		return logContent{hasReadError: true, hasInvalidRecords: true}, err
	}
	files, err := readLogFiles(fs, s.log.file)
	if err != nil {
		return logContent{}, err
	}
	s.log.chargedBytes += files.allocatedBytes
	s.isCheckpointDue = !bytes.HasPrefix(files.log, files.restored)
	s.recoverMirror(files.mirror, files.restored)
	s.setLogSize(int64(len(files.restored)))
	return files.parse(), nil
}

// loadSegments indexes segments, which ascend by salt, and returns the loaders with their duplicates.
func (s *Store) loadSegments(segments []*segment, log logContent, isWritable bool) ([]segmentLoader, error) {
	loaders, errs := make([]segmentLoader, loaderCount), make([]error, loaderCount)
	s.readFooterCache(func(footers *footerReader) {
		tasks, mutex := sched.NewTaskGroup(s.runtime, loaderCount), sched.NewMutex(s.runtime)
		takeNext := func() (next *segment, footer cachedFooter) {
			mutex.Lock()
			defer mutex.Unlock()
			if len(segments) > 0 {
				next, footer, segments = segments[0], footers.findFooter(segments[0].salt), segments[1:]
			}
			return next, footer
		}
		for index := range loaders {
			loaders[index] = segmentLoader{Store: s, logContent: log, isWritable: isWritable}
			tasks.Go(func() {
				for next, footer := takeNext(); next != nil && errs[index] == nil; next, footer = takeNext() {
					errs[index] = loaders[index].loadSegment(next, footer)
				}
				loaders[index].indexBatch()
			})
		}
		tasks.Wait()
	})
	return loaders, errors.Join(errs...)
}

// recoverCatalog records the losses that log shows, and then makes the log describe the loaded segments.
func (s *Store) recoverCatalog(log logContent, version int, hasDuplicates bool) error {
	s.findMissingSegments(log)
	switch {
	case log.hasReadError && log.hasInvalidRecords:
		s.addLoss(tombstoneLogName + " is partly unreadable")
	case log.isSuperseded:
		s.addLoss(tombstoneLogName + " is from before a recovery of the store")
	case !log.isComplete && (version > uncatalogedVersion || version == 0 && len(s.segments) > 0):
		s.addLoss(tombstoneLogName + " has no complete list of the segments")
	}
	if log.hasReadError || log.isSuperseded {
		// The copies under the unread or disabled tombstones are indexed again. Those tombstones must never take effect after that.
		if err := s.account.RetryToReclaim(s.rewriteLog); err != nil {
			s.disk.fs.Fail(fmt.Errorf("replace the unreadable or outdated file %s: %w", tombstoneLogName, err))
			return nil
		}
	} else if s.isLossPending && slices.ContainsFunc(s.segments, log.lacksLostGaps) {
		// The next Open may not find those gaps by itself: tombstones that are yet to be punched can make up for their holes.
		_ = s.account.RetryToReclaim(s.rewriteLog) // The checkpoint after AcknowledgeLosses tries again, and an I/O error is sticky.
	}
	if mayHaveRemovedCopies := s.isLossPending || len(log.correctedTombstones) > 0; mayHaveRemovedCopies || hasDuplicates {
		// An interrupted rewrite also leaves duplicates, whose space a full store needs.
		if err := s.startEpoch(); errors.Is(err, quota.ErrFull) && mayHaveRemovedCopies && hasDuplicates {
			s.disk.fs.Fail(fmt.Errorf("record the recovery in %s: %w", tombstoneLogName, err))
			return nil
		} else if err != nil && !errors.Is(err, quota.ErrFull) {
			return err
		}
	}
	// The first write logs the gaps, and the second the ends that rely on them.
	err := errors.Join(s.FlushCatalog(), s.FlushCatalog())
	if err == nil && !log.isComplete && !s.isLossPending {
		err = s.writeLogRecords(appendLogRecord(nil, logComplete, 0, 0, 0))
	}
	if err == nil && version != formatVersion {
		err = s.writeFormatMarker(version)
	}
	if errors.Is(err, quota.ErrFull) { // The background tasks complete the catalog, and the next Open writes the marker.
		s.isCheckpointDue = s.isCheckpointDue || !log.isComplete && !s.isLossPending
		return nil
	}
	return err
}

// findFormatVersion returns the highest version that has a marker in names, or 0.
func findFormatVersion(names []string) (version int) {
	for version = formatVersion; version > 0 && !slices.Contains(names, formatMarkerName(version)); {
		version--
	}
	return version
}

func (s *Store) writeFormatMarker(oldVersion int) error {
	err := s.account.RetryToReclaim(func() error {
		if oldVersion > 0 {
			return s.disk.fs.Rename(formatMarkerName(oldVersion), formatMarkerName(formatVersion))
		}
		return createEmptyFile(s.disk.fs, formatMarkerName(formatVersion))
	})
	if err != nil {
		return err
	}
	return s.disk.syncDirectory()
}

func createEmptyFile(fs vfs.FS, name string) error {
	file, err := fs.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

func (s *Store) removeLeftover(name string) error {
	info, err := vfs.RetryLookup(s.disk.fs.Stat, name)
	if isFileFault(err) {
		return nil // An unlink would fail too, and with it the disk.
	}
	if err := errors.Join(err, s.disk.remove(name)); err != nil {
		return err
	}
	s.account.Release(info.AllocatedBytes)
	return nil
}

// addSegments adds, and returns, a segment for each of names that is one.
func (s *Store) addSegments(names []string) []*segment {
	for _, name := range names {
		if salt, kind, isSegment := parseSegmentName(name); isSegment {
			s.addSegment(&segment{salt: salt, kind: kind, name: name})
		}
	}
	return s.segments
}

// segmentLoader indexes segment files, one at a time.
type segmentLoader struct {
	*Store
	logContent logContent
	isWritable bool
	parser     segmentParser
	batch      []indexEntry
	// duplicates are the copies that a later one displaced from the index.
	duplicates []indexEntry
	// openErr has the errors of the segments that could not be opened.
	openErr error
}

func (l *segmentLoader) loadSegment(loaded *segment, footer cachedFooter) (err error) {
	file, info, err := l.disk.openExisting(loaded.name)
	if isFileFault(err) {
		l.loadUnopened(loaded, err)
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	loaded.chargedBytes = info.AllocatedBytes
	size := uint32(min(info.Size, maxFileSize))
	l.parser.file, l.parser.salt, l.parser.hasReadError = file, loaded.salt, false
	if footer.matchesFile(info.Size) {
		l.mutex.Lock()
		l.parser.file, loaded.cachedFooterBytes = footerOverlay{file, footer}, int64(len(footer.encode()))
		l.mutex.Unlock()
	}
	_, isSealed := l.parser.findFooter(size)
	if isKnownFile := info.ComputeStamp() == l.logContent.stamps[loaded.salt]; l.isWritable && (!isSealed || !isKnownFile) {
		// After a kill, entries may be only in the page cache. A footer shows that an earlier fsync covered them, unless the file is a copy.
		if err := l.disk.sync(file); err != nil {
			return err
		}
	}
	tombstones, parsedSize := l.logContent.getTombstones(loaded.salt), size
	if cataloged := l.logContent.catalog[loaded.salt]; !isSealed && cataloged.isSealed && l.parser.hasReadError && l.parser.isEndOfEntries(cataloged.dataEnd) {
		parsedSize, l.parser.hasReadError = min(size, cataloged.dataEnd), false // The rest is the footer, which has no entry even if it is unreadable.
	}
	logged := l.logContent.getGaps(loaded.salt).getExtents()
	content := l.parser.parse(parsedSize, tombstones, logged)
	if cataloged := l.logContent.catalog[loaded.salt]; cataloged.isSealed && !isSealed && !l.parser.hasReadError &&
		!l.logContent.showsLoss(loaded.salt) && !l.logContent.mayLackTombstones(loaded.salt) {
		l.parser.addDamagedEntries(&content, min(size, cataloged.dataEnd), l.logContent.getExplainedData(loaded.salt))
	}
	loaded.isScanned = !isSealed || content.hasUnexplainedHoles(info) || l.logContent.mayLackTombstones(loaded.salt)
	if isSealed && loaded.isScanned {
		content = l.parser.parse(parsedSize, tombstones, extentSet{{0, maxFileSize}})
	}
	hasNewGaps := len(content.dead.subtract(tombstones).subtract(logged))+len(l.logContent.correctedTombstones[loaded.salt]) > 0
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
	loaded.stamp, loaded.loggedStamp = info.ComputeStamp(), l.logContent.stamps[loaded.salt]
	loaded.setUnreadable(content.unreadable)
	if len(content.unreadable) > 0 {
		loaded.footerSpans = nil // An unreadable footer block must not be taken for a free one.
	}
	loaded.dead = computeDeadSpace(content.dead.subtract(loaded.gaps.lost), loaded.dataEnd, loaded.footerSpans, false)
	// The filesystem's map of the holes also takes blocks, each of which describes over 128 extents. Four extents fit in the inode.
	if mapBytes := vfs.BlockSize * int64((len(loaded.dead.holes)+124)/128); info.AllocatedBytes <= vfs.RoundUp(info.Size)-loaded.dead.holeBytes-loaded.gaps.lost.getLength()+mapBytes {
		loaded.punched, loaded.punchedBytes = loaded.dead.holes, loaded.dead.holeBytes
	}
	for _, entry := range content.entries {
		entry.segment = loaded.id
		if l.batch = append(l.batch, entry); len(l.batch) == loadBatchCount {
			l.indexBatch()
		}
	}
	return nil
}

// compareWithCatalog records a loss if content lacks data that the catalog lists or has a damaged entry after that, and sets the catalog fields of loaded.
func (l *segmentLoader) compareWithCatalog(loaded *segment, content *segmentContent, size uint32) error {
	cataloged, explained := l.logContent.catalog[loaded.salt], l.logContent.getExplainedData(loaded.salt)
	if end := l.parser.findDamagedEntry(content, size, cataloged, explained); end > 0 && l.isWritable && !l.logContent.hasReadError {
		// The entry is about to be logged as a gap, and the loss must outlast another crash.
		cataloged = cataloged.merge(catalogEntry{isListed: true, dataEnd: end})
		l.log.mutex.Lock()
		err := l.writeLogRecords(appendCatalogEntry(nil, loaded.salt, cataloged))
		if l.log.mutex.Unlock(); err != nil && !errors.Is(err, quota.ErrFull) {
			return err
		}
	}
	loaded.cataloged, loaded.hasKnownLoss = cataloged, l.logContent.showsLoss(loaded.salt)
	if cataloged.hasLostEntries(content, explained) {
		loaded.hasKnownLoss = loaded.hasKnownLoss || len(content.unreadable) == 0
		l.addLoss(loaded.name + " is truncated, damaged or partly unreadable")
	}
	return nil
}

// indexBatch indexes the collected entries in key order, so that consecutive insertions find their page in the CPU cache.
func (l *segmentLoader) indexBatch() {
	sortByKey(l.batch)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.batch {
		if replaced, isReplacement := l.indexCopy(entry); isReplacement {
			l.duplicates = append(l.duplicates, replaced)
		}
	}
	l.batch = l.batch[:0]
}

// sealRecovered cuts off the torn or dead tail of a segment and writes its footer, if the disk has room for it.
func (l *segmentLoader) sealRecovered(recovered *segment, file vfs.File, size uint32, content *segmentContent) (vfs.FileInfo, error) {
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
		writer := segmentWriter{disk: l.disk, file: file, segment: recovered, entries: content.entries}
		if content.footerSpans, err = writer.writeFooter(nil); err != nil && !errors.Is(err, quota.ErrFull) {
			return vfs.FileInfo{}, err
		}
	}
	info, err := file.Stat()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setCharge(recovered, info.AllocatedBytes)
	return info, err
}
