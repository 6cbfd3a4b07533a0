package segment

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
)

// Writer appends entries to a file.
type Writer struct {
	Disk    *disk.Disk
	File    vfs.File
	Segment *File
	// Entries lists everything written, for the footer.
	Entries []Entry
	// PrefillBytes is how far beyond its entries a small append extends the file with zeros, which end at prefilledEnd.
	PrefillBytes int64
	prefilledEnd int64
}

// GetStoredBytes returns the space that a record of size bytes takes in a sealed segment.
func GetStoredBytes(size int) int64 { return EntryHeaderSize + int64(size) + FooterItemSize + 1 }

// ComputeSealedBytes returns the size of a sealed segment with count entries that take dataBytes.
func ComputeSealedBytes(dataBytes, count int64) int64 {
	return vfs.RoundUp(dataBytes) + (count+FooterItemsPerBlock-1)/FooterItemsPerBlock*vfs.BlockSize
}

// WriteRecords appends records and makes them durable. After an error, the writer is as it was before the call.
func (w *Writer) WriteRecords(records []record.Record) error {
	oldCount, oldEnd := len(w.Entries), w.GetEnd()
	err := w.WriteEntries(records)
	if err == nil {
		err = w.padShortFile()
	}
	if err == nil {
		w.prefill(int64(w.GetEnd() - oldEnd))
		err = w.Disk.Sync(w.File)
	}
	if err != nil {
		// Remove the partial write, which must not bring back a key that is stored elsewhere and removed later.
		w.Entries, w.prefilledEnd = w.Entries[:oldCount], 0
		if w.Disk.GetFailure() == nil {
			err = cmp.Or(w.Disk.Truncate(w.File, int64(w.GetEnd())), err)
		}
	}
	return err
}

// padShortFile extends the file beyond one block on a filesystem that may be btrfs.
// That keeps a shorter file in its metadata, whose cache no read bypasses.
func (w *Writer) padShortFile() error {
	if w.Disk.FS.CanPunchHoles() || max(int64(w.GetEnd()), w.prefilledEnd) > vfs.BlockSize {
		return nil
	}
	w.prefilledEnd = 2 * vfs.BlockSize
	return w.Disk.Modify(func() error { return w.File.Truncate(w.prefilledEnd) })
}

// prefill writes zeros ahead after a small append that has grown the file. The next appends then change neither the file's size
// nor its extents, and their fsyncs write no metadata. See journal/decisions/disk-operations.md.
func (w *Writer) prefill(appendedBytes int64) {
	const minAppendCount = 4
	end := int64(w.GetEnd())
	if end <= w.prefilledEnd || minAppendCount*appendedBytes > w.PrefillBytes {
		return
	}
	w.prefilledEnd = vfs.RoundDown(end + w.PrefillBytes)
	UseBuffer(w.prefilledEnd-end, func(zeros []byte) {
		clear(zeros)
		_ = w.Disk.Write(w.File, zeros, end) // A lack of space only costs speed, and any other failure is sticky.
	})
}

// Preallocate empties the file and reserves the space of entries, so that they lie together whatever else is being written.
// That includes the footer, because XFS keeps spare blocks after a preallocated file that a write has extended.
func (w *Writer) Preallocate(entries []Entry) error {
	count := int64(len(entries))
	fileBytes := ComputeSealedBytes(SumSizes(entries)+count*EntryHeaderSize, count)
	err := w.Disk.Modify(func() error {
		if w.prefilledEnd > 0 {
			if err := w.File.Truncate(0); err != nil {
				return err
			}
		}
		w.prefilledEnd = fileBytes
		return w.File.Allocate(w.prefilledEnd)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

func (w *Writer) GetEnd() uint32 { return GetSpan(w.Entries).End }

// WriteEntries appends records without making them durable.
func (w *Writer) WriteEntries(records []record.Record) (err error) {
	if len(w.Entries)+len(records) > cap(w.Entries) {
		w.Entries = slices.Grow(w.Entries, max(len(records), len(w.Entries))) // append would grow a large slice by only a quarter.
	}
	size := int64(EntryHeaderSize)
	for _, stored := range records {
		size += EntryHeaderSize + int64(len(stored.Data))
	}
	UseBuffer(min(size, BufferSize), func(buffer []byte) { err = w.writeBuffered(records, buffer[:0]) })
	return err
}

// writeBuffered coalesces entries in buffer, which always keeps room for a header. Data that does not fit is written directly.
func (w *Writer) writeBuffered(records []record.Record, buffer []byte) error {
	bufferOffset := int64(w.GetEnd())
	for index, stored := range records {
		entry := Entry{stored.Key, NewLocation(w.Segment.ID, w.GetEnd(), uint32(len(stored.Data)))}
		w.Entries = append(w.Entries, entry)
		buffer = w.Segment.Salt.AppendEntryHeader(buffer, entry.Offset, stored)
		isBuffered := len(buffer)+len(stored.Data)+EntryHeaderSize <= cap(buffer)
		if isBuffered {
			if buffer = append(buffer, stored.Data...); index < len(records)-1 {
				continue
			}
		}
		err := w.Disk.Write(w.File, buffer, bufferOffset)
		if err == nil && !isBuffered {
			err = w.Disk.Write(w.File, stored.Data, bufferOffset+int64(len(buffer)))
		}
		if err != nil {
			return err
		}
		buffer, bufferOffset = buffer[:0], int64(w.GetEnd())
	}
	return nil
}

// WriteFooter lists the entries outside dead after the data, and returns the span of each footer block. It is the
// writer's last call. It does not fsync: recovery scans whatever data a missing or torn footer fails to list.
func (w *Writer) WriteFooter(dead ExtentSet) ([]Extent, error) {
	dataEnd := w.GetEnd()
	w.Entries = slices.DeleteFunc(w.Entries, func(entry Entry) bool { return dead.Overlaps(entry.GetExtent()) })
	footer, spans := w.Segment.Salt.encodeFooter(w.Entries, dataEnd)
	fileBytes := vfs.RoundUp(int64(dataEnd)) + int64(len(footer))
	if w.prefilledEnd > fileBytes { // The footer must end the file.
		if err := w.Disk.Modify(func() error { return w.File.Truncate(int64(dataEnd)) }); err != nil {
			return nil, err
		}
	}
	if err := w.Disk.Write(w.File, footer, vfs.RoundUp(int64(dataEnd))); err != nil {
		return nil, err
	}
	if len(footer) > 0 && w.prefilledEnd != fileBytes {
		// XFS keeps spare blocks after a file that has grown. The footer is complete whether or not they are freed, and an I/O error is sticky.
		_ = w.Disk.Modify(func() error { return w.File.Truncate(fileBytes) })
	}
	return spans, nil
}
