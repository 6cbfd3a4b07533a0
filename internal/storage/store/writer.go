package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// segmentWriter appends entries to a file.
type segmentWriter struct {
	disk    *disk
	file    vfs.File
	segment *segmentFile
	// entries lists everything written, for the footer.
	entries []indexEntry
	// prefillBytes is how far beyond its entries a small append extends the file with zeros, which end at prefilledEnd.
	prefillBytes int64
	prefilledEnd int64
}

// getStoredBytes returns the space that a record of size bytes takes in a sealed segment.
func getStoredBytes(size int) int64 { return entryHeaderSize + int64(size) + footerItemSize + 1 }

// computeSealedBytes returns the size of a sealed segment with count entries that take dataBytes.
func computeSealedBytes(dataBytes, count int64) int64 {
	return vfs.RoundUp(dataBytes) + (count+footerItemsPerBlock-1)/footerItemsPerBlock*vfs.BlockSize
}

// writeRecords appends records and makes them durable. After an error, the writer is as it was before the call.
func (w *segmentWriter) writeRecords(records []record.Record) error {
	oldCount, oldEnd := len(w.entries), w.getEnd()
	err := w.writeEntries(records)
	if err == nil {
		err = w.padShortFile()
	}
	if err == nil {
		w.prefill(int64(w.getEnd() - oldEnd))
		err = w.disk.sync(w.file)
	}
	if err != nil {
		// Remove the partial write, which must not bring back a key that is stored elsewhere and removed later.
		w.entries, w.prefilledEnd = w.entries[:oldCount], 0
		if w.disk.getFailure() == nil {
			err = cmp.Or(w.disk.truncate(w.file, int64(w.getEnd())), err)
		}
	}
	return err
}

// padShortFile extends the file beyond one block on a filesystem that may be btrfs.
// That keeps a shorter file in its metadata, whose cache no read bypasses.
func (w *segmentWriter) padShortFile() error {
	if w.disk.fs.CanPunchHoles() || max(int64(w.getEnd()), w.prefilledEnd) > vfs.BlockSize {
		return nil
	}
	w.prefilledEnd = 2 * vfs.BlockSize
	return w.disk.modify(func() error { return w.file.Truncate(w.prefilledEnd) })
}

// prefill writes zeros ahead after a small append that has grown the file. The next appends then change neither the file's size
// nor its extents, and their fsyncs write no metadata. See journal/decisions/disk-operations.md.
func (w *segmentWriter) prefill(appendedBytes int64) {
	const minAppendCount = 4
	end := int64(w.getEnd())
	if end <= w.prefilledEnd || minAppendCount*appendedBytes > w.prefillBytes {
		return
	}
	w.prefilledEnd = vfs.RoundDown(end + w.prefillBytes)
	useBuffer(w.prefilledEnd-end, func(zeros []byte) {
		clear(zeros)
		_ = w.disk.write(w.file, zeros, end) // A lack of space only costs speed, and any other failure is sticky.
	})
}

// preallocate empties the file and reserves the space of entries, so that they lie together whatever else is being written.
// That includes the footer, because XFS keeps spare blocks after a preallocated file that a write has extended.
func (w *segmentWriter) preallocate(entries []indexEntry) error {
	count := int64(len(entries))
	fileBytes := computeSealedBytes(sumSizes(entries)+count*entryHeaderSize, count)
	err := w.disk.modify(func() error {
		if w.prefilledEnd > 0 {
			if err := w.file.Truncate(0); err != nil {
				return err
			}
		}
		w.prefilledEnd = fileBytes
		return w.file.Allocate(w.prefilledEnd)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (w *segmentWriter) getEnd() uint32 { return getSpan(w.entries).end }

// writeEntries appends records without making them durable.
func (w *segmentWriter) writeEntries(records []record.Record) (err error) {
	if len(w.entries)+len(records) > cap(w.entries) {
		w.entries = slices.Grow(w.entries, max(len(records), len(w.entries))) // append would grow a large slice by only a quarter.
	}
	size := int64(entryHeaderSize)
	for _, stored := range records {
		size += entryHeaderSize + int64(len(stored.Data))
	}
	useBuffer(min(size, bufferSize), func(buffer []byte) { err = w.writeBuffered(records, buffer[:0]) })
	return err
}

// writeBuffered coalesces entries in buffer, which always keeps room for a header. Data that does not fit is written directly.
func (w *segmentWriter) writeBuffered(records []record.Record, buffer []byte) error {
	bufferOffset := int64(w.getEnd())
	for index, stored := range records {
		entry := indexEntry{stored.Key, newLocation(w.segment.id, w.getEnd(), uint32(len(stored.Data)))}
		w.entries = append(w.entries, entry)
		buffer = w.segment.salt.appendEntryHeader(buffer, entry.offset, stored)
		isBuffered := len(buffer)+len(stored.Data)+entryHeaderSize <= cap(buffer)
		if isBuffered {
			if buffer = append(buffer, stored.Data...); index < len(records)-1 {
				continue
			}
		}
		err := w.disk.write(w.file, buffer, bufferOffset)
		if err == nil && !isBuffered {
			err = w.disk.write(w.file, stored.Data, bufferOffset+int64(len(buffer)))
		}
		if err != nil {
			return err
		}
		buffer, bufferOffset = buffer[:0], int64(w.getEnd())
	}
	return nil
}

// writeFooter lists the entries outside dead after the data, and returns the span of each footer block. It is the
// writer's last call. It does not fsync: recovery scans whatever data a missing or torn footer fails to list.
func (w *segmentWriter) writeFooter(dead extentSet) ([]extent, error) {
	dataEnd := w.getEnd()
	w.entries = slices.DeleteFunc(w.entries, func(entry indexEntry) bool { return dead.overlaps(entry.getExtent()) })
	footer, spans := w.segment.salt.encodeFooter(w.entries, dataEnd)
	fileBytes := vfs.RoundUp(int64(dataEnd)) + int64(len(footer))
	if w.prefilledEnd > fileBytes { // The footer must end the file.
		if err := w.disk.modify(func() error { return w.file.Truncate(int64(dataEnd)) }); err != nil {
			return nil, err
		}
	}
	if err := w.disk.write(w.file, footer, vfs.RoundUp(int64(dataEnd))); err != nil {
		return nil, err
	}
	if len(footer) > 0 && w.prefilledEnd != fileBytes {
		// XFS keeps spare blocks after a file that has grown. The footer is complete whether or not they are freed, and an I/O error is sticky.
		_ = w.disk.modify(func() error { return w.file.Truncate(fileBytes) })
	}
	return spans, nil
}
