package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/batchhash"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// EncodeSizes returns the header of a record batch, which is the big-endian 32-bit size of each record. The body is their bytes.
func EncodeSizes(entries []record.Entry) []byte {
	header := make([]byte, 0, 4*len(entries))
	for _, entry := range entries {
		header = binary.BigEndian.AppendUint32(header, entry.Size)
	}
	return header
}

// DecodeRecords returns the records of a batch in key order. It computes their keys, and does not copy their bytes.
func DecodeRecords(batch transport.Message) ([]record.Record, error) {
	if len(batch.Header)%4 != 0 || len(batch.Header) > 4*MaxListCount {
		return nil, fmt.Errorf("batch header of %d bytes is not at most %d sizes", len(batch.Header), MaxListCount)
	}
	contents, body := make([][]byte, 0, len(batch.Header)/4), batch.Body
	for encodedSize := range slices.Chunk(batch.Header, 4) {
		size := binary.BigEndian.Uint32(encodedSize)
		if uint64(size) > uint64(len(body)) {
			return nil, fmt.Errorf("record at index %d has size %d, but %d bytes remain", len(contents), size, len(body))
		}
		contents, body = append(contents, body[:size:size]), body[size:]
	}
	records := make([]record.Record, len(contents))
	for index, key := range batchhash.NewSHA256().ComputeSums(contents) {
		records[index] = record.Record{Key: key, Data: contents[index]}
	}
	slices.SortFunc(records, func(a, b record.Record) int { return a.Key.Compare(b.Key) })
	return slices.CompactFunc(records, func(a, b record.Record) bool { return a.Key == b.Key }), nil
}
