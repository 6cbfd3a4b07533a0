package emulation

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	deviceFileName     = "device"
	cacheCheckInterval = 20 * time.Millisecond
)

// disk is a file that FUSE serves at the speed of model, and the filesystem on it.
type disk struct {
	fs.Inode
	model diskModel
	// image is an unlinked sparse file with the disk's content.
	image      *os.File
	sizeBytes  int64
	mountPoint string
	closed     chan struct{}
}

// mountDisk creates the directory mountPoint and mounts a new filesystem on it. The content takes space beside that directory.
func mountDisk(mountPoint string, sizeBytes int64) (*disk, error) {
	if err := os.MkdirAll(mountPoint, 0o755); err != nil {
		return nil, err
	}
	image, err := os.Create(mountPoint + ".image")
	if err != nil {
		return nil, err
	}
	d := &disk{image: image, sizeBytes: sizeBytes, mountPoint: mountPoint, closed: make(chan struct{})}
	if err = image.Truncate(sizeBytes); err == nil {
		_, err = runCommand("mkfs.ext4", "-q", "-b", "4096", "-J", "size=32", "-E", "lazy_itable_init=1,lazy_journal_init=1", image.Name())
	}
	if err = errors.Join(err, os.Remove(image.Name())); err == nil {
		err = d.mountThroughFUSE()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("mount an emulated disk on %s: %w", mountPoint, err), image.Close())
	}
	go d.limitCache()
	return d, nil
}

// mountThroughFUSE leaves the FUSE mount and the loop device detached, so that both end with the filesystem's mount.
func (d *disk) mountThroughFUSE() error {
	root := &fs.Inode{}
	if _, err := fs.Mount(d.mountPoint, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20, MaxBackground: 64, ExtraCapabilities: fuse.CAP_ASYNC_DIO},
		OnAdd: func(ctx context.Context) {
			root.AddChild(deviceFileName, root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
		},
	}); err != nil {
		return err
	}
	device, err := runCommand("losetup", "--find", "--show", "--direct-io=on", filepath.Join(d.mountPoint, deviceFileName))
	if err = errors.Join(err, unix.Unmount(d.mountPoint, unix.MNT_DETACH)); err != nil {
		return err
	}
	mountError := unix.Mount(device, d.mountPoint, "ext4", 0, "discard,noinit_itable")
	_, err = runCommand("losetup", "--detach", device)
	return errors.Join(mountError, err)
}

func (d *disk) limitCache() {
	for evictedAtBytes := int64(0); ; {
		select {
		case <-d.closed:
			return
		case <-time.After(cacheCheckInterval):
		}
		limits, counters := d.model.getState()
		if transferredBytes := counters.ReadBytes + counters.WrittenBytes; limits.CacheBytes > 0 && transferredBytes-evictedAtBytes > limits.CacheBytes {
			if EvictPageCache(d.mountPoint) == nil {
				evictedAtBytes = transferredBytes
			}
		}
	}
}

func (d *disk) unmount() error {
	d.closed <- struct{}{}
	d.model.setLimits(DiskLimits{})
	return errors.Join(unix.Unmount(d.mountPoint, unix.MNT_DETACH), d.image.Close())
}

// Getattr implements fs.NodeGetattrer.
func (d *disk) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode, attributes.Size = 0o600, uint64(d.sizeBytes)
	attributes.SetTimeout(24 * time.Hour)
	return fs.OK
}

// Statfs implements fs.NodeStatfser. The loop device discards in units of the block size.
func (*disk) Statfs(_ context.Context, statistics *fuse.StatfsOut) syscall.Errno {
	statistics.Bsize = 4096
	return fs.OK
}

// Open implements fs.NodeOpener.
func (*disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, fs.OK
}

// Read implements fs.NodeReader.
func (d *disk) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	done := d.model.submitRequest(offset, len(buffer), false)
	size, err := d.image.ReadAt(buffer[:max(0, min(int64(len(buffer)), d.sizeBytes-offset))], offset)
	<-done
	return fuse.ReadResultData(buffer[:size]), fs.ToErrno(err)
}

// Write implements fs.NodeWriter.
func (d *disk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	done := d.model.submitRequest(offset, len(data), true)
	size, err := d.image.WriteAt(data, offset)
	<-done
	if errors.Is(err, os.ErrClosed) { // A detached filesystem writes until its last user has gone.
		return uint32(len(data)), fs.OK
	}
	return uint32(size), fs.ToErrno(err)
}

// Fsync implements fs.NodeFsyncer. The model has no write cache, so a flush takes no time.
func (*disk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return fs.OK }

// Allocate implements fs.NodeAllocater. A discard takes no time, because it only keeps the image small.
func (d *disk) Allocate(_ context.Context, _ fs.FileHandle, offset, length uint64, _ uint32) syscall.Errno {
	return fs.ToErrno(unix.Fallocate(int(d.image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length)))
}
