// Package inputfile reads a command's input files, and detects one that changes meanwhile. The bytes of such a read
// may be a state that the file never had.
package inputfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// ErrChanged reports a file that was modified while it was read.
var ErrChanged = errors.New("the file changed while it was read; try again when nothing writes to it")

// FilesystemClass states what this kernel knows about the writes to a filesystem.
type FilesystemClass int

const (
	// FilesystemShared may have writers that the kernel does not see, such as those on a server, and its caches may hide their writes.
	FilesystemShared FilesystemClass = iota
	// FilesystemLocal has only local writers, but a write may leave no timestamp, as one to a mapped page of tmpfs does.
	FilesystemLocal
	// FilesystemTimestamped sets the change time at each write, except at one to a mapped page that is already dirty.
	FilesystemTimestamped
)

// settleDuration is how long after a file's last timestamp a write may leave no new one, as timestamps are rounded.
// It also keeps protectMappedPages from writing back a file that the kernel is about to write back.
const settleDuration = time.Minute

// checkIntervalBytes is how often a Reader checks the metadata before the end, so that a large file fails early.
const checkIntervalBytes = 16 << 20

// metadata is what a write to a file usually changes. The times are in Unix nanoseconds.
type metadata struct{ size, modificationTime, changeTime int64 }

type verdict int

const (
	verdictUnchanged verdict = iota
	verdictChanged
	// verdictUndecided needs a second read.
	verdictUndecided
)

// compareMetadata decides whether a file has changed during a read that started at startTime. A new change time alone
// may come from a new link or mode, or from a writer that has restored the modification time.
func compareMetadata(before, after metadata, startTime time.Time) verdict {
	switch {
	case before.size != after.size || before.modificationTime != after.modificationTime:
		return verdictChanged
	case before.changeTime != after.changeTime || after.changeTime > startTime.Add(-settleDuration).UnixNano():
		return verdictUndecided
	}
	return verdictUnchanged
}

// useDescriptor replaces Fd, which would change the blocking mode of file.
func useDescriptor(file *os.File, use func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := connection.Control(func(descriptor uintptr) { err = use(int(descriptor)) })
	return errors.Join(controlErr, err)
}

func readMetadata(file *os.File) (_ metadata, status unix.Stat_t, err error) {
	if err := useDescriptor(file, func(descriptor int) error { return unix.Fstat(descriptor, &status) }); err != nil {
		return metadata{}, status, fmt.Errorf("stat %q: %w", file.Name(), err)
	}
	return metadata{status.Size, status.Mtim.Nano(), status.Ctim.Nano()}, status, nil
}

type reader struct {
	file      *os.File
	before    metadata
	startTime time.Time
	class     FilesystemClass
	// trustsTimestamps is set if every write since startTime changes them.
	trustsTimestamps bool
	// digest covers the readBytes that Read has returned.
	digest    xxhash.Digest
	readBytes int64
	// err, once set, is the result of every Read.
	err error
}

// NewReader returns a reader of file from its current offset. For a regular file, it returns io.EOF only if the file has not changed
// since this call, and otherwise an error that wraps ErrChanged. It reads a file twice if that was changed in the last minute,
// or unless it is on a FilesystemTimestamped.
func NewReader(file *os.File) io.Reader { return newReaderAt(file, time.Now()) }

func newReaderAt(file *os.File, startTime time.Time) io.Reader {
	before, status, err := readMetadata(file)
	if err == nil && status.Mode&unix.S_IFMT != unix.S_IFREG {
		return file
	}
	r := &reader{file: file, before: before, startTime: startTime, err: err}
	if err == nil {
		r.err = useDescriptor(file, func(descriptor int) error {
			r.class = classifyDevice(descriptor, uint64(status.Dev)) //nolint:unconvert // It is an int32 on macOS.
			isSettled := compareMetadata(before, before, startTime) == verdictUnchanged
			r.trustsTimestamps = r.class == FilesystemTimestamped && isSettled && protectMappedPages(descriptor) == nil
			return nil
		})
	}
	r.digest.Reset()
	return r
}

func (r *reader) Read(destination []byte) (count int, _ error) {
	if r.err != nil {
		return 0, r.err
	}
	count, r.err = r.file.Read(destination)
	_, _ = r.digest.Write(destination[:count]) // It never fails.
	r.readBytes += int64(count)
	isEnd := r.err == io.EOF //nolint:errorlint // Read returns it unwrapped.
	if isEnd || r.readBytes%checkIntervalBytes < int64(count) {
		if err := r.checkUnchanged(isEnd); err != nil {
			count, r.err = 0, err
		}
	}
	return count, r.err
}

func (r *reader) checkUnchanged(isEnd bool) error {
	after, _, err := readMetadata(r.file)
	if err != nil {
		return err
	}
	result := compareMetadata(r.before, after, r.startTime)
	if result == verdictUnchanged && !r.trustsTimestamps {
		result = verdictUndecided
	}
	if result == verdictUndecided && isEnd {
		if result, err = r.compareSecondRead(); err != nil {
			return err
		}
	}
	if result == verdictChanged {
		return fmt.Errorf("%q: %w", r.file.Name(), ErrChanged)
	}
	return nil
}

func (r *reader) compareSecondRead() (verdict, error) {
	endOffset, err := r.file.Seek(0, io.SeekCurrent)
	if err == nil && r.class == FilesystemShared {
		err = useDescriptor(r.file, dropCachedPages)
	}
	if err != nil {
		return verdictUndecided, err
	}
	digest, buffer := xxhash.New(), make([]byte, min(r.readBytes+1, 256<<10))
	if _, err := io.CopyBuffer(digest, io.NewSectionReader(r.file, endOffset-r.readBytes, r.readBytes), buffer); err != nil {
		return verdictUndecided, err
	}
	if digest.Sum64() != r.digest.Sum64() {
		return verdictChanged, nil
	}
	return verdictUnchanged, nil
}
