// Package vfs is the interface through which a node reaches its disk, so that tests can crash and fail it.
// Every call may block. Errors match io/fs and syscall errors through errors.Is.
package vfs

import (
	"encoding/binary"
	"errors"
	"io"
	"path"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// BlockSize is the unit in which filesystems are assumed to allocate space.
const BlockSize = 4096

// RoundUp returns the least multiple of BlockSize that is at least bytes.
func RoundUp(bytes int64) int64 { return RoundDown(bytes + BlockSize - 1) }

// RoundDown returns the greatest multiple of BlockSize that is at most bytes.
func RoundDown(bytes int64) int64 { return bytes &^ (BlockSize - 1) }

// IsNoSpace reports whether err means that the filesystem, or the user's quota on it, is full.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// FS is a filesystem rooted at a node's data directory. Names are relative and slash-separated.
// A creation, rename or removal is durable only after SyncDirectory of the parent.
type FS interface {
	// Create creates or truncates name and opens it for reading and writing.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing, or only for reading on a read-only FS.
	Open(name string) (File, error)
	// MapFile returns the content of a file that is never modified in place.
	MapFile(name string) (*Mapping, error)
	// Stat describes what a new process would find at name: it resolves the path of the root again. The error
	// wraps fs.ErrNotExist if name is missing, or if that path no longer leads to the root of this FS.
	Stat(name string) (FileInfo, error)
	// ReadOrigin returns errors.ErrUnsupported if the filesystem records no birth times.
	ReadOrigin(name string) (Origin, error)
	Remove(name string) error
	Rename(oldName, newName string) error
	// MakeDirectory creates name unless it exists. Its parent must exist.
	MakeDirectory(name string) error
	// List returns the names of the entries of directory in ascending order.
	List(directory string) ([]string, error)
	SyncDirectory(directory string) error
	// CanPunchHoles returns false if the filesystem may accept a hole and keep its blocks. It never blocks.
	CanPunchHoles() bool
	// CheckDeviceReads returns an error that wraps ErrUnsuitable if File.ReadUncached may be served by a cache. It never blocks.
	CheckDeviceReads() error
	// GetFreeBytes returns the space that the filesystem reports as available to an ordinary user.
	GetFreeBytes() (int64, error)
	// SyncFreedSpace returns once the filesystem counts the blocks of unlinked and closed files as free.
	SyncFreedSpace() error
}

// File is an open file. Its methods are safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// ReadUncached is ReadAt from the device, even if the page cache has the bytes. The error may wrap fs.ErrNotExist
	// once the name under which the file was opened no longer leads to it.
	// It allocates and copies nothing if it reads whole blocks into a buffer from NewAlignedBuffer.
	ReadUncached(buffer []byte, offset int64) (int, error)
	// Sync makes the file's content and size durable. After a failure the unsynced content is undefined.
	Sync() error
	Truncate(size int64) error
	// PunchHole deallocates length bytes at offset, which then read as zeros. The size is unchanged.
	// Both values must be multiples of BlockSize. A filesystem without holes returns errors.ErrUnsupported.
	PunchHole(offset, length int64) error
	// Allocate reserves disk space for the first size bytes, and extends a shorter file with zeros.
	Allocate(size int64) error
	// ReserveMetadata makes the file take about size bytes of metadata space, if the filesystem keeps that apart from data blocks.
	ReserveMetadata(size int64) error
	// DisableReadahead makes reads through this handle fetch only the requested blocks from the disk.
	DisableReadahead()
	// Prefetch starts to read length bytes at offset into the page cache. The system may read fewer.
	Prefetch(offset, length int64)
	Stat() (FileInfo, error)
}

// FileID distinguishes a file from all others that are linked or open at the same time. A rename keeps it.
type FileID struct{ Device, Inode uint64 }

// FileInfo describes a file.
type FileInfo struct {
	ID   FileID
	Size int64
	// AllocatedBytes is the space that the file occupies on disk. Holes count too, unless FS.CanPunchHoles.
	AllocatedBytes int64
	// ChangeTime advances with each modification of the file or its inode. No program can set it.
	ChangeTime int64
}

// Stamp differs after any program has modified, renamed or replaced a file. It stays the same if a directory above the file
// is renamed or mounted elsewhere, and a snapshot of the filesystem or the disk restores it.
type Stamp uint64

// ComputeStamp returns the stamp of the file.
func (i FileInfo) ComputeStamp() Stamp {
	content := binary.LittleEndian.AppendUint64(nil, i.ID.Inode)
	return Stamp(xxhash.Sum64(binary.LittleEndian.AppendUint64(content, uint64(i.ChangeTime))))
}

// ReadFile returns the content of name.
func ReadFile(fs FS, name string) (content []byte, err error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content = make([]byte, info.Size)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size), content)
	return content, err
}

// ReplaceFile durably sets the content of name. After a failure or a crash, name has its old or its new content.
// Calls for one name must not overlap.
func ReplaceFile(fs FS, name string, content []byte) error {
	temporaryName := name + ".tmp"
	file, err := fs.Create(temporaryName)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fs.Remove(temporaryName))
	}
	if err := fs.Rename(temporaryName, name); err != nil {
		return err
	}
	return fs.SyncDirectory(path.Dir(name))
}
