package store

import (
	"bytes"

	"github.com/fenwick-commons/fenwick/internal/vfs"
)

// sectorSize is the smallest unit that a power loss writes entirely or not at all.
const sectorSize = 512

// hasBlankSector reports whether the part of content, which lies at offset, in some sector is all zeros.
// Entries are written only over zeros or at the end of a file, so a write that a crash has torn leaves such a part or a short file.
func hasBlankSector(content []byte, offset uint32) bool {
	for length := int(sectorSize - offset%sectorSize); len(content) > 0; length = sectorSize {
		length = min(length, len(content))
		if bytes.Count(content[:length], []byte{0}) == length {
			return true
		}
		content = content[length:]
	}
	return false
}

// findDamagedEntry returns the end of the last header, after the cataloged end, of an entry that was written completely and is not intact.
// That entry may have been acknowledged. The result is 0 if a torn write explains every gap in content, which is from a file of size bytes.
func (p *segmentParser) findDamagedEntry(content *segmentContent, size uint32, cataloged catalogEntry, tombstones extentSet) (headerEnd uint32) {
	gaps := content.dead
	if len(content.footerSpans) == 0 {
		gaps = gaps.add(extent{content.dataEnd, size})
	}
	for _, gap := range cataloged.selectTornData(gaps.subtract(tombstones)) {
		if cataloged.isSealed || gap.getLength() < entryHeaderSize {
			continue
		}
		header := p.read(extent{gap.start, gap.start + entryHeaderSize})
		var isDamaged bool
		if _, dataSize, isValid := p.salt.parseEntryHeader(header, gap.start); isValid {
			data := extent{gap.start + entryHeaderSize, gap.start + entryHeaderSize + dataSize}
			isDamaged = data.end <= gap.end && !hasBlankSector(p.read(data), data.start)
		} else {
			// A torn footer can start at a block boundary, or lie in place of a truncated dead tail.
			mayBeFooter := gap.start > 0 && (gap.start%vfs.BlockSize == 0 || gaps.covers(extent{gap.start - 1, gap.start}))
			isDamaged = !mayBeFooter && !hasBlankSector(header, gap.start)
		}
		if isDamaged {
			headerEnd = gap.start + entryHeaderSize
		}
	}
	return headerEnd
}
