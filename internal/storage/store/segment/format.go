// Package segment is the format of one segment file: its name, entries and footer, with their writer, parser and reader.
// It does not know which segments exist or which entries are live.
//
// Invariants:
//   - Every checksum depends on the segment's salt and on its own offset, so record bytes never pass for an entry or a footer.
//   - A footer takes effect only after the entries that it lists are durable.
//   - The parser divides the data of any file into entries, dead extents and unreadable extents.
package segment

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
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

const (
	// An entry is checksum (8 bytes), size (4), CRC-32C of the data (4), key, data.
	EntryHeaderSize = 16 + record.KeySize
	maxEntrySize    = EntryHeaderSize + record.MaxSize
	// A footer block is checksum (8 bytes), end of the segment's data (4), item count (4), items.
	footerHeaderSize = 16
	// A footer item is key, offset (4 bytes), size (4).
	FooterItemSize      = record.KeySize + 8
	FooterItemsPerBlock = (vfs.BlockSize - footerHeaderSize) / FooterItemSize
	// EdgeBytes is the most that rounding both ends of an extent to blocks adds.
	EdgeBytes = 2 * vfs.BlockSize
	// MaxFileSize keeps every offset, rounded up to a block, within 32 bits.
	MaxFileSize = 1<<32 - vfs.BlockSize
)

var (
	byteOrder   = binary.LittleEndian
	CRC32CTable = crc32.MakeTable(crc32.Castagnoli)
)

// Salt is the random name of a segment. Every checksum in the segment depends on it and on the checksum's
// offset, so that record bytes, even a copy of a segment, never pass for an entry or a footer.
type Salt uint64

// Kind is the order of a segment's entries, and the extension of its file.
type Kind string

const (
	KindArrival Kind = "arrival" // no order
	KindBulk    Kind = "bulk"    // batches, each in key order
	KindSorted  Kind = "sorted"  // key order
)

func FormatName(salt Salt, kind Kind) string {
	return fmt.Sprintf("%s/%016x.%s", disk.DirectoryName, salt, kind)
}

// ParseName is the inverse of FormatName, and returns false for any other name.
func ParseName(name string) (Salt, Kind, bool) {
	digits, extension, _ := strings.Cut(path.Base(name), ".")
	value, _ := strconv.ParseUint(digits, 16, 64) // The comparison with name rejects malformed digits.
	kind := Kind(extension)
	isKnown := kind == KindArrival || kind == KindBulk || kind == KindSorted
	return Salt(value), kind, isKnown && FormatName(Salt(value), kind) == name
}

// computeChecksum returns the checksum that belongs in the first 8 bytes of structure, which lies at offset.
func (s Salt) computeChecksum(structure []byte, offset uint32) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(uint64(s) + uint64(offset))
	_, _ = digest.Write(structure[8:]) // Digest.Write never returns an error.
	return digest.Sum64()
}

func (s Salt) WriteChecksum(structure []byte, offset uint32) {
	byteOrder.PutUint64(structure, s.computeChecksum(structure, offset))
}

func (s Salt) HasValidChecksum(structure []byte, offset uint32) bool {
	return byteOrder.Uint64(structure) == s.computeChecksum(structure, offset)
}

func (s Salt) AppendEntryHeader(buffer []byte, offset uint32, stored record.Record) []byte {
	buffer = byteOrder.AppendUint64(buffer, 0)
	buffer = byteOrder.AppendUint32(buffer, uint32(len(stored.Data)))
	buffer = byteOrder.AppendUint32(buffer, crc32.Checksum(stored.Data, CRC32CTable))
	buffer = append(buffer, stored.Key[:]...)
	s.WriteChecksum(buffer[len(buffer)-EntryHeaderSize:], offset)
	return buffer
}

// parseEntryHeader returns the key and size in the header at the start of encoded, and false if it is not one.
func (s Salt) parseEntryHeader(encoded []byte, offset uint32) (record.Key, uint32, bool) {
	size := byteOrder.Uint32(encoded[8:])
	if !mayBeEntryHeader(encoded) || !s.HasValidChecksum(encoded[:EntryHeaderSize], offset) {
		return record.Key{}, 0, false
	}
	return record.Key(encoded[16:]), size, true
}

// mayBeEntryHeader is the part of parseEntryHeader that computes no checksum.
func mayBeEntryHeader(encoded []byte) bool {
	return byteOrder.Uint32(encoded[8:]) <= record.MaxSize && byteOrder.Uint64(encoded) != 0
}

// IsIntactEntry reports whether encoded, which has the length of the expected entry, is that entry.
func (s Salt) IsIntactEntry(encoded []byte, expected Entry) bool {
	return s.IsMatchingHeader(encoded, expected, crc32.Checksum(encoded[EntryHeaderSize:], CRC32CTable))
}

// IsMatchingHeader reports whether encoded starts with the header of the expected entry, whose data has dataChecksum.
func (s Salt) IsMatchingHeader(encoded []byte, expected Entry, dataChecksum uint32) bool {
	key, size, isValid := s.parseEntryHeader(encoded, expected.Offset)
	return isValid && key == expected.Key && size == expected.GetSize() && byteOrder.Uint32(encoded[12:]) == dataChecksum
}

// encodeFooter returns the footer that lists entries, which ascend by offset, and the span of data that each block lists.
func (s Salt) encodeFooter(entries []Entry, dataEnd uint32) (footer []byte, spans []Extent) {
	footer = make([]byte, (len(entries)+FooterItemsPerBlock-1)/FooterItemsPerBlock*vfs.BlockSize)
	for position := 0; len(entries) > 0; position += vfs.BlockSize {
		listed := entries[:min(len(entries), FooterItemsPerBlock)]
		block := byteOrder.AppendUint32(footer[position:position+8], dataEnd)
		block = byteOrder.AppendUint32(block, uint32(len(listed)))
		for _, entry := range listed {
			block = byteOrder.AppendUint32(byteOrder.AppendUint32(append(block, entry.Key[:]...), entry.Offset), entry.GetSize())
		}
		s.WriteChecksum(block[:vfs.BlockSize], uint32(vfs.RoundUp(int64(dataEnd)))+uint32(position))
		entries, spans = entries[len(listed):], append(spans, GetSpan(listed))
	}
	return footer, spans
}

// GetSpan returns the extent from the first of entries to the last, which is empty if there are none.
func GetSpan(entries []Entry) Extent {
	if len(entries) == 0 {
		return Extent{}
	}
	return Extent{entries[0].Offset, entries[len(entries)-1].GetExtent().End}
}

// ParseFooterHeader returns the end of the segment's data, and false if block, at offset, is not a footer block.
func (s Salt) ParseFooterHeader(block []byte, offset uint32) (dataEnd uint32, isValid bool) {
	dataEnd = byteOrder.Uint32(block[8:])
	return dataEnd, dataEnd <= offset && byteOrder.Uint32(block[12:]) <= FooterItemsPerBlock && s.HasValidChecksum(block, offset)
}

// appendFooterItems appends the items of a valid block that lie after the last of entries and before dataEnd.
func appendFooterItems(entries []Entry, block []byte, dataEnd uint32) []Entry {
	for index := range int(byteOrder.Uint32(block[12:])) {
		item := block[footerHeaderSize+index*FooterItemSize:]
		offset, size := byteOrder.Uint32(item[record.KeySize:]), byteOrder.Uint32(item[record.KeySize+4:])
		if size <= record.MaxSize && offset >= GetSpan(entries).End && int64(offset)+EntryHeaderSize+int64(size) <= int64(dataEnd) {
			entries = append(entries, Entry{record.Key(item), Location{Offset: offset, sizeAndFlags: size}})
		}
	}
	return entries
}

// ID identifies a segment in memory. It is never reused within a process.
type ID uint32

// File identifies a segment. Its exported fields are constant once the catalog lists it.
type File struct {
	ID   ID
	Salt Salt
	Kind Kind
	Name string

	// FileCache.mutex protects handle and isUncacheable.
	handle        *fileHandle
	isUncacheable bool
}
