package store

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// segmentContent is what a segment file holds.
type segmentContent struct {
	// entries are the live entries, ascending by offset, without a segment id.
	entries     []indexEntry
	dataEnd     uint32
	footerSpans []extent // empty without a footer
	// dead is the data outside entries: under a tombstone, torn or damaged.
	dead extentSet
	// unreadable is the gaps that are left out of dead because a read failed, and may succeed later.
	unreadable extentSet
}

// hasUnexplainedHoles reports whether the file info, which has content, lacks blocks that should hold entries. A footer outlasts
// the entries that it lists, so it takes their tombstones to know that they have been punched out.
func (c *segmentContent) hasUnexplainedHoles(info vfs.FileInfo) bool {
	return len(c.footerSpans) > 0 && info.AllocatedBytes < vfs.RoundUp(info.Size)-computeDeadSpace(c.dead, c.dataEnd, c.footerSpans, false).holeBytes
}

// segmentParser reads segment files. It reuses its buffers, so a result is valid until the next call.
type segmentParser struct {
	file         io.ReaderAt
	salt         salt
	hasReadError bool
	buffer       []byte
	entries      []indexEntry
}

// read returns the bytes of span, valid until the next read. Blocks that fail three reads are returned as zeros.
func (p *segmentParser) read(span extent) []byte {
	p.buffer = slices.Grow(p.buffer[:0], int(span.getLength()))[:span.getLength()]
	if _, err := p.file.ReadAt(p.buffer, int64(span.start)); err == nil {
		return p.buffer
	}
	for offset := int64(span.start); offset < int64(span.end); offset = vfs.RoundUp(offset + 1) {
		block := p.buffer[offset-int64(span.start) : min(int64(span.end), vfs.RoundUp(offset+1))-int64(span.start)]
		count, err := p.file.ReadAt(block, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			count, err = p.file.ReadAt(block, offset)
		}
		if err != nil {
			clear(block[count:])
			p.hasReadError = p.hasReadError || !errors.Is(err, io.EOF)
		}
	}
	return p.buffer
}

// findFooter returns the end of the data in a file of size bytes, and false if the file does not end in a footer block.
func (p *segmentParser) findFooter(size uint32) (dataEnd uint32, isSealed bool) {
	if size == 0 || size%vfs.BlockSize != 0 {
		return 0, false
	}
	return p.salt.parseFooterHeader(p.read(extent{size - vfs.BlockSize, size}), size-vfs.BlockSize)
}

// isEndOfEntries reports whether the padding before a footer follows offset. The catalog alone does not show that:
// it has the end of a truncated file, which may since have been replaced by the complete one.
func (p *segmentParser) isEndOfEntries(offset uint32) bool {
	var checksum [8]byte // No entry has a zero checksum, and no hole starts within a block.
	if vfs.RoundUp(int64(offset))-int64(offset) < int64(len(checksum)) {
		return false
	}
	_, err := p.file.ReadAt(checksum[:], int64(offset))
	return err == nil && byteOrder.Uint64(checksum[:]) == 0
}

// parse lists the entries outside tombstones in a file of size bytes. It trusts the intact footer
// blocks except for their items that overlap untrusted, and scans only the data that neither they nor the tombstones account for.
func (p *segmentParser) parse(size uint32, tombstones, untrusted extentSet) segmentContent {
	content := segmentContent{dataEnd: size}
	p.entries = p.entries[:0]
	dataEnd, isSealed := p.findFooter(size)
	if isSealed {
		content.dataEnd, content.footerSpans = dataEnd, p.readFooter(dataEnd, size)
		p.entries = slices.DeleteFunc(p.entries, overlapsAny(tombstones.add(untrusted...)))
	}
	listedCount := len(p.entries)
	for _, gap := range p.findGaps(content.dataEnd).subtract(tombstones) {
		p.scan(gap)
	}
	if len(p.entries) > listedCount {
		sortByOffset(p.entries)
	}
	if !isSealed && !p.hasReadError {
		content.dataEnd = getSpan(p.entries).end
	}
	content.entries, content.dead = p.entries, p.findGaps(content.dataEnd)
	if p.hasReadError {
		content.unreadable = content.dead.subtract(tombstones)
		content.dead = content.dead.subtract(content.unreadable)
	}
	return content
}

func (p *segmentParser) readFooter(dataEnd, size uint32) (spans []extent) {
	for offset := uint32(vfs.RoundUp(int64(dataEnd))); offset < size; {
		for block := range slices.Chunk(p.read(extent{offset, offset + min(size-offset, bufferSize)}), vfs.BlockSize) {
			oldCount := len(p.entries)
			if _, isValid := p.salt.parseFooterHeader(block, offset); isValid {
				p.entries = appendFooterItems(p.entries, block, dataEnd)
			}
			spans, offset = append(spans, getSpan(p.entries[oldCount:])), offset+vfs.BlockSize
		}
	}
	return spans
}

// findGaps returns the bytes before dataEnd that are in no entry.
func (p *segmentParser) findGaps(dataEnd uint32) (gaps extentSet) {
	var offset uint32
	for _, entry := range p.entries {
		gaps, offset = gaps.append(extent{offset, entry.offset}), entry.getExtent().end
	}
	return gaps.append(extent{offset, dataEnd})
}

// scan collects the intact entries in gap. After damage it tries every offset until it finds an entry again.
func (p *segmentParser) scan(gap extent) {
	var window []byte // starts at gap.start
	require := func(length int64) {
		if int64(len(window)) < length {
			window = p.read(extent{gap.start, gap.start + uint32(min(gap.getLength(), length+bufferSize))})
		}
	}
	for gap.getLength() >= entryHeaderSize {
		require(entryHeaderSize)
		advance := uint32(1)
		if key, size, isValid := p.salt.parseEntryHeader(window, gap.start); isValid && entryHeaderSize+int64(size) <= gap.getLength() {
			entry := indexEntry{key, location{offset: gap.start, sizeAndFlags: size}}
			if require(entryHeaderSize + int64(size)); p.salt.isIntactEntry(window[:entryHeaderSize+size], entry) {
				p.entries, advance = append(p.entries, entry), entryHeaderSize+size
			}
		} else {
			advance += skipToHeaderCandidate(window[1:])
		}
		window, gap.start = window[advance:], gap.start+advance
	}
}

// skipToHeaderCandidate returns the first offset in window that passes mayBeEntryHeader, or after which no whole header remains.
func skipToHeaderCandidate(window []byte) (offset uint32) {
	for int(offset)+entryHeaderSize <= len(window) && !mayBeEntryHeader(window[offset:]) {
		if byteOrder.Uint64(window[offset:])|byteOrder.Uint64(window[offset+8:]) == 0 {
			offset += 8 // The headers at the next 8 offsets have a zero checksum too.
		}
		offset++
	}
	return offset
}

// overlapsAny returns a function that reports whether an entry overlaps extents.
func overlapsAny(extents extentSet) func(indexEntry) bool {
	return func(entry indexEntry) bool { return extents.overlaps(entry.getExtent()) }
}

// findTrailer returns the part of tail, which ends the file, that never held an entry: a footer, or only zeros after catalogedEnd.
func (p *segmentParser) findTrailer(tail extent, catalogedEnd uint32) extentSet {
	if dataEnd, isSealed := p.findFooter(tail.end); isSealed {
		return extentSet{}.append(extent{max(dataEnd, tail.start), tail.end})
	}
	if tail.start < catalogedEnd || p.mayHoldData(tail) {
		return nil
	}
	return extentSet{tail}
}

// mayHoldData reports whether span has a byte that is unreadable or not zero.
func (p *segmentParser) mayHoldData(span extent) bool {
	for span.getLength() > 0 {
		content := p.read(extent{span.start, span.start + uint32(min(span.getLength(), bufferSize))})
		if p.hasReadError || bytes.Count(content, []byte{0}) < len(content) {
			return true
		}
		span.start += uint32(len(content))
	}
	return false
}
