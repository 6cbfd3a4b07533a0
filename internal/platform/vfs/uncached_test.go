package vfs_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

func TestReadUncachedEqualsReadAt(t *testing.T) {
	filesystem, err := vfs.NewOS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer filesystem.Close()
	for _, size := range []int{0, 100, 2 * vfs.BlockSize, 3*vfs.BlockSize + 1} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		file, err := filesystem.Create("file")
		if err == nil {
			_, err = file.WriteAt(content, 0)
		}
		if err != nil {
			t.Fatal(err)
		}
		for _, offset := range []int64{0, 1, 99, 100, 101, vfs.BlockSize - 1, vfs.BlockSize, 2 * vfs.BlockSize, 9 * vfs.BlockSize} {
			for _, length := range []int{1, 100, vfs.BlockSize, 5 * vfs.BlockSize} {
				expected, actual := make([]byte, length), make([]byte, length)
				expectedCount, expectedErr := file.ReadAt(expected, offset)
				if count, err := file.ReadUncached(actual, offset); count != expectedCount || !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
					t.Errorf("%d bytes at offset %d of %d: got %d bytes and %v, expected the %d bytes and %v of ReadAt", length, offset, size, count, err, expectedCount, expectedErr)
				}
			}
		}
		if err := file.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
