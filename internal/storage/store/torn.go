package store

import (
	"bytes"
	"hash/crc32"
	"math"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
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

// isDamagedData reports whether no torn write explains why data, which lies at offset, is not the record with key and checksum.
// A record can have blank sectors of its own. It then counts as damaged only if it differs in one byte, outside those. It modifies data.
func isDamagedData(data []byte, offset uint32, key record.Key, checksum uint32) bool {
	if !hasBlankSector(data, offset) {
		return true
	}
	// The difference of the checksums is the CRC of the error alone. Undoing the steps of the CRC leaves the error at its index.
	difference := checksum ^ crc32.Checksum(data, crc32cTable)
	for index := len(data) - 1; index >= 0 && difference != 0; index-- {
		for range 8 {
			difference = difference<<1 ^ difference>>31*(crc32.Castagnoli<<1&math.MaxUint32|1)
		}
		if difference > math.MaxUint8 {
			continue
		}
		sectorStart := index - int(offset+uint32(index))%sectorSize
		isBlank := hasBlankSector(data[max(sectorStart, 0):min(sectorStart+sectorSize, len(data))], 0)
		if data[index] ^= byte(difference); record.ComputeKey(data) == key {
			return !isBlank
		}
		data[index] ^= byte(difference)
	}
	return false
}

// findDamagedEntry returns the end of the last header, outside explained, of an entry that was written completely and is not intact.
// That entry may have been acknowledged. The result is 0 if a torn write explains every gap in content, which is from a file of size bytes.
func (p *segmentParser) findDamagedEntry(content *segmentContent, size uint32, explained extentSet) (headerEnd uint32) {
	gaps := content.dead
	if len(content.footerSpans) == 0 {
		gaps = gaps.add(extent{content.dataEnd, size})
	}
	for _, gap := range gaps.subtract(explained) {
		if gap.getLength() < entryHeaderSize {
			continue
		}
		header := p.read(extent{gap.start, gap.start + entryHeaderSize})
		var isDamaged bool
		if key, dataSize, isValid := p.salt.parseEntryHeader(header, gap.start); isValid {
			data := extent{gap.start + entryHeaderSize, gap.start + entryHeaderSize + dataSize}
			checksum := byteOrder.Uint32(header[12:])
			isDamaged = data.end <= gap.end && isDamagedData(p.read(data), data.start, key, checksum)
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
