package store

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
	// directoryName is the store's directory, relative to the data directory.
	directoryName   = "store"
	temporarySuffix = ".tmp"
)

// errStoreFailed wraps the cause of the sticky failure.
var errStoreFailed = errors.New("store has failed")

// disk runs the store's modifications, and stops them after a failure. It is safe for concurrent use.
type disk struct {
	runtime                 sched.Runtime
	fs                      *diskhealth.Monitor
	account                 *quota.Account
	writtenBytes, readBytes atomic.Int64
	isClosed, hasBegunStop  atomic.Bool
	throttle                atomic.Pointer[func(bytes int, isCompaction bool)]
	leftoverSignal          sched.Signal

	mutex sync.Mutex // protects leftovers
	// leftovers has the charge of each temporary file whose unlink has failed, by final name.
	leftovers map[string]int64
}

// newDisk returns a Disk that notifies leftoverSignal when RemoveLeftovers has work.
func newDisk(runtime sched.Runtime, filesystem vfs.FS, account *quota.Account, leftoverSignal sched.Signal) *disk {
	return &disk{runtime: runtime, fs: diskhealth.Wrap(runtime, filesystem), account: account, leftoverSignal: leftoverSignal, leftovers: map[string]int64{}}
}

// getByteCounts returns the bytes written and read so far.
func (d *disk) getByteCounts() (writtenBytes, readBytes int64) {
	return d.writtenBytes.Load(), d.readBytes.Load()
}

// countRead adds to the read bytes those of a read that has bypassed Read.
func (d *disk) countRead(byteCount int64) { d.readBytes.Add(byteCount) }

func (d *disk) getFailure() error { return wrapFailure(d.fs.GetFailure()) }

func wrapFailure(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errStoreFailed, cause)
}

// fail makes the first error that it is given sticky, and returns the sticky error.
func (d *disk) fail(err error) error {
	d.fs.Fail(err)
	return d.getFailure()
}

// modify runs operation, unless the store has failed. Every error is sticky except a lack of space, resources or support.
func (d *disk) modify(operation func() error) error {
	if failure := d.getFailure(); failure != nil {
		return failure
	}
	err := operation()
	if err == nil || vfs.IsNoSpace(err) || diskhealth.IsResourceShortage(err) || errors.Is(err, errors.ErrUnsupported) {
		return quota.WrapNoSpace(err)
	}
	return d.fail(err)
}

func (d *disk) create(name string) (file vfs.File, err error) {
	err = d.modify(func() error {
		file, err = d.fs.Create(name)
		return err
	})
	return file, err
}

func (d *disk) read(file vfs.File, buffer []byte, offset uint32) error {
	count, err := file.ReadAt(buffer, int64(offset))
	d.readBytes.Add(int64(count))
	return err
}

func (d *disk) write(file vfs.File, content []byte, offset int64) error {
	return d.modify(func() error {
		count, err := file.WriteAt(content, offset)
		d.writtenBytes.Add(int64(count))
		return err
	})
}

// truncate durably shortens file. Every error is sticky, because the bytes that remain would be taken for live entries.
func (d *disk) truncate(file vfs.File, size int64) error {
	if err := d.account.RetryToReclaim(func() error { return file.Truncate(size) }); err != nil { // Btrfs needs space to cut a file.
		return d.fail(err)
	}
	return d.sync(file)
}

// sync makes file durable. Every error is sticky, because a second fsync could succeed without the lost data.
func (d *disk) sync(file vfs.File) error {
	if err := file.Sync(); err != nil {
		return d.fail(err)
	}
	return d.getFailure()
}

func (d *disk) syncDirectory() error {
	err := d.fs.SyncDirectory(directoryName)
	if err != nil && !diskhealth.IsResourceShortage(err) {
		return d.fail(err)
	}
	return err
}

// publish durably renames the temporary file of name to name. After an error that is not sticky, nothing has changed.
func (d *disk) publish(name string) error {
	if err := d.modify(func() error { return d.fs.Rename(name+temporarySuffix, name) }); err != nil {
		return err
	}
	for {
		err := d.syncDirectory()
		if err == nil || errors.Is(err, errStoreFailed) { // Otherwise the directory could not be opened, and no fsync has failed.
			return err
		}
		sched.Sleep(d.runtime, minRetryDelay)
	}
}

// remove unlinks name, which may be missing already.
func (d *disk) remove(name string) error {
	return d.modify(func() error {
		if err := d.fs.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

func createEmptyFile(fs vfs.FS, name string) error {
	file, err := fs.Create(name)
	if err != nil {
		return err
	}
	return file.Close()
}

// isFileFault reports whether err, from opening a listed file, concerns that file and may last, as with a damaged inode.
func isFileFault(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !diskhealth.IsResourceShortage(err)
}

// openExisting returns the open file name with its description.
func (d *disk) openExisting(name string) (vfs.File, vfs.FileInfo, error) {
	file, err := vfs.RetryLookup(d.fs.Open, name)
	if err != nil {
		return nil, vfs.FileInfo{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, vfs.FileInfo{}, errors.Join(err, file.Close())
	}
	return file, info, nil
}
