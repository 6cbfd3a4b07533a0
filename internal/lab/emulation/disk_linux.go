package emulation

import (
	"cmp"
	"errors"
	"fmt"
	"net/rpc"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const minCacheCheckInterval = 20 * time.Millisecond

// disk is a filesystem on a device of the disk server.
type disk struct {
	server     *rpc.Client
	mountPoint string
	limits     atomic.Pointer[DiskLimits]
	closed     chan struct{}
}

// mountDisk creates the directory mountPoint and mounts a new filesystem on it. The content takes space beside that directory.
func mountDisk(mountPoint string, sizeBytes int64) (*disk, error) {
	server, err := connectDiskServer()
	if err := errors.Join(err, os.MkdirAll(mountPoint, 0o755)); err != nil {
		return nil, err
	}
	d, imagePath := &disk{server: server, mountPoint: mountPoint, closed: make(chan struct{})}, mountPoint+".image"
	if err = errors.Join(os.WriteFile(imagePath, nil, 0o600), os.Truncate(imagePath, sizeBytes)); err == nil {
		_, err = runCommand("mkfs.ext4", "-q", "-b", "4096", "-J", "size=32", "-E", "lazy_itable_init=1,lazy_journal_init=1", imagePath)
	}
	if err == nil {
		err = d.callServer("MountDevice", DiskRequest{ImagePath: imagePath}, nil)
	}
	if err == nil {
		if err = d.mountFilesystem(); err != nil {
			err = errors.Join(err, d.callServer("RemoveDevice", DiskRequest{}, nil))
		}
	}
	if err = errors.Join(err, os.Remove(imagePath)); err != nil {
		return nil, fmt.Errorf("mount an emulated disk on %s: %w", mountPoint, err)
	}
	d.limits.Store(&DiskLimits{})
	go d.limitCache()
	return d, nil
}

func (d *disk) callServer(method string, request DiskRequest, counters *DiskCounters) error {
	request.MountPoint = d.mountPoint
	return d.server.Call("DiskServer."+method, request, cmp.Or(counters, &DiskCounters{}))
}

// mountFilesystem leaves the FUSE mount and the loop device detached, so that both end with the filesystem's mount.
func (d *disk) mountFilesystem() error {
	loopPath, err := runCommand("losetup", "--find", "--show", "--direct-io=on", filepath.Join(d.mountPoint, deviceFileName))
	if err = errors.Join(err, unix.Unmount(d.mountPoint, unix.MNT_DETACH)); err != nil {
		return err
	}
	mountError := unix.Mount(loopPath, d.mountPoint, "ext4", 0, "discard,noinit_itable")
	_, err = runCommand("losetup", "--detach", loopPath)
	return errors.Join(mountError, err)
}

func (d *disk) setLimits(limits DiskLimits) error {
	d.limits.Store(&limits)
	return d.callServer("SetLimits", DiskRequest{Limits: limits}, nil)
}

func (d *disk) getCounters() (counters DiskCounters, err error) {
	err = d.callServer("GetCounters", DiskRequest{}, &counters)
	return counters, err
}

// limitCache evicts the page cache whenever the disk has transferred CacheBytes, until d.closed receives.
func (d *disk) limitCache() {
	for evictedAtBytes, delay := int64(0), minCacheCheckInterval; ; {
		select {
		case <-d.closed:
			return
		case <-time.After(delay):
		}
		limits := d.limits.Load()
		if delay = minCacheCheckInterval; limits.CacheBytes == 0 {
			continue
		}
		counters, err := d.getCounters()
		transferredBytes := counters.ReadBytes + counters.WrittenBytes
		if remainingBytes := evictedAtBytes + limits.CacheBytes - transferredBytes; remainingBytes > 0 {
			delay = max(delay, computeDuration(float64(remainingBytes), limits.BytesPerSecond))
		} else if err == nil && EvictPageCache(d.mountPoint) == nil {
			evictedAtBytes = transferredBytes
		}
	}
}

func (d *disk) unmount() error {
	d.closed <- struct{}{}
	return errors.Join(d.setLimits(DiskLimits{}), unix.Unmount(d.mountPoint, unix.MNT_DETACH), d.callServer("RemoveDevice", DiskRequest{}, nil))
}
