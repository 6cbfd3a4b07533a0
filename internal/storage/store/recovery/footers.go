package recovery

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// The footer cache is one file with copies of footers, so that Open needs no seek per segment. Any part of it may be missing or damaged.
//
// Invariant: a segment that the catalog lists as sealed gets a new footer only after the cache has been removed durably.
const (
	FooterCacheName = disk.DirectoryName + "/footers-1"
	// A copy is salt (8 bytes), offset of the footer in its segment (4), length (4), and the footer without its trailing zeros. Salts ascend.
	cachedFooterHeaderSize = 16
	// A footer over maxCachedFooterBytes, or one of records that average under minCachedRecordSize, is not worth its space.
	maxCachedFooterBytes = 128 << 10
	minCachedRecordSize  = 128 * segment.FooterItemSize
	// The cache is rewritten when at least minUncachedCount footers, and 1/minUncachedCount of all, are not in it.
	minUncachedCount = 16
)

var byteOrder = binary.LittleEndian

// cachedFooter is the end of a segment file, from offset.
type cachedFooter struct {
	salt    segment.Salt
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
	dataEnd, isValid := f.salt.ParseFooterHeader(f.content[len(f.content)-vfs.BlockSize:], uint32(size-vfs.BlockSize))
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
	if file, err := r.disk.FS.Open(FooterCacheName); err == nil {
		defer file.Close()
		reader.input = bufio.NewReaderSize(io.NewSectionReader(file, 0, math.MaxInt64), segment.BufferSize)
	}
	use(reader)
}

// FindFooter returns the footer of owner, which is empty if the cache lacks it. Calls must ascend by owner.
func (r *footerReader) findFooter(owner segment.Salt) cachedFooter {
	for r.input != nil && r.current.salt < owner {
		var header [cachedFooterHeaderSize]byte
		_, headerErr := io.ReadFull(r.input, header[:])
		length := min(int64(byteOrder.Uint32(header[12:])), maxCachedFooterBytes)
		r.current = cachedFooter{segment.Salt(byteOrder.Uint64(header[:])), int64(byteOrder.Uint32(header[8:])), make([]byte, vfs.RoundUp(length))}
		if _, err := io.ReadFull(r.input, r.current.content[:length]); headerErr != nil || err != nil {
			*r = footerReader{}
		}
	}
	if r.current.salt != owner {
		return cachedFooter{}
	}
	return r.current
}

// GetFooterCacheBytes returns the space of the cache. The caller holds the mutex.
func (r *Recovery) GetFooterCacheBytes() int64 { return r.footerCacheBytes }

// GetObsoleteFooterBytes returns the size of the cache if over half of it is obsolete, and otherwise 0. The caller holds the mutex.
func (r *Recovery) GetObsoleteFooterBytes() int64 {
	var neededBytes int64
	for _, current := range r.catalog.GetSegments() {
		neededBytes += r.cachedFooterBytes[current.ID]
	}
	if r.footerCacheBytes <= vfs.RoundUp(2*neededBytes) {
		return 0
	}
	return r.footerCacheBytes
}

// DropObsoleteFooters removes the cache if over half of it is obsolete.
func (r *Recovery) DropObsoleteFooters() error {
	r.catalog.Mutex.RLock()
	obsoleteBytes := r.GetObsoleteFooterBytes()
	r.catalog.Mutex.RUnlock()
	if obsoleteBytes == 0 {
		return nil
	}
	return r.removeFooterCache()
}

func (r *Recovery) removeFooterCache() error {
	if err := r.disk.Remove(FooterCacheName); err != nil {
		return err
	}
	r.setCachedFooters(nil)
	return r.disk.SyncDirectory()
}

// setCachedFooters records that the cache now holds exactly the footers of cachedBytes.
func (r *Recovery) setCachedFooters(cachedBytes map[segment.ID]int64) {
	var totalBytes int64
	for _, bytes := range cachedBytes {
		totalBytes += bytes
	}
	r.catalog.Mutex.Lock()
	defer r.catalog.Mutex.Unlock()
	clear(r.cachedFooterBytes)
	maps.Copy(r.cachedFooterBytes, cachedBytes)
	r.account.Release(r.footerCacheBytes - vfs.RoundUp(totalBytes))
	r.footerCacheBytes = vfs.RoundUp(totalBytes)
}

// CacheFooters rewrites the cache if it lacks many footers and fits maxBytes. Only the rewriter calls it.
func (r *Recovery) CacheFooters(maxBytes int64) error {
	var cacheable []*catalog.Segment
	var uncachedCount int
	var totalBytes int64
	r.catalog.Mutex.RLock()
	for _, current := range r.catalog.GetSegments() {
		if !hasCacheableFooter(current) {
			continue
		}
		cacheable, totalBytes = append(cacheable, current), totalBytes+cachedFooterHeaderSize+int64(len(current.GetFooterSpans()))*vfs.BlockSize
		if r.cachedFooterBytes[current.ID] == 0 {
			uncachedCount++
		}
	}
	r.catalog.Mutex.RUnlock()
	if uncachedCount < max(minUncachedCount, len(cacheable)/minUncachedCount) || totalBytes > maxBytes {
		return nil
	}
	slices.SortFunc(cacheable, func(a, b *catalog.Segment) int { return cmp.Compare(a.Salt, b.Salt) })
	var cachedBytes map[segment.ID]int64
	file, err := r.disk.ReplaceFile(quota.PriorityReserve, FooterCacheName, totalBytes, func(file vfs.File) (err error) {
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
func (r *Recovery) copyFooters(output vfs.File, segments []*catalog.Segment, previous *footerReader) (map[segment.ID]int64, error) {
	var offset int64
	cachedBytes := map[segment.ID]int64{}
	for _, current := range segments {
		r.catalog.Mutex.RLock()
		size := current.ComputeFileBytes()
		r.catalog.Mutex.RUnlock()
		footer := previous.findFooter(current.Salt)
		if !footer.matchesFile(size) {
			footer = cachedFooter{salt: current.Salt, offset: vfs.RoundUp(int64(current.GetDataEnd()))}
			footer.content = make([]byte, size-footer.offset)
			if _, err := r.files.ReadAt(&current.File, footer.content, segment.Extent{Start: uint32(footer.offset), End: uint32(size)}, segment.CheckCRC); err != nil {
				footer.content = nil
			}
		}
		encoded := footer.encode()
		if err := cmp.Or(r.disk.CheckWritable(), r.disk.Write(output, encoded, offset)); err != nil {
			return nil, err
		}
		cachedBytes[current.ID], offset = int64(len(encoded)), offset+int64(len(encoded))
	}
	return cachedBytes, nil
}

// hasCacheableFooter reports whether the footer of g belongs in the cache. The caller holds the mutex.
func hasCacheableFooter(g *catalog.Segment) bool {
	if g.GetCataloged().IsRecovered { // The complete file can have the same size, and this footer would hide its last entries.
		return false
	}
	footerBytes := len(g.GetFooterSpans()) * vfs.BlockSize
	return g.GetCataloged().IsSealed && footerBytes > 0 && footerBytes <= maxCachedFooterBytes && g.GetLiveBytes() > g.GetLiveCount()*minCachedRecordSize
}
