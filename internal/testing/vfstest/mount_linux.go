package vfstest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Volume is a mounted filesystem that ends with its test.
type Volume struct {
	// Path leads to the root of the filesystem from any mount namespace.
	Path string
	// ImagePath is the file that backs the device.
	ImagePath string
	t         testing.TB
}

// Mount creates a filesystem of typeName and sizeBytes in a private mount namespace. It skips the test if the machine cannot.
func Mount(t testing.TB, typeName string, sizeBytes int64, mkfsArguments ...string) *Volume {
	t.Helper()
	if _, err := exec.LookPath("mkfs." + typeName); err != nil || os.Geteuid() != 0 {
		t.Skipf("mounting %s needs root and mkfs.%[1]s", typeName)
	}
	image, mountPoint := filepath.Join(t.TempDir(), "image"), t.TempDir()
	if err := errors.Join(os.WriteFile(image, nil, 0o600), os.Truncate(image, sizeBytes), runCommand("mkfs."+typeName, append(mkfsArguments, "-q", image)...)); err != nil {
		t.Fatal(err)
	}
	volume, results, testEnded := &Volume{ImagePath: image, t: t}, make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // The namespace belongs to this thread, which ends with the goroutine.
		volume.Path = fmt.Sprintf("/proc/%d/task/%d/root%s", os.Getpid(), unix.Gettid(), mountPoint)
		err := mountPrivately(image, mountPoint)
		if results <- err; err == nil {
			<-testEnded
			results <- unix.Unmount(mountPoint, unix.MNT_DETACH)
		}
	}()
	if err := <-results; err != nil {
		t.Skipf("mount %s: %v", typeName, err)
	}
	t.Cleanup(func() {
		close(testEnded)
		volume.requireNoError(<-results)
	})
	return volume
}

func mountPrivately(image, mountPoint string) error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	return runCommand("mount", "-o", "loop", image, mountPoint)
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

func (v *Volume) requireNoError(err error) {
	if v.t.Helper(); err != nil {
		v.t.Fatal(err)
	}
}

// GetFreeBytes returns the free space that statvfs reports.
func (v *Volume) GetFreeBytes() int64 {
	var status unix.Statfs_t
	v.requireNoError(unix.Statfs(v.Path, &status))
	return int64(status.Bfree) * status.Bsize
}

// GetFreeDataBytes returns the size of a btrfs less its used data blocks. It ignores the metadata.
func (v *Volume) GetFreeDataBytes() int64 {
	var status unix.Statfs_t
	v.requireNoError(unix.Statfs(v.Path, &status))
	output, err := exec.Command("btrfs", "filesystem", "df", "--raw", v.Path).Output()
	v.requireNoError(err)
	var totalBytes, usedBytes int64
	_, err = fmt.Sscanf(string(output), "Data, single: total=%d, used=%d", &totalBytes, &usedBytes)
	v.requireNoError(err)
	return int64(status.Blocks)*status.Bsize - usedBytes
}

// ExhaustBlocks allocates every free data block.
func (v *Volume) ExhaustBlocks() {
	for size := int64(16 << 20); size >= vfs.BlockSize; size /= 16 {
		v.createFilesUntilFull(func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
	}
}

// ExhaustInodes creates empty files until that fails.
func (v *Volume) ExhaustInodes() { v.createFilesUntilFull(func(int) error { return nil }) }

// ExhaustMetadata fills the metadata block groups of a btrfs, and leaves free blocks in each of its data block groups.
func (v *Volume) ExhaustMetadata() {
	paths := v.createFilesUntilFull(func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 4<<20) })
	for index := 0; index < len(paths); index += 2 {
		v.requireNoError(os.Remove(paths[index]))
	}
	value := make([]byte, 15_000)
	v.createFilesUntilFull(func(descriptor int) error { return unix.Fsetxattr(descriptor, "user.filler", value, 0) })
}

// createFilesUntilFull creates files and calls fill for each until either fails with ENOSPC. It returns their paths.
func (v *Volume) createFilesUntilFull(fill func(descriptor int) error) (paths []string) {
	for {
		file, err := os.CreateTemp(v.Path, "filler-")
		if err == nil {
			paths, err = append(paths, file.Name()), errors.Join(fill(int(file.Fd())), file.Close())
		}
		if vfs.IsNoSpace(err) {
			return paths
		}
		v.requireNoError(err)
	}
}
