package checkpointlog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// The file is a sequence of batches. Each has a batchHeader, the key lists, and an index, which is a CBOR array of entry.

const (
	formatVersion   = 1
	batchHeaderSize = 4 + 4 + 8 + sha256.Size
)

// batchHeader is encoded in big-endian order.
type batchHeader struct {
	Version, IndexBytes uint32
	ListBytes           int64
	// Checksum is the result of computeChecksum.
	Checksum [sha256.Size]byte
}

// computeChecksum includes the authority, so that the file of another network has no valid batch.
func computeChecksum(authority identity.PublicKey, index []byte) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat(authority[:], index))
}

// entry describes one checkpoint.
type entry struct {
	_        struct{} `cbor:",toarray"`
	Coverage cellreport.Coverage
	// Fingerprint is the SHA-256 of the key list, which is the ascending keys.
	Fingerprint [sha256.Size]byte
	// The list has ListBytes at ListOffset of the file. Both are zero if it was not saved.
	ListOffset, ListBytes int64
}

func (e *entry) hasList() bool { return e.ListOffset != 0 }

// estimateBytes returns about the space of e and its list in the file.
func (e *entry) estimateBytes() int64 {
	const fixedBytes, tenureBytes = 128, 40
	return fixedBytes + tenureBytes*int64(len(e.Coverage.Evicted)) + e.ListBytes
}

// readList returns the encoded key list of e, which has one.
func (e *entry) readList(file io.ReaderAt) ([]byte, error) {
	list := make([]byte, e.ListBytes)
	if _, err := io.ReadFull(io.NewSectionReader(file, e.ListOffset, e.ListBytes), list); err != nil {
		return nil, fmt.Errorf("read the key list at offset %d: %w", e.ListOffset, wrapReadError(err))
	}
	if sha256.Sum256(list) != e.Fingerprint {
		return nil, fmt.Errorf("the key list at offset %d does not match its fingerprint", e.ListOffset)
	}
	return list, nil
}

func encodeKeys(keys []record.Key) []byte {
	list := make([]byte, 0, len(keys)*record.KeySize)
	for index := range keys {
		list = append(list, keys[index][:]...)
	}
	return list
}

// decodeKeys returns the keys of list that are within bounds.
func decodeKeys(list []byte, bounds record.Range) (keys []record.Key) {
	for ; len(list) >= record.KeySize; list = list[record.KeySize:] {
		if key := record.Key(list); bounds.Contains(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// readBatch returns the entries of the batch at offset of a file with size bytes, and the offset of the next batch.
func readBatch(file io.ReaderAt, authority identity.PublicKey, offset, size int64) (entries []entry, end int64, err error) {
	var header batchHeader
	if err := binary.Read(io.NewSectionReader(file, offset, batchHeaderSize), binary.BigEndian, &header); err != nil {
		return nil, 0, fmt.Errorf("read the header: %w", wrapReadError(err))
	}
	if header.Version != formatVersion {
		return nil, 0, fmt.Errorf("format version is %d, expected %d", header.Version, formatVersion)
	}
	indexBytes, remainingBytes := int64(header.IndexBytes), size-offset-batchHeaderSize
	if header.ListBytes < 0 || header.ListBytes > remainingBytes-indexBytes {
		return nil, 0, fmt.Errorf("lists of %d and an index of %d bytes exceed the remaining %d", header.ListBytes, indexBytes, remainingBytes)
	}
	index, indexOffset := make([]byte, indexBytes), offset+batchHeaderSize+header.ListBytes
	if _, err := io.ReadFull(io.NewSectionReader(file, indexOffset, indexBytes), index); err != nil {
		return nil, 0, fmt.Errorf("read the index: %w", wrapReadError(err))
	}
	if computeChecksum(authority, index) != header.Checksum {
		return nil, 0, fmt.Errorf("the index at offset %d is damaged, or is from another network", indexOffset)
	}
	if err := cbor.Unmarshal(index, &entries); err != nil {
		return nil, 0, fmt.Errorf("decode the index: %w", err)
	}
	for _, next := range entries {
		if !next.Coverage.Keys.IsValid() || min(next.ListOffset, next.ListBytes) < 0 || next.ListBytes > indexOffset-next.ListOffset {
			return nil, 0, fmt.Errorf("the checkpoint with %d bytes at offset %d is invalid", next.ListBytes, next.ListOffset)
		}
	}
	return entries, indexOffset + indexBytes, nil
}

// batchWriter writes one batch at start.
type batchWriter struct {
	file             io.WriterAt
	start, listBytes int64
	// omitsLists saves only the fingerprints.
	omitsLists bool
	entries    []entry
}

// add appends a checkpoint. list is nil if added has none.
func (w *batchWriter) add(added entry, list []byte) error {
	added.ListOffset, added.ListBytes = 0, 0
	if list != nil && (!w.omitsLists || len(list) == 0) {
		added.ListOffset, added.ListBytes = w.start+batchHeaderSize+w.listBytes, int64(len(list))
	}
	w.entries, w.listBytes = append(w.entries, added), w.listBytes+added.ListBytes
	if added.ListBytes == 0 {
		return nil
	}
	_, err := w.file.WriteAt(list, added.ListOffset)
	return err
}

// finish writes the index and the header, and returns the offset of the next batch.
func (w *batchWriter) finish(authority identity.PublicKey) (end int64, err error) {
	index, err := cbor.Marshal(w.entries)
	if err != nil {
		return 0, err
	}
	indexOffset := w.start + batchHeaderSize + w.listBytes
	if _, err := w.file.WriteAt(index, indexOffset); err != nil {
		return 0, err
	}
	header := batchHeader{formatVersion, uint32(len(index)), w.listBytes, computeChecksum(authority, index)}
	return indexOffset + int64(len(index)), binary.Write(io.NewOffsetWriter(w.file, w.start), binary.BigEndian, header)
}
