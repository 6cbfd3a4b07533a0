// Package statefile has the formats of the files in which a node saves its membership, and reads and writes them.
package statefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	logLengthSize = 4
	// A full log grows by its size, and at most by maxLogGrowthBytes.
	maxLogGrowthBytes = 256 << 10
)

// File is either one encoded State, or a log of them, each after its big-endian 32-bit length.
type File struct {
	fs      vfs.FS
	account *quota.Account
	Name    string
	Size    int64
	// LogEnd is the offset of a log's next entry. Zeros or entries of earlier generations follow it.
	LogEnd int64
}

// New returns the file with name in Directory, whose size is charged to account. It performs no I/O.
func New(fileSystem vfs.FS, account *quota.Account, name string) *File {
	return &File{fs: fileSystem, account: account, Name: Directory + "/" + name}
}

// ReplaceContent atomically and durably replaces the file.
func (f *File) ReplaceContent(content []byte) error {
	return f.account.ReplaceFile(f.fs, f.Name, content, &f.Size)
}

// PrepareReplacement keeps the space that ReplaceContent needs on a full filesystem once the file has grown by growthBytes. It is for one file only.
func (f *File) PrepareReplacement(growthBytes int64) {
	f.account.PrepareReplacement(f.Size + growthBytes)
}

// Open opens the file, which must exist.
func (f *File) Open() (vfs.File, error) { return f.fs.Open(f.Name) }

// Read returns nil for a missing file.
func (f *File) Read() ([]byte, error) {
	content, err := vfs.ReadFile(f.fs, f.Name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errUnreadable, f.Name, err)
	}
	f.Size = int64(len(content))
	return content, nil
}

// LoadState returns an empty state for a missing file.
func (f *File) LoadState() (State, error) {
	content, err := f.Read()
	if err != nil || content == nil {
		return State{}, err
	}
	state, err := DecodeState(content)
	if err != nil {
		return State{}, fmt.Errorf("%s: %w", f.Name, err)
	}
	return state, nil
}

// ReplaceState is ReplaceContent with the encoding of state.
func (f *File) ReplaceState(state State) error {
	content, err := encodeState(state)
	if err != nil {
		return err
	}
	return f.ReplaceContent(content)
}

// LoadLog returns the intact entries of generation. No entry is appended after a torn one, so invalid bytes before an entry are damage,
// which it reports as an error beside the entries.
func (f *File) LoadLog(generation uint64) (entries []State, err error) {
	content, err := f.Read()
	for offset, validEnd := 0, 0; offset+logLengthSize < len(content); {
		state, size := decodeLogEntry(content[offset:])
		if size == 0 {
			offset++
			continue
		}
		if state.Generation != generation {
			break
		}
		if offset > validEnd {
			err = fmt.Errorf("%s: bytes %d to %d are not a valid entry", f.Name, validEnd, offset)
		}
		offset += size
		entries, validEnd = append(entries, state), offset
	}
	return entries, err
}

// decodeLogEntry returns the entry at the start of content, which is longer than logLengthSize, and its size. The size is zero for an invalid entry.
func decodeLogEntry(content []byte) (state State, size int) {
	end := logLengthSize + int64(binary.BigEndian.Uint32(content))
	if end > int64(len(content)) || content[logLengthSize] > stateFormatVersion {
		return state, 0
	}
	state, err := DecodeState(content[logLengthSize:end])
	if err != nil {
		return State{}, 0
	}
	return state, int(end)
}

// ResetLog makes the file exist durably. Its truncation becomes durable with the next entry.
func (f *File) ResetLog() error {
	return f.account.RetryWithReserve(func() error {
		file, err := f.fs.Create(f.Name)
		if err != nil {
			return err
		}
		f.account.Release(f.Size)
		f.Size, f.LogEnd = 0, 0
		return errors.Join(file.Close(), f.fs.SyncDirectory(Directory))
	})
}

// AppendEntry adds state with one fsync. After an error, ResetLog must precede the next entry.
// Most entries overwrite allocated blocks, so that their fsync need not wait for the filesystem's journal.
func (f *File) AppendEntry(state State) error {
	content, err := encodeStateAt(logLengthSize, state)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(content, uint32(len(content)-logLengthSize))
	offset := f.LogEnd
	f.LogEnd += int64(len(content))
	if f.LogEnd > f.Size {
		paddingBytes := min(f.Size, maxLogGrowthBytes)
		if err := f.account.Reserve(quota.PriorityReserve, f.LogEnd+paddingBytes-f.Size); err != nil {
			return err
		}
		content, f.Size = append(content, make([]byte, paddingBytes)...), f.LogEnd+paddingBytes
	}
	file, err := f.fs.Open(f.Name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, offset); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Remove durably removes the file, if Read has found any content.
func (f *File) Remove() error {
	if f.Size == 0 {
		return nil
	}
	if err := f.fs.Remove(f.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.account.Release(f.Size)
	f.Size = 0
	return f.fs.SyncDirectory(path.Dir(f.Name))
}
