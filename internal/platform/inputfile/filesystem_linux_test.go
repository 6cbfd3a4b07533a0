package inputfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// expectChange calls change after the first byte of a read that starts when the timestamps of the file at path have settled.
func expectChange(t *testing.T, path string, change func()) {
	t.Helper()
	file := must(os.Open(path))
	defer file.Close()
	reader := newReaderAt(file, time.Now().Add(2*settleDuration))
	must(reader.Read(make([]byte, 1)))
	change()
	if _, err := io.ReadAll(reader); !errors.Is(err, ErrChanged) {
		t.Errorf("the reader returned %v, expected ErrChanged", err)
	}
}

func TestWriteToALongMappedPageIsDetected(t *testing.T) {
	for name, writer := range map[string]*os.File{
		"disk":   must(os.Create(filepath.Join(t.TempDir(), "file"))),
		"memory": os.NewFile(uintptr(must(unix.MemfdCreate("file", unix.MFD_CLOEXEC))), ""),
	} {
		t.Run(name, func(t *testing.T) {
			defer writer.Close()
			must(writer.WriteString("content"))
			mapped := must(unix.Mmap(int(writer.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
			defer func() { must(0, unix.Munmap(mapped)) }()
			mapped[0]++
			time.Sleep(20 * time.Millisecond) // Timestamps advance with the kernel's tick.
			expectChange(t, fmt.Sprintf("/proc/self/fd/%d", writer.Fd()), func() { mapped[0]++ })
		})
	}
}

// remoteFile has one byte and constant attributes, as a client sees a file while it caches them.
type remoteFile struct {
	fs.MemRegularFile
	value atomic.Uint32
}

func (f *remoteFile) Read(_ context.Context, _ fs.FileHandle, _ []byte, _ int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultData([]byte{byte(f.value.Load())}), 0
}

func TestWriteOnTheServerIsDetected(t *testing.T) {
	directory, root, file := t.TempDir(), &fs.Inode{}, &remoteFile{MemRegularFile: fs.MemRegularFile{Data: []byte{0}}}
	server, err := fs.Mount(directory, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}, OnAdd: func(ctx context.Context) {
		root.AddChild("file", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
	}})
	if err != nil {
		t.Skip(err)
	}
	defer func() { must(0, server.Unmount()) }()
	expectChange(t, directory+"/file", func() { file.value.Add(1) })
}

func TestClassifyType(t *testing.T) {
	for filesystemType, expected := range map[uint32]FilesystemClass{
		unix.EXT4_SUPER_MAGIC: FilesystemTimestamped, unix.TMPFS_MAGIC: FilesystemLocal, unix.OVERLAYFS_SUPER_MAGIC: FilesystemLocal,
		unix.FUSE_SUPER_MAGIC: FilesystemShared, unix.NFS_SUPER_MAGIC: FilesystemShared, unix.V9FS_MAGIC: FilesystemShared,
	} {
		if actual := classifyType(filesystemType); actual != expected {
			t.Errorf("classifyType(%#x) = %d, expected %d", filesystemType, actual, expected)
		}
	}
}
