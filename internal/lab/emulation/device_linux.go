package emulation

import (
	"context"
	"errors"
	"io"
	"log"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const deviceFileName = "device"

// device is a file that FUSE serves at the speed of model.
type device struct {
	fs.Inode
	model diskModel
	// image is a sparse file with the content.
	image     *os.File
	sizeBytes int64
}

// mountDevice mounts a directory on mountPoint whose only file, deviceFileName, has the content of imagePath.
func mountDevice(imagePath, mountPoint string) (*device, error) {
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	d, root := &device{image: image}, &fs.Inode{}
	if d.sizeBytes, err = image.Seek(0, io.SeekEnd); err == nil {
		_, err = fs.Mount(mountPoint, root, &fs.Options{
			MountOptions: fuse.MountOptions{
				DirectMountStrict: true, DisableSplice: true, MaxWrite: 1 << 20, MaxBackground: 64, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
				Logger: log.New(io.Discard, "", 0), // It would report each unmount as an aborted connection.
			},
			OnAdd: func(ctx context.Context) {
				root.AddChild(deviceFileName, root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
			},
		})
	}
	if err != nil {
		return nil, errors.Join(err, image.Close())
	}
	return d, nil
}

// Getattr implements fs.NodeGetattrer.
func (d *device) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode, attributes.Size = 0o600, uint64(d.sizeBytes)
	attributes.SetTimeout(24 * time.Hour)
	return fs.OK
}

// Statfs implements fs.NodeStatfser. The loop device discards in units of the block size.
func (*device) Statfs(_ context.Context, statistics *fuse.StatfsOut) syscall.Errno {
	statistics.Bsize = 4096
	return fs.OK
}

// Open implements fs.NodeOpener.
func (*device) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, fs.OK
}

// Read implements fs.NodeReader.
func (d *device) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	done := d.model.submitRequest(offset, len(buffer), false)
	size, err := d.image.ReadAt(buffer[:max(0, min(int64(len(buffer)), d.sizeBytes-offset))], offset)
	<-done
	return fuse.ReadResultData(buffer[:size]), fs.ToErrno(err)
}

// Write implements fs.NodeWriter.
func (d *device) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	done := d.model.submitRequest(offset, len(data), true)
	size, err := d.image.WriteAt(data, offset)
	<-done
	if errors.Is(err, os.ErrClosed) { // A detached filesystem writes until its last user has gone.
		return uint32(len(data)), fs.OK
	}
	return uint32(size), fs.ToErrno(err)
}

// Fsync implements fs.NodeFsyncer. The model has no write cache, so a flush takes no time.
func (*device) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return fs.OK }

// Allocate implements fs.NodeAllocater. A discard takes no time, because it only keeps the image small.
func (d *device) Allocate(_ context.Context, _ fs.FileHandle, offset, length uint64, _ uint32) syscall.Errno {
	return fs.ToErrno(unix.Fallocate(int(d.image.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length)))
}
