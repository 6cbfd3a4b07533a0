package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Mapping has the content that a file had when it was mapped. A read of it never waits for the disk, and no later change
// or failure of the file affects it.
type Mapping struct {
	// Content must not be modified. It is valid only while the Mapping is reachable.
	Content []byte
	// IsShared reports that Content began as the pages of the file, which other processes can map too. Otherwise it is a private copy.
	IsShared bool
}

var mappedBytes atomic.Int64

// GetMappedBytes returns the size of the results of OS.MapFile that the collector has not freed.
func GetMappedBytes() int64 { return mappedBytes.Load() }

// MapFile implements FS. The content is outside the Go heap, so it adds nothing to the collector's headroom.
func (o *OS) MapFile(name string) (*Mapping, error) {
	mapping, err := o.mapOrCopyFile(name)
	if mapping != nil {
		mappedBytes.Add(int64(len(mapping.Content)))
		runtime.AddCleanup(mapping, func(sizeBytes int64) { mappedBytes.Add(-sizeBytes) }, int64(len(mapping.Content)))
	}
	return mapping, err
}

func (o *OS) mapOrCopyFile(name string) (*Mapping, error) {
	file, err := o.openFile(name, os.O_RDONLY) // A descriptor for writing would end the sharing in every process.
	if err != nil {
		return nil, err
	}
	if mapping := mapSharedPages(file); mapping != nil {
		return mapping, nil
	}
	mapping, err := copyToPrivatePages(file)
	return mapping, errors.Join(err, file.Close())
}

func copyToPrivatePages(file osFile) (*Mapping, error) {
	info, err := file.Stat()
	if err != nil || info.Size == 0 {
		return &Mapping{}, err
	}
	pages, err := allocatePages(int(info.Size))
	if err != nil {
		return nil, &fs.PathError{Op: "mmap", Path: file.Name(), Err: err}
	}
	mapping := &Mapping{Content: pages}
	runtime.AddCleanup(mapping, releasePages, pages)
	_, err = io.ReadFull(io.NewSectionReader(file, 0, info.Size), pages)
	runtime.KeepAlive(mapping)
	return mapping, err
}

func allocatePages(sizeBytes int) ([]byte, error) {
	return unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
}

func releasePages(pages []byte) { _ = unix.Munmap(pages) } // It fails only for an invalid range.
