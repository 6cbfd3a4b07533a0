package segment

import (
	"bytes"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

func makeRandomRecord(size int) record.Record {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return record.New(data)
}

// FuzzSegmentParser requires the entries and dead extents of any file to partition its data. With shouldSign it gives
// every block a valid footer checksum, so that the fuzzer reaches the code behind the checksum.
func FuzzSegmentParser(f *testing.F) {
	const testSalt Salt = 42
	var data []byte
	var entries []Entry
	for _, stored := range []record.Record{makeRandomRecord(0), makeRandomRecord(5), makeRandomRecord(300)} {
		entries = append(entries, Entry{stored.Key, Location{Offset: uint32(len(data)), sizeAndFlags: uint32(len(stored.Data))}})
		data = append(testSalt.AppendEntryHeader(data, uint32(len(data)), stored), stored.Data...)
	}
	footer, _ := testSalt.encodeFooter(entries, uint32(len(data)))
	f.Add(data, []byte(nil), false, uint32(0), uint32(0))
	f.Add(data, bytes.TrimRight(footer, "\x00"), true, uint32(48), uint32(101))
	f.Fuzz(func(t *testing.T, data, footer []byte, shouldSign bool, deadStart, deadEnd uint32) {
		file := slices.Clone(data)
		if len(footer) > 0 {
			file = append(append(file, make([]byte, -len(file)&(vfs.BlockSize-1))...), footer...)
			file = append(file, make([]byte, -len(file)&(vfs.BlockSize-1))...)
		}
		for offset := int(vfs.RoundUp(int64(len(data)))); shouldSign && offset < len(file); offset += vfs.BlockSize {
			testSalt.WriteChecksum(file[offset:offset+vfs.BlockSize], uint32(offset))
		}
		parser, tombstones := Parser{File: bytes.NewReader(file), Salt: testSalt}, ExtentSet{}.Add(Extent{deadStart, deadEnd})
		content := parser.Parse(uint32(len(file)), tombstones, nil)
		if len(content.FooterSpans) == 0 {
			parser.AddDamagedEntries(&content, uint32(len(file)), tombstones)
		}
		coveredBytes, end := content.Dead.GetLength(), uint32(0)
		for _, entry := range content.Entries {
			span := entry.GetExtent()
			if span.Start < end || span.End > content.DataEnd || tombstones.Overlaps(span) || content.Dead.Overlaps(span) {
				t.Fatalf("entry %v overlaps another, a dead extent, or the end %d", span, content.DataEnd)
			}
			if len(content.FooterSpans) == 0 && !testSalt.IsIntactEntry(file[span.Start:span.End], entry) {
				t.Fatalf("scanned entry %v is not intact", span)
			}
			coveredBytes, end = coveredBytes+span.GetLength(), span.End
		}
		if coveredBytes != int64(content.DataEnd) || int(content.DataEnd) > len(file) {
			t.Fatalf("entries and dead extents cover %d bytes, data ends at %d, file at %d", coveredBytes, content.DataEnd, len(file))
		}
	})
}

func TestOneDamagedByteBesideBlankSectorsIsNoTornWrite(t *testing.T) {
	const offset = 100
	original := slices.Concat(makeRandomRecord(1000).Data, make([]byte, 3000), []byte{1}, make([]byte, 1000))
	for name, testCase := range map[string]struct {
		change   func(data []byte)
		expected bool
	}{
		"first byte":                {func(data []byte) { data[0] ^= 0xff }, true},
		"one of the zeros":          {func(data []byte) { data[2000] = 1 }, true},
		"last byte":                 {func(data []byte) { data[len(data)-1] = 0x80 }, true},
		"lost sector":               {func(data []byte) { clear(data[:SectorSize-offset]) }, false},
		"lost sector with one byte": {func(data []byte) { data[4000] = 0 }, false},
	} {
		data := slices.Clone(original)
		testCase.change(data)
		if actual := isDamagedData(data, offset, record.ComputeKey(original), crc32.Checksum(original, CRC32CTable)); actual != testCase.expected {
			t.Errorf("%s: isDamagedData = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
