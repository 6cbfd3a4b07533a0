package checker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	volumeBytes = 512 << 20
	// maxFillAttempts allows for a node that frees blocks while its volume is being filled.
	maxFillAttempts = 10
)

// Linux ioctl requests on a mounted filesystem, and the argument of the last.
const (
	ioctlFreeze   = 0xc0045877 // FIFREEZE
	ioctlThaw     = 0xc0045878 // FITHAW
	ioctlShutdown = 0x8004587d // EXT4_IOC_SHUTDOWN
	// shutdownWithoutFlush discards the data and the journal that have not been synced.
	shutdownWithoutFlush = 2
)

// volume is a private ext4 filesystem on a loop device that holds one data directory, by way of a symbolic link.
type volume struct {
	mountPoint    string
	dataDirectory string
	isMounted     bool
	generation    int
}

func (v *volume) getImagePath() string   { return fmt.Sprintf("%s.%d.img", v.mountPoint, v.generation) }
func (v *volume) getBallastPath() string { return filepath.Join(v.mountPoint, "ballast") }
func (v *volume) getDataPath() string    { return filepath.Join(v.mountPoint, "data") }

// createVolume moves the stopped node's dataDirectory to a new volume under parent.
func createVolume(ctx context.Context, parent, dataDirectory string) (*volume, error) {
	mountPoint, err := os.MkdirTemp(parent, "volume-")
	if err != nil {
		return nil, err
	}
	v := &volume{mountPoint: mountPoint, dataDirectory: dataDirectory}
	if _, err = runCommand(ctx, "mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-J", "size=4", v.getImagePath(), fmt.Sprint(volumeBytes>>10, "k")); err == nil {
		err = v.mountImage(ctx)
	}
	if err == nil {
		err = copyDirectory(ctx, dataDirectory, v.getDataPath())
	}
	if err == nil {
		_, err = runCommand(ctx, "sync", "--file-system", mountPoint)
	}
	if err != nil {
		return nil, errors.Join(err, v.removeImage(context.WithoutCancel(ctx)))
	}
	return v, errors.Join(os.RemoveAll(dataDirectory), os.Symlink(v.getDataPath(), dataDirectory))
}

// probeVolumes returns why volumes cannot be used, or nil.
func probeVolumes(ctx context.Context, parent string) error {
	directory, err := os.MkdirTemp(parent, "probe-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	probe, err := createVolume(ctx, parent, directory)
	if err != nil {
		return err
	}
	return probe.restoreDirectory(ctx)
}

func (v *volume) mountImage(ctx context.Context) error {
	_, err := runCommand(context.WithoutCancel(ctx), "mount", "-o", "loop", v.getImagePath(), v.mountPoint)
	v.isMounted = err == nil
	return err
}

func (v *volume) unmountImage(ctx context.Context) error {
	_, err := runCommand(context.WithoutCancel(ctx), "umount", v.mountPoint)
	v.isMounted = err != nil
	return err
}

// remountImage mounts a copy of the image. Another mount namespace may keep the old filesystem alive after the unmount,
// and mounting the same file would then return that filesystem, still shut down.
func (v *volume) remountImage(ctx context.Context) error {
	if err := v.unmountImage(ctx); err != nil {
		return err
	}
	previous := v.getImagePath()
	v.generation++
	_, err := runCommand(context.WithoutCancel(ctx), "cp", "--sparse=always", previous, v.getImagePath())
	if err != nil {
		return err
	}
	return errors.Join(os.Remove(previous), v.mountImage(ctx))
}

func (v *volume) removeImage(ctx context.Context) error {
	if v.isMounted {
		if err := v.unmountImage(ctx); err != nil {
			return err
		}
	}
	return errors.Join(os.RemoveAll(v.getImagePath()), os.Remove(v.mountPoint))
}

// restoreDirectory moves the data back to an ordinary directory and removes the volume. A second call does nothing.
func (v *volume) restoreDirectory(ctx context.Context) error {
	if !v.isMounted {
		return nil
	}
	return errors.Join(os.Remove(v.dataDirectory), copyDirectory(context.WithoutCancel(ctx), v.getDataPath(), v.dataDirectory), v.removeImage(ctx))
}

// openRoot opens the mount point, and fails unless the volume is mounted there. Without this check, a request meant
// for the volume could freeze, shut down or fill the filesystem around it.
func (v *volume) openRoot() (*os.Root, error) {
	parent, err := os.Stat(filepath.Dir(v.mountPoint))
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(v.mountPoint)
	if err != nil {
		return nil, err
	}
	if info, err := root.Stat("."); err != nil || info.Sys().(*syscall.Stat_t).Dev == parent.Sys().(*syscall.Stat_t).Dev {
		return nil, errors.Join(fmt.Errorf("%s is not a mount point", v.mountPoint), err, root.Close())
	}
	return root, nil
}

func (v *volume) sendIoctl(request uint, argument int) error {
	root, err := v.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	return os.NewSyscallError(fmt.Sprintf("ioctl %#x on %s", request, v.mountPoint), unix.IoctlSetPointerInt(int(directory.Fd()), request, argument))
}

// failDevice shrinks the loop device to zero bytes, and leaves a copy of its content for remountImage. No process may write meanwhile.
func (v *volume) failDevice(ctx context.Context) error {
	device, err := runCommand(ctx, "losetup", "--noheadings", "--output", "NAME", "--associated", v.getImagePath())
	if err != nil {
		return err
	}
	backingFile, err := os.OpenFile(v.getImagePath(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer backingFile.Close()
	if err := v.sendIoctl(ioctlFreeze, 0); err != nil {
		return err
	}
	copyPath := v.getImagePath() + ".copy"
	_, err = runCommand(ctx, "cp", "--sparse=always", v.getImagePath(), copyPath)
	if err = errors.Join(err, v.sendIoctl(ioctlThaw, 0)); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(copyPath, v.getImagePath()), backingFile.Truncate(0)); err != nil {
		return err
	}
	_, err = runCommand(ctx, "losetup", "--set-capacity", strings.TrimSpace(string(device)))
	return err
}

// fillSpace allocates all free blocks to a file outside the data directory.
func (v *volume) fillSpace(ctx context.Context) error {
	root, err := v.openRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	var usage unix.Statfs_t
	for range maxFillAttempts {
		// On ext4, an allocation that fails for lack of space keeps the blocks that it got.
		_, err = runCommand(ctx, "fallocate", "--length", fmt.Sprint(volumeBytes), v.getBallastPath())
		if err := unix.Statfs(v.mountPoint, &usage); err != nil || usage.Bavail <= 16 {
			return err
		}
	}
	return errors.Join(fmt.Errorf("fill %s: %d blocks are still free after %d attempts", v.mountPoint, usage.Bavail, maxFillAttempts), err)
}
