package recovery

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// A salvage file has the bytes of a segment's lost gaps, so that the segment can be freed. The store never removes one.
// It is a sequence of offset in the segment (4 bytes), length (4) and data. The parts that are left out are zeros.
const SalvagePrefix = disk.DirectoryName + "/lost-"

// The errors of CheckLostData that a retry is unlikely to clear.
var (
	ErrRestored      = errors.New("a restored file has entries that are not indexed")
	ErrUnreadableGap = errors.New("a lost gap is unreadable")
)

// CheckLostData returns an error unless the lost data of source, and the file after its dataEnd, still have no intact entry. The operator may have
// restored the file since Open, and only the next Open indexes such entries.
func (r *Recovery) CheckLostData(source *catalog.Segment) (err error) {
	r.catalog.Mutex.RLock()
	lost, isRestored := source.GetGaps().Lost.Add(source.GetTruncated().Gaps.Lost...), source.IsRestored()
	dataEnd, removed := source.GetDataEnd(), source.GetTruncated().Tombstones
	r.catalog.Mutex.RUnlock()
	if len(lost) == 0 && !source.MayBeTruncated() {
		return nil
	} else if isRestored {
		return ErrRestored
	}
	file, err := r.disk.FS.Open(source.Name) // A cached handle would not show a replaced file.
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := uint32(min(info.Size, segment.MaxFileSize))
	tail := segment.ExtentSet{}.Append(segment.Extent{Start: dataEnd, End: size}).Subtract(removed)
	lost = lost.Subtract(segment.ExtentSet{}.Append(segment.Extent{Start: size, End: segment.MaxFileSize})) // The parser reads zeros there, which could complete a truncated entry.
	parser := segment.Parser{File: file, Salt: source.Salt}
	for _, gap := range lost.Add(tail...) {
		parser.HasReadError = false
		if parser.Scan(gap); parser.HasReadError && lost.Overlaps(gap) { // An unreadable footer keeps no file.
			return ErrUnreadableGap
		}
	}
	if len(parser.Entries) == 0 {
		return nil
	}
	r.catalog.MarkRestored(source)
	return ErrRestored
}

// HasRestoredData reports whether a file that was put back since Open is known to need the next Open. It never blocks.
func (r *Recovery) HasRestoredData() bool {
	r.catalog.Mutex.RLock()
	defer r.catalog.Mutex.RUnlock()
	return r.hasUnknownSegment.Load() || slices.ContainsFunc(r.catalog.GetSegments(), func(current *catalog.Segment) bool { return current.IsRestored() })
}

// CheckRestoredData looks for segment files and entries that Open did not find, and returns an error if that fails or HasRestoredData holds.
// A segment that is created or unlinked meanwhile can count as restored until the next call.
func (r *Recovery) CheckRestoredData() error {
	names, err := catalog.ListDirectory(r.disk.FS)
	if err != nil {
		return err
	}
	r.catalog.Mutex.RLock()
	r.hasUnknownSegment.Store(slices.ContainsFunc(names, func(name string) bool {
		_, _, isSegment := segment.ParseName(name)
		return isSegment && !slices.ContainsFunc(r.catalog.GetSegments(), func(current *catalog.Segment) bool { return current.Name == name })
	}))
	// The reloader indexes the entries of a segment with unreadable data.
	readable := slices.DeleteFunc(slices.Clone(r.catalog.GetSegments()), func(current *catalog.Segment) bool { return len(current.GetUnreadable()) > 0 })
	if r.catalog.Mutex.RUnlock(); r.HasRestoredData() {
		return ErrRestored
	}
	for _, current := range readable {
		if err := r.CheckLostData(current); err != nil {
			return err
		}
	}
	return nil
}

// ListMissingData returns the elements of ListLosses that only a restored file can undo. The caller must not modify them.
func (r *Recovery) ListMissingData() []string { return r.missingData }

// SalvageSegment saves the lost gaps of source, in a file of at most the result of measureMaxBytes, and adds them to its dead space.
func (r *Recovery) SalvageSegment(source *catalog.Segment, measureMaxBytes func() int64) error {
	lost := source.GetGaps().Lost // It is constant in a segment without unreadable data.
	if err := r.CheckLostData(source); err != nil {
		return err
	}
	err := r.files.UseFile(&source.File, func(file vfs.File) error { return r.writeSalvageFile(file, source.Salt, lost, measureMaxBytes) })
	if err == nil {
		r.catalog.CompleteSalvage(source, lost)
	}
	return err
}

// writeSalvageFile durably stores the data of source in lost, unless it is all zeros.
// The name depends on the content, so a repetition after a crash adds no file, and replaces none with other data.
func (r *Recovery) writeSalvageFile(source vfs.File, owner segment.Salt, lost segment.ExtentSet, measureMaxBytes func() int64) error {
	digest, sizeBytes := xxhash.New(), int64(0)
	err := encodeLostData(source, lost, func(encoded []byte) error {
		sizeBytes += int64(len(encoded))
		_, err := digest.Write(encoded)
		return err
	})
	if err != nil || sizeBytes == 0 {
		return err
	}
	if spareBytes := measureMaxBytes(); sizeBytes > spareBytes {
		return fmt.Errorf("%w: a salvage file needs %d bytes, and %d are spare", quota.ErrFull, sizeBytes, spareBytes)
	}
	name := fmt.Sprintf("%s%016x-%016x", SalvagePrefix, owner, digest.Sum64())
	previous, _ := r.disk.FS.Stat(name) // The quota has counted nothing if this fails.
	var output vfs.File
	err = r.account.RetryWithReserve(func() (err error) {
		output, err = r.disk.ReplaceFile(quota.PriorityReserve, name, sizeBytes, func(file vfs.File) error {
			var offset int64
			return encodeLostData(source, lost, func(encoded []byte) error {
				offset += int64(len(encoded))
				return cmp.Or(r.disk.CheckWritable(), r.disk.Write(file, encoded, offset-int64(len(encoded))))
			})
		})
		return err
	})
	if err != nil {
		return err
	}
	r.account.Release(previous.AllocatedBytes - vfs.RoundUp(sizeBytes))
	return output.Close()
}

// encodeLostData calls visit with the consecutive parts of the salvage file for lost, which may extend beyond the end of source.
func encodeLostData(source io.ReaderAt, lost segment.ExtentSet, visit func(encoded []byte) error) error {
	parser := segment.Parser{File: source}
	var encoded []byte
	for _, gap := range lost {
		for gap.GetLength() > 0 {
			content := parser.Read(segment.Extent{Start: gap.Start, End: gap.Start + uint32(min(gap.GetLength(), segment.BufferSize))})
			if parser.HasReadError {
				return ErrUnreadableGap
			}
			for encoded = encoded[:0]; len(content) > 0; {
				part := content[:min(len(content), int(vfs.BlockSize-gap.Start%vfs.BlockSize))]
				if bytes.Count(part, []byte{0}) < len(part) {
					encoded = append(byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, gap.Start), uint32(len(part))), part...)
				}
				content, gap.Start = content[len(part):], gap.Start+uint32(len(part))
			}
			if err := visit(encoded); err != nil {
				return err
			}
		}
	}
	return nil
}
