package datadir_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/testing/vfstest"
)

func TestCheckFilesystemOnRealFilesystems(t *testing.T) {
	for typeName, expected := range map[string]error{"ext4": nil, "xfs": nil, "btrfs": nil, "ext2": vfs.ErrUnsuitable} {
		t.Run(typeName, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(vfstest.Mount(t, typeName, 300<<20).Path, "data")
			err := datadir.CheckFilesystem(path)
			if !errors.Is(err, expected) || err != nil && !strings.Contains(strings.TrimPrefix(err.Error(), path), "filesystem, "+typeName) {
				t.Errorf("CheckFilesystem = %v, expected %v, and the type in any error", err, expected)
			}
		})
	}
}
