package segment

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Content is what a segment file holds.
type Content struct {
	// Entries are the live entries, ascending by offset, without a segment id.
	Entries     []Entry
	DataEnd     uint32
	FooterSpans []Extent // empty without a footer
	// Dead is the data outside entries: under a tombstone, torn or damaged.
	Dead ExtentSet
	// Unreadable is the gaps that are left out of dead because a read failed, and may succeed later.
	Unreadable ExtentSet
}

// HasUnexplainedHoles reports whether the file info, which has content, lacks blocks that should hold entries. A footer outlasts
// the entries that it lists, so it takes their tombstones to know that they have been punched out.
func (c *Content) HasUnexplainedHoles(info vfs.FileInfo) bool {
	return len(c.FooterSpans) > 0 && info.AllocatedBytes < vfs.RoundUp(info.Size)-ComputeDeadSpace(c.Dead, c.DataEnd, c.FooterSpans, false).HoleBytes
}

// Parser reads segment files. It reuses its buffers, so a result is valid until the next call.
type Parser struct {
	File         io.ReaderAt
	Salt         Salt
	HasReadError bool
	buffer       []byte
	Entries      []Entry
}

// Read returns the bytes of span, valid until the next read. Blocks that fail three reads are returned as zeros.
func (p *Parser) Read(span Extent) []byte {
	p.buffer = slices.Grow(p.buffer[:0], int(span.GetLength()))[:span.GetLength()]
	if _, err := p.File.ReadAt(p.buffer, int64(span.Start)); err == nil {
		return p.buffer
	}
	for offset := int64(span.Start); offset < int64(span.End); offset = vfs.RoundUp(offset + 1) {
		block := p.buffer[offset-int64(span.Start) : min(int64(span.End), vfs.RoundUp(offset+1))-int64(span.Start)]
		count, err := p.File.ReadAt(block, offset)
		if err != nil && !errors.Is(err, io.EOF) {
			count, err = p.File.ReadAt(block, offset)
		}
		if err != nil {
			clear(block[count:])
			p.HasReadError = p.HasReadError || !errors.Is(err, io.EOF)
		}
	}
	return p.buffer
}

// FindFooter returns the end of the data in a file of size bytes, and false if the file does not end in a footer block.
func (p *Parser) FindFooter(size uint32) (dataEnd uint32, isSealed bool) {
	if size == 0 || size%vfs.BlockSize != 0 {
		return 0, false
	}
	return p.Salt.ParseFooterHeader(p.Read(Extent{size - vfs.BlockSize, size}), size-vfs.BlockSize)
}

// IsEndOfEntries reports whether the padding before a footer follows offset. The catalog alone does not show that:
// it has the end of a truncated file, which may since have been replaced by the complete one.
func (p *Parser) IsEndOfEntries(offset uint32) bool {
	var checksum [8]byte // No entry has a zero checksum, and no hole starts within a block.
	if vfs.RoundUp(int64(offset))-int64(offset) < int64(len(checksum)) {
		return false
	}
	_, err := p.File.ReadAt(checksum[:], int64(offset))
	return err == nil && byteOrder.Uint64(checksum[:]) == 0
}

// Parse lists the entries outside tombstones in a file of size bytes. It trusts the intact footer
// blocks except for their items that overlap untrusted, and scans only the data that neither they nor the tombstones account for.
func (p *Parser) Parse(size uint32, tombstones, untrusted ExtentSet) Content {
	content := Content{DataEnd: size}
	p.Entries = p.Entries[:0]
	dataEnd, isSealed := p.FindFooter(size)
	if isSealed {
		content.DataEnd, content.FooterSpans = dataEnd, p.readFooter(dataEnd, size)
		p.Entries = slices.DeleteFunc(p.Entries, OverlapsAny(tombstones.Add(untrusted...)))
	}
	listedCount := len(p.Entries)
	for _, gap := range p.FindGaps(content.DataEnd).Subtract(tombstones) {
		p.Scan(gap)
	}
	if len(p.Entries) > listedCount {
		SortByOffset(p.Entries)
	}
	if !isSealed && !p.HasReadError {
		content.DataEnd = GetSpan(p.Entries).End
	}
	content.Entries, content.Dead = p.Entries, p.FindGaps(content.DataEnd)
	if p.HasReadError {
		content.Unreadable = content.Dead.Subtract(tombstones)
		content.Dead = content.Dead.Subtract(content.Unreadable)
	}
	return content
}

func (p *Parser) readFooter(dataEnd, size uint32) (spans []Extent) {
	for offset := uint32(vfs.RoundUp(int64(dataEnd))); offset < size; {
		for block := range slices.Chunk(p.Read(Extent{offset, offset + min(size-offset, BufferSize)}), vfs.BlockSize) {
			oldCount := len(p.Entries)
			if _, isValid := p.Salt.ParseFooterHeader(block, offset); isValid {
				p.Entries = appendFooterItems(p.Entries, block, dataEnd)
			}
			spans, offset = append(spans, GetSpan(p.Entries[oldCount:])), offset+vfs.BlockSize
		}
	}
	return spans
}

// FindGaps returns the bytes before DataEnd that are in no entry.
func (p *Parser) FindGaps(dataEnd uint32) (gaps ExtentSet) {
	var offset uint32
	for _, entry := range p.Entries {
		gaps, offset = gaps.Append(Extent{offset, entry.Offset}), entry.GetExtent().End
	}
	return gaps.Append(Extent{offset, dataEnd})
}

// Scan collects the intact entries in gap. After damage it tries every offset until it finds an entry again.
func (p *Parser) Scan(gap Extent) {
	var window []byte // starts at gap.start
	require := func(length int64) {
		if int64(len(window)) < length {
			window = p.Read(Extent{gap.Start, gap.Start + uint32(min(gap.GetLength(), length+BufferSize))})
		}
	}
	for gap.GetLength() >= EntryHeaderSize {
		require(EntryHeaderSize)
		advance := uint32(1)
		if key, size, isValid := p.Salt.parseEntryHeader(window, gap.Start); isValid && EntryHeaderSize+int64(size) <= gap.GetLength() {
			entry := Entry{key, Location{Offset: gap.Start, sizeAndFlags: size}}
			if require(EntryHeaderSize + int64(size)); p.Salt.IsIntactEntry(window[:EntryHeaderSize+size], entry) {
				p.Entries, advance = append(p.Entries, entry), EntryHeaderSize+size
			}
		} else {
			advance += skipToHeaderCandidate(window[1:])
		}
		window, gap.Start = window[advance:], gap.Start+advance
	}
}

// skipToHeaderCandidate returns the first offset in window that passes mayBeEntryHeader, or after which no whole header remains.
func skipToHeaderCandidate(window []byte) (offset uint32) {
	for int(offset)+EntryHeaderSize <= len(window) && !mayBeEntryHeader(window[offset:]) {
		if byteOrder.Uint64(window[offset:])|byteOrder.Uint64(window[offset+8:]) == 0 {
			offset += 8 // The headers at the next 8 offsets have a zero checksum too.
		}
		offset++
	}
	return offset
}

// OverlapsAny returns a function that reports whether an entry overlaps extents.
func OverlapsAny(extents ExtentSet) func(Entry) bool {
	return func(entry Entry) bool { return extents.Overlaps(entry.GetExtent()) }
}

// FindTrailer returns the part of tail, which ends the file, that never held an entry: a footer, or only zeros after catalogedEnd.
func (p *Parser) FindTrailer(tail Extent, catalogedEnd uint32) ExtentSet {
	if dataEnd, isSealed := p.FindFooter(tail.End); isSealed {
		return ExtentSet{}.Append(Extent{max(dataEnd, tail.Start), tail.End})
	}
	if tail.Start < catalogedEnd || p.MayHoldData(tail) {
		return nil
	}
	return ExtentSet{tail}
}

// MayHoldData reports whether span has a byte that is unreadable or not zero.
func (p *Parser) MayHoldData(span Extent) bool {
	for span.GetLength() > 0 {
		content := p.Read(Extent{span.Start, span.Start + uint32(min(span.GetLength(), BufferSize))})
		if p.HasReadError || bytes.Count(content, []byte{0}) < len(content) {
			return true
		}
		span.Start += uint32(len(content))
	}
	return false
}
