package store

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// The mirror repeats the tombstone log at the same offsets, and restores its damaged records. It is written after
// the log's fsync, and without one. Any part of it may be missing, and no failure to write it is an error.
const mirrorName = directoryName + "/tombstones-mirror"

func isValidLogRecord(encoded []byte) bool {
	_, isValid := findLogRecordKind(encoded)
	return isValid
}

// isMirrorOf returns false if mirror and log have different valid records at one offset.
func isMirrorOf(mirror, log []byte) bool {
	for offset := 0; offset+tombstoneSize <= min(len(mirror), len(log)); offset += tombstoneSize {
		mirrored, logged := mirror[offset:][:tombstoneSize], log[offset:][:tombstoneSize]
		if !bytes.Equal(mirrored, logged) && isValidLogRecord(mirrored) && isValidLogRecord(logged) {
			return false
		}
	}
	return true
}

// restoreLog returns a copy of the whole records of log, with those of mirror in place of the invalid ones.
func restoreLog(log, mirror []byte) []byte {
	restored := bytes.Clone(log[:len(log)-len(log)%tombstoneSize])
	if !isMirrorOf(mirror, log) {
		return restored
	}
	for offset := 0; offset+tombstoneSize <= min(len(mirror), len(log)); offset += tombstoneSize {
		if mirrored := mirror[offset:][:tombstoneSize]; !bytes.HasPrefix(log[offset:], mirrored) && isValidLogRecord(mirrored) {
			copy(restored[offset:], mirrored)
		}
	}
	return restored
}

// logFiles is the bytes of the log and of its mirror, and the result of restoreLog.
type logFiles struct {
	log, mirror, restored []byte
	// allocatedBytes and hasReadError concern the log.
	allocatedBytes int64
	hasReadError   bool
}

func readLogFiles(filesystem vfs.FS, logFile vfs.File) (logFiles, error) {
	info, err := logFile.Stat()
	parser := segmentParser{file: logFile}
	log := parser.read(extent{0, uint32(min(info.Size, maxFileSize))})
	mirror, _ := vfs.ReadFile(filesystem, mirrorName) // What is unreadable restores nothing.
	return logFiles{log, mirror, restoreLog(log, mirror), info.AllocatedBytes, parser.hasReadError}, err
}

func (f logFiles) parse() logContent {
	content := parseLog(f.log, f.restored)
	content.hasReadError = f.hasReadError
	return content
}

// writeMirror writes encoded, which is durable in the log at offset. The caller holds the log's mutex.
func (c *Catalog) writeMirror(encoded []byte, offset int64) {
	file, err := c.disk.fs.Open(mirrorName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = c.disk.create(mirrorName)
	}
	if err == nil {
		_ = errors.Join(c.disk.write(file, encoded, offset), file.Close()) // An I/O error is sticky.
	}
}

// removeMirror unlinks the mirror, unless its inode is damaged, in which case no Open can read it either.
func (c *Catalog) removeMirror() error {
	if _, err := vfs.RetryLookup(c.disk.fs.Stat, mirrorName); isFileFault(err) {
		return nil
	}
	return c.disk.remove(mirrorName)
}

// recoverMirror makes the mirror, which has the bytes actual, equal to expected.
func (c *Catalog) recoverMirror(actual, expected []byte) {
	if bytes.Equal(actual, expected) || c.disk.getFailure() != nil {
		return
	}
	if len(actual) <= len(expected) || c.removeMirror() == nil && c.disk.syncDirectory() == nil {
		c.writeMirror(expected, 0)
	}
}
