package outputfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestExclusiveRenameReplacesNoFile(t *testing.T) {
	path := t.TempDir()
	parent, err := os.Open(path)
	if err := errors.Join(err, os.WriteFile(filepath.Join(path, "old"), nil, 0o600), os.WriteFile(filepath.Join(path, "new"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	defer parent.Close()
	if err := renameExclusively(int(parent.Fd()), "old", "new"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("renameExclusively returned %v, expected fs.ErrExist", err)
	}
}

// leavePartialFile returns a new Directory at path, after an earlier one has kept an incomplete file for name.
func leavePartialFile(t *testing.T, path, name string) *Directory {
	earlier, err := OpenDirectory(path, 64)
	if err != nil {
		t.Fatal(err)
	}
	err = earlier.CreateResumable(name, func(file *os.File) error {
		_, err := file.Write(make([]byte, minResumableBytes))
		return errors.Join(err, io.ErrUnexpectedEOF)
	}, func(error) bool { return true })
	directory, openErr := OpenDirectory(path, 64)
	if closeErr := earlier.Close(); !errors.Is(err, io.ErrUnexpectedEOF) || openErr != nil || closeErr != nil {
		t.Fatal(err, openErr, closeErr)
	}
	t.Cleanup(func() { directory.Close() })
	return directory
}

func TestResumedFileIsVerifiedFromItsDevice(t *testing.T) {
	path, filesystem := t.TempDir(), unix.Statfs_t{}
	if err := unix.Statfs(path, &filesystem); err != nil || filesystem.Type != unix.EXT4_SUPER_MAGIC && filesystem.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("needs a temporary directory on ext4 or XFS")
	}
	err := leavePartialFile(t, path, "file").CreateResumable("file", func(file *os.File) error {
		if info, err := file.Stat(); err != nil || info.Size() != minResumableBytes {
			t.Fatalf("the file is %v with error %v, expected the incomplete one", info, err)
		}
		mapping, err := unix.Mmap(int(file.Fd()), 0, minResumableBytes, unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		pageStates, cachedCount := make([]byte, minResumableBytes/os.Getpagesize()), 0
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), minResumableBytes, uintptr(unsafe.Pointer(&pageStates[0]))); errno != 0 {
			return errno
		}
		for _, state := range pageStates {
			cachedCount += int(state & 1)
		}
		if cachedCount > len(pageStates)/2 {
			t.Errorf("%d of %d pages are cached, expected none", cachedCount, len(pageStates))
		}
		return unix.Munmap(mapping)
	}, func(error) bool { return false })
	if err != nil {
		t.Error(err)
	}
}

func TestCreateGetsTheSpaceOfItsLeftoverAtOnce(t *testing.T) {
	path := t.TempDir()
	directory := leavePartialFile(t, path, "file")
	directory.DeferRemovals()
	if err := directory.Create("file", func(io.Writer) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(path); err != nil || len(entries) != 1 {
		t.Errorf("the directory has %v with error %v, expected only the file", entries, err)
	}
}
