package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fenwick-commons/fenwick/internal/quota"
	"github.com/fenwick-commons/fenwick/internal/sched"
	"github.com/fenwick-commons/fenwick/internal/vfs"
)

// hangTimeout is how long a write or fsync may run before the store reports a failure.
const hangTimeout = 20 * time.Second

// disk runs the store's modifications, and records which of them fail or hang.
type disk struct {
	runtime      sched.Runtime
	fs           vfs.FS
	writtenBytes atomic.Int64
	failure      atomic.Pointer[error]

	mutex           sync.Mutex // protects lastOperationID and startTimes
	lastOperationID uint64
	startTimes      map[uint64]sched.Instant
}

func newDisk(runtime sched.Runtime, fs vfs.FS) *disk {
	return &disk{runtime: runtime, fs: fs, startTimes: map[uint64]sched.Instant{}}
}

func (d *disk) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// fail makes the first error that it is given sticky, and returns the sticky error.
func (d *disk) fail(err error) error {
	d.failure.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", ErrFailed, err)))
	return d.getFailure()
}

func (d *disk) checkHung() error {
	now := d.runtime.Now()
	var longest time.Duration
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, startedAt := range d.startTimes {
		longest = max(longest, now.Sub(startedAt))
	}
	if longest > hangTimeout {
		return fmt.Errorf("%w: a write or fsync has been running for %v, limit %v", ErrFailed, longest.Round(time.Second), hangTimeout)
	}
	return nil
}

func (d *disk) runTimed(operation func() error) error {
	now := d.runtime.Now()
	d.mutex.Lock()
	d.lastOperationID++
	id := d.lastOperationID
	d.startTimes[id] = now
	d.mutex.Unlock()
	err := operation()
	d.mutex.Lock()
	delete(d.startTimes, id)
	d.mutex.Unlock()
	return err
}

// isResourceShortage reports whether err is a lack of file descriptors or memory, which says nothing about the disk.
func isResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// modify runs operation, unless the store has failed. Every error is sticky except a lack of space, resources or support.
func (d *disk) modify(operation func() error) error {
	if failure := d.getFailure(); failure != nil {
		return failure
	}
	err := d.runTimed(operation)
	if err == nil || vfs.IsNoSpace(err) || isResourceShortage(err) || errors.Is(err, errors.ErrUnsupported) {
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

func (d *disk) write(file vfs.File, content []byte, offset int64) error {
	return d.modify(func() error {
		count, err := file.WriteAt(content, offset)
		d.writtenBytes.Add(int64(count))
		return err
	})
}

// truncate durably shortens file. Every error is sticky, because the bytes that remain would be taken for live entries.
func (d *disk) truncate(file vfs.File, size int64) error {
	if err := d.runTimed(func() error { return file.Truncate(size) }); err != nil {
		return d.fail(err)
	}
	return d.sync(file)
}

// sync makes file durable. Every error is sticky, because a second fsync could succeed without the lost data.
func (d *disk) sync(file vfs.File) error {
	if err := d.runTimed(file.Sync); err != nil {
		return d.fail(err)
	}
	return d.getFailure()
}

func (d *disk) syncDirectory() error {
	err := d.runTimed(func() error { return d.fs.SyncDirectory(directoryName) })
	if err != nil && !isResourceShortage(err) {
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
		if err == nil || errors.Is(err, ErrFailed) { // Otherwise the directory could not be opened, and no fsync has failed.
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

func (d *disk) removeTemporary(name string) error { return d.remove(name + temporarySuffix) }
