package segment

import (
	"bytes"
	"hash/crc32"
	"math"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// SectorSize is the smallest unit that a power loss writes entirely or not at all.
const SectorSize = 512

// hasBlankSector reports whether the part of content, which lies at offset, in some sector is all zeros.
// Entries are written only over zeros or at the end of a file, so a write that a crash has torn leaves such a part or a short file.
func hasBlankSector(content []byte, offset uint32) bool {
	for length := int(SectorSize - offset%SectorSize); len(content) > 0; length = SectorSize {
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
	difference := checksum ^ crc32.Checksum(data, CRC32CTable)
	for index := len(data) - 1; index >= 0 && difference != 0; index-- {
		for range 8 {
			difference = difference<<1 ^ difference>>31*(crc32.Castagnoli<<1&math.MaxUint32|1)
		}
		if difference > math.MaxUint8 {
			continue
		}
		sectorStart := index - int(offset+uint32(index))%SectorSize
		isBlank := hasBlankSector(data[max(sectorStart, 0):min(sectorStart+SectorSize, len(data))], 0)
		if data[index] ^= byte(difference); record.ComputeKey(data) == key {
			return !isBlank
		}
		data[index] ^= byte(difference)
	}
	return false
}

// FindDamagedEntry returns the end of the last header, outside explained, of an entry that was written completely and is not intact.
// That entry may have been acknowledged. The result is 0 if a torn write explains every gap in content, which is from a file of size bytes.
func (p *Parser) FindDamagedEntry(content *Content, size uint32, explained ExtentSet) (headerEnd uint32) {
	gaps := content.Dead
	if len(content.FooterSpans) == 0 {
		gaps = gaps.Add(Extent{content.DataEnd, size})
	}
	for _, gap := range gaps.Subtract(explained) {
		if gap.GetLength() < EntryHeaderSize {
			continue
		}
		header := p.Read(Extent{gap.Start, gap.Start + EntryHeaderSize})
		var isDamaged bool
		if key, dataSize, isValid := p.Salt.parseEntryHeader(header, gap.Start); isValid {
			data := Extent{gap.Start + EntryHeaderSize, gap.Start + EntryHeaderSize + dataSize}
			checksum := byteOrder.Uint32(header[12:])
			isDamaged = data.End <= gap.End && isDamagedData(p.Read(data), data.Start, key, checksum)
		} else {
			// A torn footer can start at a block boundary, or lie in place of a truncated dead tail.
			mayBeFooter := gap.Start > 0 && (gap.Start%vfs.BlockSize == 0 || gaps.Covers(Extent{gap.Start - 1, gap.Start}))
			isDamaged = !mayBeFooter && !hasBlankSector(header, gap.Start)
		}
		if isDamaged {
			headerEnd = gap.Start + EntryHeaderSize
		}
	}
	return headerEnd
}
