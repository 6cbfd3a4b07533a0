package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func requireNoError(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// TestContract runs the same checks on every implementation.
func TestContract(t *testing.T) {
	system, err := vfs.NewOS(t.TempDir())
	requireNoError(t, err)
	for name, filesystem := range map[string]vfs.FS{"os": system, "memory": memfs.New(1)} {
		t.Run(name+"/directories", func(t *testing.T) { checkDirectories(t, filesystem) })
		t.Run(name+"/files", func(t *testing.T) { checkFiles(t, filesystem) })
	}
}

func checkDirectories(t *testing.T, filesystem vfs.FS) {
	requireNoError(t, errors.Join(filesystem.MakeDirectory("d"), filesystem.MakeDirectory("d")))
	for _, name := range []string{"d/b", "d/a", "d/c", "d/b"} {
		requireNoError(t, vfs.ReplaceFile(filesystem, name, []byte(name)))
	}
	requireNoError(t, filesystem.Remove("d/c"))
	if names, err := filesystem.List("d"); !slices.Equal(names, []string{"a", "b"}) {
		t.Errorf("List = %v, %v, expected [a b]", names, err)
	}
	_, openErr := filesystem.Open("d/c")
	_, createErr := filesystem.Create("missing/a")
	_, listErr := filesystem.List("d/a")
	if !errors.Is(openErr, fs.ErrNotExist) || !errors.Is(createErr, fs.ErrNotExist) || !errors.Is(listErr, syscall.ENOTDIR) {
		t.Errorf("errors = %v; %v; %v, expected ENOENT, ENOENT and ENOTDIR", openErr, createErr, listErr)
	}
}

func checkFiles(t *testing.T, filesystem vfs.FS) {
	file, err := filesystem.Create("file")
	requireNoError(t, err)
	expected := bytes.Repeat([]byte{1}, 4*vfs.BlockSize)
	_, err = file.WriteAt(expected, 0)
	requireNoError(t, errors.Join(err, file.Sync(), file.PunchHole(vfs.BlockSize, 2*vfs.BlockSize), file.Truncate(3*vfs.BlockSize+1), file.Sync()))
	byName, err := filesystem.Stat("file")
	requireNoError(t, err)
	info, err := file.Stat()
	hasExpectedBlocks := info.AllocatedBytes == 2*vfs.BlockSize
	if !filesystem.CanPunchHoles() {
		hasExpectedBlocks = info.AllocatedBytes >= 4*vfs.BlockSize
	}
	if info != byName || info.Size != 3*vfs.BlockSize+1 || !hasExpectedBlocks {
		t.Errorf("Stat = %+v, %v, expected %+v, with 2 allocated blocks or, without holes, at least 4", info, err, byName)
	}
	requireNoError(t, errors.Join(file.Allocate(4*vfs.BlockSize), filesystem.Remove("file")))
	clear(expected[vfs.BlockSize : 3*vfs.BlockSize])
	clear(expected[3*vfs.BlockSize+1:])
	actual := make([]byte, len(expected)+1)
	if count, err := file.ReadAt(actual, 0); !errors.Is(err, io.EOF) || !bytes.Equal(actual[:count], expected) {
		t.Errorf("ReadAt = %d, %v, expected %d bytes with zeros in the hole and the extension, and EOF", count, err, len(expected))
	}
	if requireNoError(t, file.Close()); file.Sync() == nil {
		t.Error("Sync of a closed file succeeded")
	}
}

func TestReadOnlyOSRefusesModifications(t *testing.T) {
	root := t.TempDir()
	writable, err := vfs.NewOS(root)
	requireNoError(t, err)
	requireNoError(t, vfs.ReplaceFile(writable, "a", []byte("content")))
	readOnly, err := vfs.NewReadOnlyOS(root)
	requireNoError(t, err)
	file, err := readOnly.Open("a")
	requireNoError(t, err)
	defer file.Close()
	_, createErr := readOnly.Create("a")
	for index, err := range []error{createErr, file.Truncate(0), readOnly.Remove("a"), readOnly.Rename("a", "b"), readOnly.MakeDirectory("d")} {
		if err == nil {
			t.Errorf("modification %d succeeded", index)
		}
	}
	if content, err := vfs.ReadFile(readOnly, "a"); string(content) != "content" {
		t.Errorf("ReadFile = %q, %v, expected the original content", content, err)
	}
}
