package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"path"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (

	// An entry is checksum (8 bytes), size (4), CRC-32C of the data (4), key, data.
	entryHeaderSize = 16 + record.KeySize
	maxEntrySize    = entryHeaderSize + record.MaxSize
	// A footer block is checksum (8 bytes), end of the segment's data (4), item count (4), items.
	footerHeaderSize = 16
	// A footer item is key, offset (4 bytes), size (4).
	footerItemSize      = record.KeySize + 8
	footerItemsPerBlock = (vfs.BlockSize - footerHeaderSize) / footerItemSize
	// edgeBytes is the most that rounding both ends of an extent to blocks adds.
	edgeBytes = 2 * vfs.BlockSize
	// maxFileSize keeps every offset, rounded up to a block, within 32 bits.
	maxFileSize = 1<<32 - vfs.BlockSize
)

var (
	byteOrder   = binary.LittleEndian
	crc32cTable = crc32.MakeTable(crc32.Castagnoli)
)

// salt is the random name of a segment. Every checksum in the segment depends on it and on the checksum's
// offset, so that record bytes, even a copy of a segment, never pass for an entry or a footer.
type salt uint64

// segmentKind is the order of a segment's entries, and the extension of its file.
type segmentKind string

const (
	kindArrival segmentKind = "arrival" // no order
	kindBulk    segmentKind = "bulk"    // batches, each in key order
	kindSorted  segmentKind = "sorted"  // key order
)

func formatSegmentName(salt salt, kind segmentKind) string {
	return fmt.Sprintf("%s/%016x.%s", directoryName, salt, kind)
}

// parseSegmentName is the inverse of formatSegmentName, and returns false for any other name.
func parseSegmentName(name string) (salt, segmentKind, bool) {
	digits, extension, _ := strings.Cut(path.Base(name), ".")
	value, _ := strconv.ParseUint(digits, 16, 64) // The comparison with name rejects malformed digits.
	kind := segmentKind(extension)
	isKnown := kind == kindArrival || kind == kindBulk || kind == kindSorted
	return salt(value), kind, isKnown && formatSegmentName(salt(value), kind) == name
}

// computeChecksum returns the checksum that belongs in the first 8 bytes of structure, which lies at offset.
func (s salt) computeChecksum(structure []byte, offset uint32) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(uint64(s) + uint64(offset))
	_, _ = digest.Write(structure[8:]) // Digest.Write never returns an error.
	return digest.Sum64()
}

func (s salt) writeChecksum(structure []byte, offset uint32) {
	byteOrder.PutUint64(structure, s.computeChecksum(structure, offset))
}

func (s salt) hasValidChecksum(structure []byte, offset uint32) bool {
	return byteOrder.Uint64(structure) == s.computeChecksum(structure, offset)
}

func (s salt) appendEntryHeader(buffer []byte, offset uint32, stored record.Record) []byte {
	buffer = byteOrder.AppendUint64(buffer, 0)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(stored.Data)))
	buffer = byteOrder.AppendUint32(buffer, crc32.Checksum(stored.Data, crc32cTable))
	buffer = append(buffer, stored.Key[:]...)
	s.writeChecksum(buffer[len(buffer)-entryHeaderSize:], offset)
	return buffer
}

// parseEntryHeader returns the key and size in the header at the start of encoded, and false if it is not one.
func (s salt) parseEntryHeader(encoded []byte, offset uint32) (record.Key, uint32, bool) {
	size := byteOrder.Uint32(encoded[8:])
	if !mayBeEntryHeader(encoded) || !s.hasValidChecksum(encoded[:entryHeaderSize], offset) {
		return record.Key{}, 0, false
	}
	return record.Key(encoded[16:]), size, true
}

// mayBeEntryHeader is the part of parseEntryHeader that computes no checksum.
func mayBeEntryHeader(encoded []byte) bool {
	return byteOrder.Uint32(encoded[8:]) <= record.MaxSize && byteOrder.Uint64(encoded) != 0
}

// isIntactEntry reports whether encoded, which has the length of the expected entry, is that entry.
func (s salt) isIntactEntry(encoded []byte, expected indexEntry) bool {
	return s.isMatchingHeader(encoded, expected, crc32.Checksum(encoded[entryHeaderSize:], crc32cTable))
}

// isMatchingHeader reports whether encoded starts with the header of the expected entry, whose data has dataChecksum.
func (s salt) isMatchingHeader(encoded []byte, expected indexEntry, dataChecksum uint32) bool {
	key, size, isValid := s.parseEntryHeader(encoded, expected.offset)
	return isValid && key == expected.key && size == expected.getSize() && byteOrder.Uint32(encoded[12:]) == dataChecksum
}

// encodeFooter returns the footer that lists entries, which ascend by offset, and the span of data that each block lists.
func (s salt) encodeFooter(entries []indexEntry, dataEnd uint32) (footer []byte, spans []extent) {
	footer = make([]byte, (len(entries)+footerItemsPerBlock-1)/footerItemsPerBlock*vfs.BlockSize)
	for position := 0; len(entries) > 0; position += vfs.BlockSize {
		listed := entries[:min(len(entries), footerItemsPerBlock)]
		block := byteOrder.AppendUint32(footer[position:position+8], dataEnd)
		block = byteOrder.AppendUint32(block, uint32(len(listed)))
		for _, entry := range listed {
			block = byteOrder.AppendUint32(byteOrder.AppendUint32(append(block, entry.key[:]...), entry.offset), entry.getSize())
		}
		s.writeChecksum(block[:vfs.BlockSize], uint32(vfs.RoundUp(int64(dataEnd)))+uint32(position))
		entries, spans = entries[len(listed):], append(spans, getSpan(listed))
	}
	return footer, spans
}

// getSpan returns the extent from the first of entries to the last, which is empty if there are none.
func getSpan(entries []indexEntry) extent {
	if len(entries) == 0 {
		return extent{}
	}
	return extent{entries[0].offset, entries[len(entries)-1].getExtent().end}
}

// parseFooterHeader returns the end of the segment's data, and false if block, at offset, is not a footer block.
func (s salt) parseFooterHeader(block []byte, offset uint32) (dataEnd uint32, isValid bool) {
	dataEnd = byteOrder.Uint32(block[8:])
	return dataEnd, dataEnd <= offset && byteOrder.Uint32(block[12:]) <= footerItemsPerBlock && s.hasValidChecksum(block, offset)
}

// appendFooterItems appends the items of a valid block that lie after the last of entries and before dataEnd.
func appendFooterItems(entries []indexEntry, block []byte, dataEnd uint32) []indexEntry {
	for index := range int(byteOrder.Uint32(block[12:])) {
		item := block[footerHeaderSize+index*footerItemSize:]
		offset, size := byteOrder.Uint32(item[record.KeySize:]), byteOrder.Uint32(item[record.KeySize+4:])
		if size <= record.MaxSize && offset >= getSpan(entries).end && int64(offset)+entryHeaderSize+int64(size) <= int64(dataEnd) {
			entries = append(entries, indexEntry{record.Key(item), location{offset: offset, sizeAndFlags: size}})
		}
	}
	return entries
}

// segmentID identifies a segment in memory. It is never reused within a process.
type segmentID uint32

// segmentFile identifies a segment. Its exported fields are constant once the catalog lists it.
type segmentFile struct {
	id   segmentID
	salt salt
	kind segmentKind
	name string

	// FileCache.mutex protects handle and isUncacheable.
	handle        *fileHandle
	isUncacheable bool
}
