package networklog

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Store is the directory of one notary's logs. One task at a time calls its methods, apart from ListFiles.
type Store struct {
	FS      vfs.FS
	Account *quota.Account
	Notary  identity.PublicKey
}

// Append durably writes update at offset, the size of its log so far. After an error the log must not be continued.
func (s Store) Append(update Update, offset int64) error {
	name := path.Join(Directory, FormatFileName(update.Checkpoint.Log))
	reservedBytes := vfs.RoundUp(offset+int64(len(update.Content))) - vfs.RoundUp(offset)
	// The quota's reserve is left to the prune log, so that a network log can delay no deletion.
	if err := s.Account.Reserve(quota.PriorityRepair, reservedBytes); err != nil {
		return fmt.Errorf("append %d bytes to %s: %w", len(update.Content), name, err)
	}
	var err error
	if offset == 0 {
		err = s.createFile(name, update.Content)
	} else {
		err = s.extendFile(name, update.Content, offset)
	}
	if err != nil {
		info, _ := s.FS.Stat(name) // A missing file takes no space.
		s.Account.Release(vfs.RoundUp(offset) + reservedBytes - vfs.RoundUp(info.Size))
		return fmt.Errorf("append %d bytes to %s: %w", len(update.Content), name, err)
	}
	return nil
}

func (s Store) createFile(name string, content []byte) error {
	if err := errors.Join(s.FS.MakeDirectory(Directory), s.FS.SyncDirectory(".")); err != nil {
		return err
	}
	return vfs.ReplaceFile(s.FS, name, content)
}

// extendFile syncs the entries before it writes their checkpoint, so that a mismatch is never the result of a crash.
func (s Store) extendFile(name string, content []byte, offset int64) (err error) {
	file, err := s.FS.Open(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if info, err := file.Stat(); err != nil {
		return err
	} else if info.Size != offset {
		return fmt.Errorf("the file has %d bytes, expected %d", info.Size, offset)
	}
	checkpointOffset := len(content) - checkpointEntrySize
	for _, part := range [][]byte{content[:checkpointOffset], content[checkpointOffset:]} {
		if _, err := file.WriteAt(part, offset); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}

// ListFiles returns the notary's logs, oldest first.
func (s Store) ListFiles() (files []api.PruneLogFile, _ error) {
	names, err := s.FS.List(Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if id, isValid := ParseFileName(name); !isValid || id.Notary != s.Notary {
			continue
		}
		if info, err := s.FS.Stat(path.Join(Directory, name)); err == nil {
			files = append(files, api.PruneLogFile{Name: name, Size: info.Size})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// Retention says when a log expires. The age of a log is the time since its successor started.
type Retention struct {
	// MaxAge applies while the logs take at most MaxBytes, and MinAge to those above that.
	MinAge, MaxAge time.Duration
	MaxBytes       int64
}

// RemoveExpired removes the expired logs. It keeps the newest, and returns its duration. getMinElapsed returns a lower bound for the time since
// the log with a file name started, to which the logs' own durations are added. The wall clock has no effect.
func (s Store) RemoveExpired(retention Retention, getMinElapsed func(name string) time.Duration) (newestDuration time.Duration, _ error) {
	files, err := s.ListFiles()
	var age time.Duration
	var totalBytes int64
	for index, file := range slices.Backward(files) {
		totalBytes += vfs.RoundUp(file.Size)
		if index < len(files)-1 && age >= retention.MinAge && (age >= retention.MaxAge || totalBytes > retention.MaxBytes) {
			err = errors.Join(err, s.removeFile(file.Name))
		} else {
			duration := s.readDuration(file)
			if index == len(files)-1 {
				newestDuration = duration
			}
			age = max(age+duration, getMinElapsed(file.Name))
		}
	}
	names, _ := s.FS.List(Directory) // ListFiles has reported the error.
	for _, name := range names {
		if strings.HasSuffix(name, Extension+".tmp") { // A crash has interrupted createFile.
			err = errors.Join(err, s.removeFile(name))
		}
	}
	return newestDuration, err
}

func (s Store) removeFile(name string) error {
	info, err := s.FS.Stat(path.Join(Directory, name))
	if err != nil {
		return err
	}
	if err := s.FS.Remove(path.Join(Directory, name)); err != nil {
		return err
	}
	s.Account.Release(vfs.RoundUp(info.Size))
	return nil
}

// readDuration returns the time of the checkpoint that ends listed, or 0 if it is unreadable or has a torn tail.
func (s Store) readDuration(listed api.PruneLogFile) time.Duration {
	file, err := s.FS.Open(path.Join(Directory, listed.Name))
	if err != nil {
		return 0
	}
	defer file.Close()
	entry := make([]byte, checkpointEntrySize)
	_, err = file.ReadAt(entry, max(0, listed.Size-checkpointEntrySize))
	if checkpoint := decodeCheckpoint(entry); err == nil && FormatFileName(checkpoint.Log) == listed.Name {
		return checkpoint.Time
	}
	return 0
}
