package store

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
)

// A salvage file has the bytes of a segment's lost gaps, so that the segment can be freed. The store never removes one.
// It is a sequence of offset in the segment (4 bytes), length (4) and data. The parts that are left out are zeros.
//
// Invariant: a lost gap becomes dead space only after its salvage file is durable.
const salvagePrefix = directoryName + "/lost-"

// The errors of CheckLostData that a retry is unlikely to clear.
var (
	errRestored      = errors.New("a restored file has entries that are not indexed")
	errUnreadableGap = errors.New("a lost gap is unreadable")
)

// checkLostData returns an error unless the lost data of source, and the file after its dataEnd, still have no intact entry. The operator may have
// restored the file since Open, and only the next Open indexes such entries.
func (r *Recovery) checkLostData(source *segment) (err error) {
	r.catalog.mutex.RLock()
	lost, isRestored := source.gaps.lost.add(source.truncated.gaps.lost...), source.isRestored
	dataEnd, removed := source.dataEnd, source.truncated.tombstones
	r.catalog.mutex.RUnlock()
	if len(lost) == 0 && !source.mayBeTruncated {
		return nil
	} else if isRestored {
		return errRestored
	}
	file, err := r.disk.fs.Open(source.name) // A cached handle would not show a replaced file.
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
	size := uint32(min(info.Size, maxFileSize))
	tail := extentSet{}.append(extent{dataEnd, size}).subtract(removed)
	lost = lost.subtract(extentSet{}.append(extent{size, maxFileSize})) // The parser reads zeros there, which could complete a truncated entry.
	parser := segmentParser{file: file, salt: source.salt}
	for _, gap := range lost.add(tail...) {
		parser.hasReadError = false
		if parser.scan(gap); parser.hasReadError && lost.overlaps(gap) { // An unreadable footer keeps no file.
			return errUnreadableGap
		}
	}
	if len(parser.entries) == 0 {
		return nil
	}
	r.catalog.markRestored(source)
	return errRestored
}

// HasRestoredData reports whether a file that was put back since Open is known to need the next Open. It never blocks.
func (r *Recovery) HasRestoredData() bool {
	r.catalog.mutex.RLock()
	defer r.catalog.mutex.RUnlock()
	return r.hasUnknownSegment.Load() || slices.ContainsFunc(r.catalog.segments, func(current *segment) bool { return current.isRestored })
}

// CheckRestoredData looks for segment files and entries that Open did not find, and returns an error if that fails or HasRestoredData holds.
// A segment that is created or unlinked meanwhile can count as restored until the next call.
func (r *Recovery) CheckRestoredData() error {
	names, err := listDirectory(r.disk.fs)
	if err != nil {
		return err
	}
	r.catalog.mutex.RLock()
	r.hasUnknownSegment.Store(slices.ContainsFunc(names, func(name string) bool {
		_, _, isSegment := parseSegmentName(name)
		return isSegment && !slices.ContainsFunc(r.catalog.segments, func(current *segment) bool { return current.name == name })
	}))
	// The reloader indexes the entries of a segment with unreadable data.
	readable := slices.DeleteFunc(slices.Clone(r.catalog.segments), func(current *segment) bool { return len(current.unreadable) > 0 })
	if r.catalog.mutex.RUnlock(); r.HasRestoredData() {
		return errRestored
	}
	for _, current := range readable {
		if err := r.checkLostData(current); err != nil {
			return err
		}
	}
	return nil
}

// ListMissingData returns the elements of ListLosses that only a restored file can undo. The caller must not modify them.
func (r *Recovery) ListMissingData() []string { return r.missingData }

// salvageSegment saves the lost gaps of source, in a file of at most the result of measureMaxBytes, and adds them to its dead space.
func (r *Recovery) salvageSegment(source *segment, measureMaxBytes func() int64) error {
	lost := source.gaps.lost // It is constant in a segment without unreadable data.
	if err := r.checkLostData(source); err != nil {
		return err
	}
	err := r.files.useFile(&source.segmentFile, func(file vfs.File) error { return r.writeSalvageFile(file, source.salt, lost, measureMaxBytes) })
	if err == nil {
		r.catalog.completeSalvage(source, lost)
	}
	return err
}

// writeSalvageFile durably stores the data of source in lost, unless it is all zeros.
// The name depends on the content, so a repetition after a crash adds no file, and replaces none with other data.
func (r *Recovery) writeSalvageFile(source vfs.File, owner salt, lost extentSet, measureMaxBytes func() int64) error {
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
	name := fmt.Sprintf("%s%016x-%016x", salvagePrefix, owner, digest.Sum64())
	previous, _ := r.disk.fs.Stat(name) // The quota has counted nothing if this fails.
	var output vfs.File
	err = r.account.RetryWithReserve(func() (err error) {
		output, err = r.disk.replaceFile(quota.PriorityReserve, name, sizeBytes, func(file vfs.File) error {
			var offset int64
			return encodeLostData(source, lost, func(encoded []byte) error {
				offset += int64(len(encoded))
				return cmp.Or(r.disk.checkWritable(), r.disk.write(file, encoded, offset-int64(len(encoded))))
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
func encodeLostData(source io.ReaderAt, lost extentSet, visit func(encoded []byte) error) error {
	parser := segmentParser{file: source}
	var encoded []byte
	for _, gap := range lost {
		for gap.getLength() > 0 {
			content := parser.read(extent{gap.start, gap.start + uint32(min(gap.getLength(), bufferSize))})
			if parser.hasReadError {
				return errUnreadableGap
			}
			for encoded = encoded[:0]; len(content) > 0; {
				part := content[:min(len(content), int(vfs.BlockSize-gap.start%vfs.BlockSize))]
				if bytes.Count(part, []byte{0}) < len(part) {
					encoded = append(byteOrder.AppendUint32(byteOrder.AppendUint32(encoded, gap.start), uint32(len(part))), part...)
				}
				content, gap.start = content[len(part):], gap.start+uint32(len(part))
			}
			if err := visit(encoded); err != nil {
				return err
			}
		}
	}
	return nil
}
