package catalog

import (
	"bytes"
	"errors"
	"io/fs"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// The mirror repeats the tombstone log at the same offsets, and restores its damaged records. It is written after
// the log's fsync, and without one. Any part of it may be missing, and no failure to write it is an error.
const MirrorName = disk.DirectoryName + "/tombstones-mirror"

func isValidLogRecord(encoded []byte) bool {
	_, isValid := findLogRecordKind(encoded)
	return isValid
}

// isMirrorOf returns false if mirror and log have different valid records at one offset.
func isMirrorOf(mirror, log []byte) bool {
	for offset := 0; offset+TombstoneSize <= min(len(mirror), len(log)); offset += TombstoneSize {
		mirrored, logged := mirror[offset:][:TombstoneSize], log[offset:][:TombstoneSize]
		if !bytes.Equal(mirrored, logged) && isValidLogRecord(mirrored) && isValidLogRecord(logged) {
			return false
		}
	}
	return true
}

// restoreLog returns a copy of the whole records of log, with those of mirror in place of the invalid ones.
func restoreLog(log, mirror []byte) []byte {
	restored := bytes.Clone(log[:len(log)-len(log)%TombstoneSize])
	if !isMirrorOf(mirror, log) {
		return restored
	}
	for offset := 0; offset+TombstoneSize <= min(len(mirror), len(log)); offset += TombstoneSize {
		if mirrored := mirror[offset:][:TombstoneSize]; !bytes.HasPrefix(log[offset:], mirrored) && isValidLogRecord(mirrored) {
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
	parser := segment.Parser{File: logFile}
	log := parser.Read(segment.Extent{Start: 0, End: uint32(min(info.Size, segment.MaxFileSize))})
	mirror, _ := vfs.ReadFile(filesystem, MirrorName) // What is unreadable restores nothing.
	return logFiles{log, mirror, restoreLog(log, mirror), info.AllocatedBytes, parser.HasReadError}, err
}

func (f logFiles) parse() LogContent {
	content := parseLog(f.log, f.restored)
	content.hasReadError = f.hasReadError
	return content
}

// writeMirror writes encoded, which is durable in the log at offset. The caller holds the log's mutex.
func (c *Catalog) writeMirror(encoded []byte, offset int64) {
	file, err := c.disk.FS.Open(MirrorName)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = c.disk.Create(MirrorName)
	}
	if err == nil {
		_ = errors.Join(c.disk.Write(file, encoded, offset), file.Close()) // An I/O error is sticky.
	}
}

// removeMirror unlinks the mirror, unless its inode is damaged, in which case no Open can read it either.
func (c *Catalog) removeMirror() error {
	if _, err := vfs.RetryLookup(c.disk.FS.Stat, MirrorName); disk.IsFileFault(err) {
		return nil
	}
	return c.disk.Remove(MirrorName)
}

// recoverMirror makes the mirror, which has the bytes actual, equal to expected.
func (c *Catalog) recoverMirror(actual, expected []byte) {
	if bytes.Equal(actual, expected) || c.disk.GetFailure() != nil {
		return
	}
	if len(actual) <= len(expected) || c.removeMirror() == nil && c.disk.SyncDirectory() == nil {
		c.writeMirror(expected, 0)
	}
}
