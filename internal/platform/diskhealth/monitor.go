// Package diskhealth checks what a node assumes about its disk, because neither the page cache nor an open descriptor
// shows that the device works or that a file still has its name.
//
// Invariants:
//   - An I/O error in any modification is a sticky failure. After an I/O error in a read, the device is probed.
//   - A successful Sync or VerifyPath means that a restart would find the file, at least as long as the node left it.
//   - A successful Confirm means that a write that began after the Ticket has been fsynced on the probe file's device.
package diskhealth

import (
	"container/list"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Monitor is a vfs.FS that observes every operation on a data directory. It is safe for concurrent use.
type Monitor struct {
	vfs.FS
	runtime     sched.Runtime
	failure     atomic.Pointer[error]
	failed      sched.Signal
	readPermits [readClassCount]*sched.Semaphore

	mutex sync.Mutex // protects the fields below, and every link and monitoredFile
	// clock orders tickets, read errors and the starts of modifications.
	clock      Ticket
	startTimes map[Ticket]sched.Instant // of the running modifications
	// runningReads ascends by start. Its first element has been the first since firstReadAt.
	runningReads list.List
	firstReadAt  sched.Instant
	runClock     runClock
	links        map[string]*link
	probe        probe
	syncMeter    syncMeter
	// toleratedUntil is the latest end of a finished modification plus its computeTolerance.
	toleratedUntil sched.Instant
}

// Wrap returns a monitor of filesystem, or filesystem itself if it is one.
func Wrap(runtime sched.Runtime, filesystem vfs.FS) *Monitor {
	if monitor, isMonitor := filesystem.(*Monitor); isMonitor {
		return monitor
	}
	return &Monitor{
		FS: filesystem, runtime: runtime, failed: runtime.NewSignal(), readPermits: newReadPermits(runtime),
		startTimes: map[Ticket]sched.Instant{}, links: map[string]*link{},
	}
}

// GetFailure returns the sticky failure, or nil. It never blocks.
func (m *Monitor) GetFailure() error {
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Fail makes cause the sticky failure, unless there is one already.
func (m *Monitor) Fail(cause error) {
	m.failure.CompareAndSwap(nil, &cause)
	m.failed.Notify()
}

// WaitForFailure blocks until there is a sticky failure, and returns it. At most one task calls it.
func (m *Monitor) WaitForFailure() error {
	m.failed.Wait(sched.Forever)
	return m.GetFailure()
}

// IsResourceShortage reports whether err is a lack of file descriptors or memory, which says nothing about the disk.
func IsResourceShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// isIOError reports whether err is anything but a result that a working filesystem gives.
func isIOError(err error) bool {
	if err == nil || vfs.IsNoSpace(err) || IsResourceShortage(err) {
		return false
	}
	for _, ordinary := range []error{io.EOF, fs.ErrNotExist, fs.ErrExist, fs.ErrClosed, syscall.ENOTDIR, errors.ErrUnsupported} {
		if errors.Is(err, ordinary) {
			return false
		}
	}
	return true
}

// runModification times and observes operation, which receives its start.
func (m *Monitor) runModification(operation func(startedAt Ticket) error) error {
	m.mutex.Lock()
	m.clock++
	startedAt, now := m.clock, m.getRunTime()
	m.startTimes[startedAt] = now
	m.mutex.Unlock()
	err := m.observeModification(operation(startedAt))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	endedAt := m.getRunTime()
	m.toleratedUntil = max(m.toleratedUntil, endedAt.Add(computeTolerance(endedAt.Sub(now))))
	delete(m.startTimes, startedAt)
	return err
}

// observeModification returns err, and makes an I/O error sticky.
func (m *Monitor) observeModification(err error) error {
	if isIOError(err) {
		m.Fail(err)
	}
	return err
}

// observeRead returns err. An I/O error voids the earlier evidence and starts a probe, which tells a bad sector from a dead device.
func (m *Monitor) observeRead(err error) error {
	if isIOError(err) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.probe.lastReadErrorAt = m.clock
		m.requestProbe(m.clock)
	}
	return err
}

// Stat implements vfs.FS.
func (m *Monitor) Stat(name string) (vfs.FileInfo, error) {
	defer m.endRead(m.beginRead())
	info, err := m.FS.Stat(name)
	return info, m.observeRead(err)
}

// MapFile implements vfs.FS.
func (m *Monitor) MapFile(name string) (*vfs.Mapping, error) {
	defer m.endRead(m.beginRead())
	mapping, err := m.FS.MapFile(name)
	return mapping, m.observeRead(err)
}

// List implements vfs.FS.
func (m *Monitor) List(directory string) ([]string, error) {
	defer m.endRead(m.beginRead())
	names, err := m.FS.List(directory)
	return names, m.observeRead(err)
}

// MakeDirectory implements vfs.FS.
func (m *Monitor) MakeDirectory(name string) error {
	return m.runModification(func(Ticket) error { return m.FS.MakeDirectory(name) })
}

// SyncDirectory implements vfs.FS.
func (m *Monitor) SyncDirectory(directory string) error {
	return m.runModification(func(Ticket) error { return m.FS.SyncDirectory(directory) })
}

// SyncFreedSpace implements vfs.FS. It is not timed, because it also waits for the writes of other programs.
func (m *Monitor) SyncFreedSpace() error { return m.observeModification(m.FS.SyncFreedSpace()) }
