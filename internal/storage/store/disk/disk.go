// Package disk runs the store's modifications of files, and ends them and the background tasks after a failure or a stop.
//
// Invariants:
//   - A failed fsync is sticky, as is every other failed modification except for a lack of space, resources or support.
//   - No modification starts after a sticky failure.
//   - A replaced file has either its old or its complete new content.
package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// DirectoryName is the store's directory, relative to the data directory.
	DirectoryName   = "store"
	TemporarySuffix = ".tmp"
)

// ErrFailed wraps the cause of the sticky failure.
var ErrFailed = errors.New("store has failed")

// Disk runs the store's modifications, and stops them after a failure. It is safe for concurrent use.
type Disk struct {
	runtime                 sched.Runtime
	FS                      *diskhealth.Monitor
	account                 *quota.Account
	writtenBytes, readBytes atomic.Int64
	isClosed, hasBegunStop  atomic.Bool
	throttle                atomic.Pointer[func(bytes int, isCompaction bool)]
	leftoverSignal          sched.Signal

	mutex sync.Mutex // protects leftovers
	// leftovers has the charge of each temporary file whose unlink has failed, by final name.
	leftovers map[string]int64
}

// New returns a Disk that notifies leftoverSignal when RemoveLeftovers has work.
func New(runtime sched.Runtime, filesystem vfs.FS, account *quota.Account, leftoverSignal sched.Signal) *Disk {
	return &Disk{runtime: runtime, FS: diskhealth.Wrap(runtime, filesystem), account: account, leftoverSignal: leftoverSignal, leftovers: map[string]int64{}}
}

// GetByteCounts returns the bytes written and read so far.
func (d *Disk) GetByteCounts() (writtenBytes, readBytes int64) {
	return d.writtenBytes.Load(), d.readBytes.Load()
}

// CountRead adds to the read bytes those of a read that has bypassed Read.
func (d *Disk) CountRead(byteCount int64) { d.readBytes.Add(byteCount) }

// GetFailure returns the sticky failure, which wraps ErrFailed, or nil.
func (d *Disk) GetFailure() error { return WrapFailure(d.FS.GetFailure()) }

func WrapFailure(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrFailed, cause)
}

// Fail makes the first error that it is given sticky, and returns the sticky error.
func (d *Disk) Fail(err error) error {
	d.FS.Fail(err)
	return d.GetFailure()
}

// Modify runs operation, unless the store has failed. Every error is sticky except a lack of space, resources or support.
func (d *Disk) Modify(operation func() error) error {
	if failure := d.GetFailure(); failure != nil {
		return failure
	}
	err := operation()
	if err == nil || vfs.IsNoSpace(err) || diskhealth.IsResourceShortage(err) || errors.Is(err, errors.ErrUnsupported) {
		return quota.WrapNoSpace(err)
	}
	return d.Fail(err)
}

func (d *Disk) Create(name string) (file vfs.File, err error) {
	err = d.Modify(func() error {
		file, err = d.FS.Create(name)
		return err
	})
	return file, err
}

func (d *Disk) Read(file vfs.File, buffer []byte, offset uint32) error {
	count, err := file.ReadAt(buffer, int64(offset))
	d.readBytes.Add(int64(count))
	return err
}

func (d *Disk) Write(file vfs.File, content []byte, offset int64) error {
	return d.Modify(func() error {
		count, err := file.WriteAt(content, offset)
		d.writtenBytes.Add(int64(count))
		return err
	})
}

// Truncate durably shortens file. Every error is sticky, because the bytes that remain would be taken for live entries.
func (d *Disk) Truncate(file vfs.File, size int64) error {
	if err := d.account.RetryToReclaim(func() error { return file.Truncate(size) }); err != nil { // Btrfs needs space to cut a file.
		return d.Fail(err)
	}
	return d.Sync(file)
}

// Sync makes file durable. Every error is sticky, because a second fsync could succeed without the lost data.
func (d *Disk) Sync(file vfs.File) error {
	if err := file.Sync(); err != nil {
		return d.Fail(err)
	}
	return d.GetFailure()
}

// SyncDirectory makes the names in the store's directory durable. Every error is sticky except a lack of resources.
func (d *Disk) SyncDirectory() error {
	err := d.FS.SyncDirectory(DirectoryName)
	if err != nil && !diskhealth.IsResourceShortage(err) {
		return d.Fail(err)
	}
	return err
}

// Publish durably renames the temporary file of name to name. After an error that is not sticky, nothing has changed.
func (d *Disk) Publish(name string) error {
	if err := d.Modify(func() error { return d.FS.Rename(name+TemporarySuffix, name) }); err != nil {
		return err
	}
	for {
		err := d.SyncDirectory()
		if err == nil || errors.Is(err, ErrFailed) { // Otherwise the directory could not be opened, and no fsync has failed.
			return err
		}
		sched.Sleep(d.runtime, MinRetryDelay)
	}
}

// Remove unlinks name, which may be missing already.
func (d *Disk) Remove(name string) error {
	return d.Modify(func() error {
		if err := d.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func CreateEmptyFile(fs vfs.FS, name string) error {
	file, err := fs.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// IsFileFault reports whether err, from opening a listed file, concerns that file and may last, as with a damaged inode.
func IsFileFault(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !diskhealth.IsResourceShortage(err)
}

// OpenExisting returns the open file name with its description.
func (d *Disk) OpenExisting(name string) (vfs.File, vfs.FileInfo, error) {
	file, err := vfs.RetryLookup(d.FS.Open, name)
	if err != nil {
		return nil, vfs.FileInfo{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, vfs.FileInfo{}, errors.Join(err, file.Close())
	}
	return file, info, nil
}
