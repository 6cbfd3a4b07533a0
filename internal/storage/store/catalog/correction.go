package catalog

import (
	"bytes"

	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// maxCorrectionCount bounds the search for corrections in one log, each of which takes 49,000 checksums.
const maxCorrectionCount = 256

// findLogRecordKind returns false if encoded has the checksum of no kind.
func findLogRecordKind(encoded []byte) (logRecordKind, bool) {
	for kind := logTombstone; kind < logRecordKindCount; kind++ {
		if segment.Salt(byteOrder.Uint64(encoded[8:])).HasValidChecksum(encoded, uint32(kind)) {
			return kind, true
		}
	}
	return 0, false
}

// correctLogRecord returns the valid record that differs from damaged in one byte, or nil. Arbitrary bytes have one with a probability of 10^-15.
func correctLogRecord(damaged []byte) []byte {
	candidate := bytes.Clone(damaged)
	for index, original := range damaged {
		for value := range 256 {
			candidate[index] = byte(value)
			if _, isValid := findLogRecordKind(candidate); isValid {
				return candidate
			}
		}
		candidate[index] = original
	}
	return nil
}
