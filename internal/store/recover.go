package store

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

const (
	// loaderCount is the number of segments that Open reads at a time.
	loaderCount = 4
	// loadBatchCount is the number of entries that a loader collects before it indexes them.
	loadBatchCount = 128 << 10
)

// listDirectory returns the paths in the store's directory, or an error if it is marked with another format version.
func listDirectory(fs vfs.FS) ([]string, error) {
	names, err := fs.List(directoryName)
	for index, name := range names {
		if version, isMarker := strings.CutPrefix(name, formatPrefix); isMarker && version != strconv.Itoa(formatVersion) {
			return nil, fmt.Errorf("directory %q has format version %s, but this program supports only version %d: upgrade it", directoryName, version, formatVersion)
		}
		names[index] = path.Join(directoryName, name)
	}
	return names, err
}

// recoverDirectory makes what the last process left durable, and then indexes it.
func (s *Store) recoverDirectory() error {
	fs := s.disk.fs
	if err := s.account.RetryWithReserve(func() error { return fs.MakeDirectory(directoryName) }); err != nil {
		return err
	}
	names, err := listDirectory(fs)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			if err := s.removeLeftover(name); err != nil {
				return err
			}
		}
	}
	for _, name := range []string{path.Join(directoryName, formatPrefix+strconv.Itoa(formatVersion)), tombstoneLogName} {
		if !slices.Contains(names, name) {
			if err := s.account.RetryWithReserve(func() error { return createEmptyFile(fs, name) }); err != nil {
				return err
			}
		}
	}
	if s.log.file, err = fs.Open(tombstoneLogName); err != nil {
		return err
	}
	if err := errors.Join(s.log.file.Sync(), fs.SyncDirectory(directoryName), fs.SyncDirectory(".")); err != nil {
		return err
	}
	tombstones, info, err := readTombstones(s.log.file)
	if err != nil {
		return err
	}
	s.log.size, s.log.chargedBytes = info.Size-info.Size%tombstoneSize, info.AllocatedBytes

	segments := s.addSegments(names)
	loaders, tasks := make([]segmentLoader, loaderCount), sched.NewTaskGroup(s.runtime, loaderCount)
	errs := make([]error, loaderCount)
	for first := range loaders {
		loaders[first] = segmentLoader{Store: s, tombstones: tombstones, isWritable: true}
		tasks.Go(func() {
			for index := first; index < len(segments) && errs[first] == nil; index += loaderCount {
				errs[first] = loaders[first].loadSegment(segments[index])
			}
			loaders[first].indexBatch()
		})
	}
	tasks.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for index := range loaders {
		loaders[index].resolveDuplicates()
	}
	for _, current := range segments {
		current.tier = computeTier(current)
	}
	return nil
}

func createEmptyFile(fs vfs.FS, name string) error {
	file, err := fs.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

func (s *Store) removeLeftover(name string) error {
	file, err := s.disk.fs.Open(name)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.Close(), s.disk.remove(name)); err != nil {
		return err
	}
	s.account.Release(info.AllocatedBytes)
	return nil
}

func readTombstones(log vfs.File) (map[salt][]extent, vfs.FileInfo, error) {
	info, err := log.Stat()
	parser := segmentParser{file: log}
	return parseTombstones(parser.read(extent{0, uint32(min(info.Size, maxFileSize))})), info, err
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
	tombstones map[salt][]extent
	isWritable bool
	parser     segmentParser
	batch      []indexEntry
	// duplicates are the copies that a later one displaced from the index.
	duplicates []indexEntry
}

func (l *segmentLoader) loadSegment(loaded *segment) (err error) {
	file, err := l.disk.fs.Open(loaded.name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	loaded.chargedBytes = info.AllocatedBytes
	size := uint32(min(info.Size, maxFileSize))
	l.parser.file, l.parser.salt, l.parser.hasReadError = file, loaded.salt, false
	_, isSealed := l.parser.findFooter(size)
	if !isSealed && l.isWritable {
		// After a kill, entries may be only in the page cache. A footer shows that an earlier fsync covered them.
		if err := l.disk.sync(file); err != nil {
			return err
		}
	}
	content := l.parser.parse(size, extentSet{}.add(l.tombstones[loaded.salt]...))
	if !isSealed && l.isWritable && !l.parser.hasReadError {
		if info, err = l.sealRecovered(loaded, file, size, &content); err != nil {
			return err
		}
	}
	loaded.dataEnd, loaded.footerSpans, loaded.pinnedCount = content.dataEnd, content.footerSpans, int64(content.unreadableCount)
	if content.unreadableCount > 0 {
		loaded.footerSpans = nil // An unreadable footer block must not be taken for a free one.
	}
	loaded.dead = computeDeadSpace(content.dead, loaded.dataEnd, loaded.footerSpans, false)
	// The filesystem's map of the holes also takes blocks, each of which describes over 128 extents. Four extents fit in the inode.
	if mapBytes := vfs.BlockSize * int64((len(loaded.dead.holes)+124)/128); info.AllocatedBytes <= vfs.RoundUp(info.Size)-loaded.dead.holeBytes+mapBytes {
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
	if content.dataEnd < size {
		// The truncation must be durable, because the next checkpoint drops the tombstones of the tail.
		if err := l.disk.truncate(file, int64(content.dataEnd)); err != nil {
			return vfs.FileInfo{}, err
		}
	}
	var err error
	writer := segmentWriter{disk: l.disk, file: file, segment: recovered, entries: content.entries}
	if content.footerSpans, err = writer.writeFooter(nil); err != nil && !errors.Is(err, quota.ErrFull) {
		return vfs.FileInfo{}, err
	}
	info, err := file.Stat()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.setCharge(recovered, info.AllocatedBytes)
	return info, err
}

// resolveDuplicates keeps one copy, intact if there is one, of each key that a crash left in two segments.
func (l *segmentLoader) resolveDuplicates() {
	for _, discarded := range l.duplicates {
		indexed, owner := l.findCopy(discarded.key)
		preferred, other := indexed, discarded
		if owner.kind != kindSorted && l.getSegment(discarded.segment).kind == kindSorted {
			preferred, other = other, preferred // This completes an interrupted rewrite.
		}
		if _, err := l.readCopy(l.getSegment(preferred.segment), preferred); err != nil && !isResourceShortage(err) {
			preferred, other = other, preferred
		}
		l.indexCopy(preferred)
		l.discardCopy(other.location)
	}
}
