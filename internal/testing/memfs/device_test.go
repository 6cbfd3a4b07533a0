package memfs

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

var syncedContent = bytes.Repeat([]byte{7}, 2*vfs.BlockSize)

func requireError(t *testing.T, operation string, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("%s returned %v, expected %v", operation, actual, expected)
	}
}

// openSynced returns a filesystem whose file "a" has syncedContent, and that file.
func openSynced(t *testing.T) (*FS, vfs.File) {
	m := New(1)
	requireError(t, "ReplaceFile", vfs.ReplaceFile(m, "a", syncedContent), nil)
	file, err := m.Open("a")
	requireError(t, "Open", err, nil)
	return m, file
}

func readByte(file vfs.File, offset int64) error {
	_, err := file.ReadAt(make([]byte, 1), offset)
	return err
}

func TestFailedDeviceServesOnlyThePageCache(t *testing.T) {
	m, file := openSynced(t)
	m.DropPageCache()
	requireError(t, "read before the failure", readByte(file, 0), nil)
	m.SetDeviceFailed(true)
	if count, err := file.ReadAt(make([]byte, len(syncedContent)), 0); count != vfs.BlockSize || !errors.Is(err, syscall.EIO) {
		t.Errorf("ReadAt = %d, %v, expected the cached block and EIO", count, err)
	}
	requireError(t, "Sync without changes", errors.Join(file.Sync(), m.SyncDirectory(".")), nil)
	_, writeErr := file.WriteAt([]byte{1}, 0)
	_, createErr := m.Create("b")
	requireError(t, "WriteAt and Create", errors.Join(writeErr, createErr), nil)
	requireError(t, "Sync", file.Sync(), syscall.EIO)
	requireError(t, "SyncDirectory", m.SyncDirectory("."), syscall.EIO)
	m.Crash()
	file, _ = m.Open("a")
	requireError(t, "read after a power loss", readByte(file, 0), syscall.EIO)
	m.SetDeviceFailed(false)
	if content, err := vfs.ReadFile(m, "a"); !bytes.Equal(content, syncedContent) || m.GetDeviceErrorCount() != 4 {
		t.Errorf("ReadFile returned %d bytes and %v after %d errors, expected the synced content after 4", len(content), err, m.GetDeviceErrorCount())
	}
}

func TestReadErrorsAffectOnlyUncachedBlocks(t *testing.T) {
	m, file := openSynced(t)
	m.SetReadErrorRate(1)
	requireError(t, "cached read", readByte(file, 0), nil)
	m.DropPageCache()
	requireError(t, "uncached read", readByte(file, 0), syscall.EIO)
	m.SetReadErrorRate(0)
	requireError(t, "retry", readByte(file, 0), nil)
}

func TestOpenFileOutlivesItsDirectoryEntry(t *testing.T) {
	for name, testCase := range map[string]struct {
		damage          func(*FS, string)
		expectedContent []byte
		expectedErr     error
	}{
		"LoseFile":        {(*FS).LoseFile, nil, fs.ErrNotExist},
		"ReplaceWithCopy": {(*FS).ReplaceWithCopy, syncedContent, nil},
	} {
		t.Run(name, func(t *testing.T) {
			m, file := openSynced(t)
			testCase.damage(m, "a")
			_, err := file.WriteAt([]byte{1}, 0)
			requireError(t, "use of the open file", errors.Join(err, file.Sync(), readByte(file, vfs.BlockSize), file.Close()), nil)
			content, err := vfs.ReadFile(m.CloneDurable(), "a")
			requireError(t, "ReadFile", err, testCase.expectedErr)
			if !bytes.Equal(content, testCase.expectedContent) || m.GetAllocatedBytes() != int64(len(content)) {
				t.Errorf("the path has %d bytes and %d are allocated, expected %d unchanged ones", len(content), m.GetAllocatedBytes(), len(testCase.expectedContent))
			}
		})
	}
}

func TestLoseTailIsDurable(t *testing.T) {
	const size = 100
	m, _ := openSynced(t)
	m.LoseTail("a", size)
	for _, version := range []*FS{m, m.CloneDurable()} {
		if content, err := vfs.ReadFile(version, "a"); !bytes.Equal(content, syncedContent[:size]) || version.GetAllocatedBytes() != vfs.BlockSize {
			t.Errorf("ReadFile returned %d bytes and %v with %d allocated, expected %d bytes in one block", len(content), err, version.GetAllocatedBytes(), size)
		}
	}
}
