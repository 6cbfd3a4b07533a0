package store

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// The footer cache is one file with copies of footers, so that Open needs no seek per segment. Any part of it may be missing or damaged.
//
// Invariant: a segment that the catalog lists as sealed gets a new footer only after the cache has been removed durably.
const (
	footerCacheName = directoryName + "/footers-1"
	// A copy is salt (8 bytes), offset of the footer in its segment (4), length (4), and the footer without its trailing zeros. Salts ascend.
	cachedFooterHeaderSize = 16
	// A footer over maxCachedFooterBytes, or one of records that average under minCachedRecordSize, is not worth its space.
	maxCachedFooterBytes = 128 << 10
	minCachedRecordSize  = 128 * footerItemSize
	// The cache is rewritten when at least minUncachedCount footers, and 1/minUncachedCount of all, are not in it.
	minUncachedCount = 16
)

// cachedFooter is the end of a segment file, from offset.
type cachedFooter struct {
	salt    salt
	offset  int64
	content []byte
}

func (f cachedFooter) encode() []byte {
	content := bytes.TrimRight(f.content, "\x00")
	header := byteOrder.AppendUint32(byteOrder.AppendUint64(nil, uint64(f.salt)), uint32(f.offset))
	return append(byteOrder.AppendUint32(header, uint32(len(content))), content...)
}

// matchesFile reports whether f is a complete footer for a file of size bytes.
func (f cachedFooter) matchesFile(size int64) bool {
	if len(f.content) < vfs.BlockSize || f.offset+int64(len(f.content)) != size {
		return false
	}
	dataEnd, isValid := f.salt.parseFooterHeader(f.content[len(f.content)-vfs.BlockSize:], uint32(size-vfs.BlockSize))
	return isValid && vfs.RoundUp(int64(dataEnd)) == f.offset
}

// footerOverlay reads a segment file, except for its footer.
type footerOverlay struct {
	file   io.ReaderAt
	footer cachedFooter
}

func (o footerOverlay) ReadAt(buffer []byte, offset int64) (int, error) {
	if start := offset - o.footer.offset; start >= 0 && start+int64(len(buffer)) <= int64(len(o.footer.content)) {
		return copy(buffer, o.footer.content[start:]), nil
	}
	return o.file.ReadAt(buffer, offset)
}

// footerReader reads the footer cache once, from start to end. The zero value is an empty cache.
type footerReader struct {
	input   *bufio.Reader
	current cachedFooter
}

// readFooterCache calls use with a reader of the cache.
func (r *Recovery) readFooterCache(use func(*footerReader)) {
	reader := &footerReader{}
	if file, err := r.disk.fs.Open(footerCacheName); err == nil {
		defer file.Close()
		reader.input = bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), bufferSize)
	}
	use(reader)
}

// findFooter returns the footer of owner, which is empty if the cache lacks it. Calls must ascend by owner.
func (r *footerReader) findFooter(owner salt) cachedFooter {
	for r.input != nil && r.current.salt < owner {
		var header [cachedFooterHeaderSize]byte
		_, headerErr := io.ReadFull(r.input, header[:])
		length := min(int64(byteOrder.Uint32(header[12:])), maxCachedFooterBytes)
		r.current = cachedFooter{salt(byteOrder.Uint64(header[:])), int64(byteOrder.Uint32(header[8:])), make([]byte, vfs.RoundUp(length))}
		if _, err := io.ReadFull(r.input, r.current.content[:length]); headerErr != nil || err != nil {
			*r = footerReader{}
		}
	}
	if r.current.salt != owner {
		return cachedFooter{}
	}
	return r.current
}

// getObsoleteFooterBytes returns the size of the cache if over half of it is obsolete, and otherwise 0. The caller holds the mutex.
func (r *Recovery) getObsoleteFooterBytes() int64 {
	var neededBytes int64
	for _, current := range r.catalog.segments {
		neededBytes += r.cachedFooterBytes[current.id]
	}
	if r.footerCacheBytes <= vfs.RoundUp(2*neededBytes) {
		return 0
	}
	return r.footerCacheBytes
}

func (r *Recovery) dropObsoleteFooters() error {
	r.catalog.mutex.RLock()
	obsoleteBytes := r.getObsoleteFooterBytes()
	r.catalog.mutex.RUnlock()
	if obsoleteBytes == 0 {
		return nil
	}
	return r.removeFooterCache()
}

func (r *Recovery) removeFooterCache() error {
	if err := r.disk.remove(footerCacheName); err != nil {
		return err
	}
	r.setCachedFooters(nil)
	return r.disk.syncDirectory()
}

// setCachedFooters records that the cache now holds exactly the footers of cachedBytes.
func (r *Recovery) setCachedFooters(cachedBytes map[segmentID]int64) {
	var totalBytes int64
	for _, bytes := range cachedBytes {
		totalBytes += bytes
	}
	r.catalog.mutex.Lock()
	defer r.catalog.mutex.Unlock()
	clear(r.cachedFooterBytes)
	maps.Copy(r.cachedFooterBytes, cachedBytes)
	r.account.Release(r.footerCacheBytes - vfs.RoundUp(totalBytes))
	r.footerCacheBytes = vfs.RoundUp(totalBytes)
}

// cacheFooters rewrites the cache if it lacks many footers and fits maxBytes. Only the rewriter calls it.
func (r *Recovery) cacheFooters(maxBytes int64) error {
	var cacheable []*segment
	var uncachedCount int
	var totalBytes int64
	r.catalog.mutex.RLock()
	for _, current := range r.catalog.segments {
		if !hasCacheableFooter(current) {
			continue
		}
		cacheable, totalBytes = append(cacheable, current), totalBytes+cachedFooterHeaderSize+int64(len(current.footerSpans))*vfs.BlockSize
		if r.cachedFooterBytes[current.id] == 0 {
			uncachedCount++
		}
	}
	r.catalog.mutex.RUnlock()
	if uncachedCount < max(minUncachedCount, len(cacheable)/minUncachedCount) || totalBytes > maxBytes {
		return nil
	}
	slices.SortFunc(cacheable, func(a, b *segment) int { return cmp.Compare(a.salt, b.salt) })
	var cachedBytes map[segmentID]int64
	file, err := r.disk.replaceFile(quota.PriorityReserve, footerCacheName, totalBytes, func(file vfs.File) (err error) {
		r.readFooterCache(func(previous *footerReader) { cachedBytes, err = r.copyFooters(file, cacheable, previous) })
		return err
	})
	if err != nil {
		return err
	}
	r.setCachedFooters(cachedBytes)
	return file.Close()
}

// copyFooters writes the footers of the sealed segments to output, each from previous if that has it, and returns the space of each.
func (r *Recovery) copyFooters(output vfs.File, segments []*segment, previous *footerReader) (map[segmentID]int64, error) {
	var offset int64
	cachedBytes := map[segmentID]int64{}
	for _, current := range segments {
		r.catalog.mutex.RLock()
		size := current.computeFileBytes()
		r.catalog.mutex.RUnlock()
		footer := previous.findFooter(current.salt)
		if !footer.matchesFile(size) {
			footer = cachedFooter{salt: current.salt, offset: vfs.RoundUp(int64(current.dataEnd))}
			footer.content = make([]byte, size-footer.offset)
			if _, err := r.files.readAt(&current.segmentFile, footer.content, extent{uint32(footer.offset), uint32(size)}, checkCRC); err != nil {
				footer.content = nil
			}
		}
		encoded := footer.encode()
		if err := cmp.Or(r.disk.checkWritable(), r.disk.write(output, encoded, offset)); err != nil {
			return nil, err
		}
		cachedBytes[current.id], offset = int64(len(encoded)), offset+int64(len(encoded))
	}
	return cachedBytes, nil
}

// hasCacheableFooter reports whether the footer of g belongs in the cache. The caller holds the mutex.
func hasCacheableFooter(g *segment) bool {
	if g.cataloged.isRecovered { // The complete file can have the same size, and this footer would hide its last entries.
		return false
	}
	footerBytes := len(g.footerSpans) * vfs.BlockSize
	return g.cataloged.isSealed && footerBytes > 0 && footerBytes <= maxCachedFooterBytes && g.getLiveBytes() > g.liveCount*minCachedRecordSize
}
