package vfs_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/testing/vfstest"
)

func openMeasured(t *testing.T, directory string) *vfs.OS {
	filesystem, err := vfs.NewOS(directory)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, filesystem.Close()) })
	filesystem.MeasureCapabilities()
	return filesystem
}

func TestHolesAreUsedOnlyWhereTheyFreeBlocks(t *testing.T) {
	for name, testCase := range map[string]struct {
		typeName, mkfsArguments string
		expected                bool
	}{
		"ext4":                  {"ext4", "-b 4096", true},
		"ext4, 8 KiB clusters":  {"ext4", "-b 4096 -O bigalloc -C 8192", false},
		"ext4, 64 KiB clusters": {"ext4", "-b 4096 -O bigalloc -C 65536", false},
		"xfs":                   {"xfs", "", true},
		"btrfs":                 {"btrfs", "", false},
	} {
		t.Run(name, func(t *testing.T) {
			volume := vfstest.Mount(t, testCase.typeName, 300<<20, strings.Fields(testCase.mkfsArguments)...)
			for _, stage := range []string{"empty", "full"} {
				filesystem := openMeasured(t, volume.Path)
				if actual := filesystem.CanPunchHoles(); actual != testCase.expected {
					t.Errorf("%s filesystem: CanPunchHoles = %t, expected %t", stage, actual, testCase.expected)
				}
				requireNoError(t, filesystem.CheckDeviceReads())
				volume.ExhaustBlocks()
			}
		})
	}
}

func TestFUSEIsRefused(t *testing.T) {
	filesystem := openMeasured(t, vfstest.MountFUSE(t, vfstest.Mount(t, "ext4", 32<<20).Path))
	err := vfs.CheckFilesystem(filesystem, filesystem.GetTypeName())
	if !errors.Is(err, vfs.ErrUnsuitable) || !strings.Contains(err.Error(), "fuse: a read may come from a cache") || filesystem.CanPunchHoles() {
		t.Errorf("CheckFilesystem = %v and CanPunchHoles = %t, expected a refusal that names the cache, and false", err, filesystem.CanPunchHoles())
	}
}

func TestFreeBytesIgnoreTheTransferSize(t *testing.T) {
	volume := vfstest.Mount(t, "ext4", 32<<20)
	actual, err := openMeasured(t, vfstest.MountFUSE(t, volume.Path)).GetFreeBytes()
	if limit := volume.GetFreeBytes(); err != nil || actual > limit || actual < limit/2 {
		t.Errorf("GetFreeBytes = %d, %v, expected %d less the reserved blocks", actual, err, limit)
	}
}

func TestOverlayReadsTheDeviceOnlyIfItsUpperLayerDoes(t *testing.T) {
	if _, err := os.Stat("/proc/self/io"); err != nil {
		t.Skipf("the kernel has no I/O accounting: %v", err)
	}
	mount := func(source, typeName, options string) string {
		mountPoint := t.TempDir()
		if err := syscall.Mount(source, mountPoint, typeName, 0, options); err != nil {
			t.Skipf("mount %s: %v", typeName, err)
		}
		t.Cleanup(func() { requireNoError(t, syscall.Unmount(mountPoint, syscall.MNT_DETACH)) })
		return mountPoint
	}
	diskDirectory := t.TempDir()
	if typeName := openMeasured(t, diskDirectory).GetTypeName(); !strings.Contains(typeName, "ext4") && typeName != "xfs" {
		t.Skipf("the temporary directory is on %s, expected ext4 or XFS", typeName)
	}
	for base, expected := range map[string]error{diskDirectory: nil, mount("tmpfs", "tmpfs", ""): vfs.ErrUnsuitable} {
		for _, name := range []string{"lower", "upper", "work"} {
			requireNoError(t, os.Mkdir(filepath.Join(base, name), 0o700))
		}
		overlay := mount("overlay", "overlay", fmt.Sprintf("lowerdir=%s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", base))
		if err := openMeasured(t, overlay).CheckDeviceReads(); !errors.Is(err, expected) {
			t.Errorf("CheckDeviceReads = %v, expected %v", err, expected)
		}
	}
}
