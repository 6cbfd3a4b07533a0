package diskhealth

import (
	"errors"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// monitoredFile is a vfs.File of a Monitor.
type monitoredFile struct {
	vfs.File
	monitor *Monitor
	link    *link
	// lastWriteAt is the start of the latest write that has succeeded.
	lastWriteAt Ticket
	isClosed    bool
}

// Create implements vfs.FS.
func (m *Monitor) Create(name string) (vfs.File, error) {
	return m.openLink(name, func(target *link) (created vfs.File, err error) {
		err = m.changeLinks(func() error {
			created, err = m.FS.Create(name)
			return err
		}, func() { target.minSize = 0 }, target)
		return created, err
	})
}

// Open implements vfs.FS.
func (m *Monitor) Open(name string) (vfs.File, error) {
	return m.openLink(name, func(*link) (vfs.File, error) {
		defer m.endRead(m.beginRead())
		opened, err := m.FS.Open(name)
		return opened, m.observeRead(err)
	})
}

// openLink acquires the link before it calls open, so that a concurrent removal by the node is not taken for a loss.
func (m *Monitor) openLink(name string, open func(*link) (vfs.File, error)) (vfs.File, error) {
	target := m.acquireLink(name)
	opened, err := open(target)
	if err != nil {
		m.releaseLink(target)
		return nil, err
	}
	file := &monitoredFile{File: opened, monitor: m, link: target}
	m.mutex.Lock()
	changeCount := target.finishedChangeCount
	m.mutex.Unlock()
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !target.hasID {
		if target.id, target.hasID = info.ID, true; target.startedChangeCount == changeCount {
			target.minSize = info.Size
		}
	}
	return file, nil
}

// verifySize precedes an operation that sets the size, and would so hide a truncation by another program.
func (f *monitoredFile) verifySize() error {
	return f.monitor.verifyLink(f.link, func(string) (vfs.FileInfo, error) { return f.File.Stat() })
}

// ReadAt implements vfs.File.
func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.monitor.endRead(f.monitor.beginRead())
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.monitor.observeRead(err)
}

// ReadUncached implements vfs.File.
func (f *monitoredFile) ReadUncached(buffer []byte, offset int64) (int, error) {
	defer f.monitor.endRead(f.monitor.beginRead())
	count, err := f.File.ReadUncached(buffer, offset)
	return count, f.monitor.observeRead(err)
}

// Stat implements vfs.File.
func (f *monitoredFile) Stat() (vfs.FileInfo, error) {
	defer f.monitor.endRead(f.monitor.beginRead())
	info, err := f.File.Stat()
	return info, f.monitor.observeRead(err)
}

// WriteAt implements vfs.File.
func (f *monitoredFile) WriteAt(buffer []byte, offset int64) (count int, err error) {
	m := f.monitor
	err = m.runModification(func(startedAt Ticket) error {
		m.mutex.Lock()
		couldHideTruncation := offset+int64(len(buffer)) >= f.link.minSize && f.link.minSize > 0 && offset > 0
		m.mutex.Unlock()
		if couldHideTruncation {
			if err := f.verifySize(); err != nil {
				return err
			}
		}
		if count, err = f.File.WriteAt(buffer, offset); err == nil && count > 0 {
			m.mutex.Lock()
			f.link.minSize, f.lastWriteAt = max(f.link.minSize, offset+int64(count)), max(f.lastWriteAt, startedAt)
			m.mutex.Unlock()
		}
		return err
	})
	return count, err
}

// Sync implements vfs.File, and then verifies the file's path.
func (f *monitoredFile) Sync() error {
	m := f.monitor
	m.mutex.Lock()
	writtenAt, device := f.lastWriteAt, f.link.id.Device
	m.mutex.Unlock()
	startedAt := m.runtime.Now()
	err := m.runModification(func(Ticket) error {
		if err := f.File.Sync(); err != nil {
			return err
		}
		return m.verifyLink(f.link, m.FS.Stat)
	})
	if err == nil {
		m.mutex.Lock()
		m.syncMeter.addSample(startedAt, m.runtime.Now())
		m.mutex.Unlock()
		m.addEvidence(device, writtenAt)
	}
	return err
}

// Truncate implements vfs.File.
func (f *monitoredFile) Truncate(size int64) error {
	if err := f.verifySize(); err != nil {
		return err
	}
	return f.monitor.changeLinks(func() error { return f.File.Truncate(size) }, func() { f.link.minSize = min(f.link.minSize, size) }, f.link)
}

// PunchHole implements vfs.File.
func (f *monitoredFile) PunchHole(offset, length int64) error {
	return f.monitor.runModification(func(Ticket) error { return f.File.PunchHole(offset, length) })
}

// Allocate implements vfs.File.
func (f *monitoredFile) Allocate(size int64) error {
	return f.monitor.runModification(func(Ticket) error { return f.File.Allocate(size) })
}

// ReserveMetadata implements vfs.File.
func (f *monitoredFile) ReserveMetadata(size int64) error {
	return f.monitor.runModification(func(Ticket) error { return f.File.ReserveMetadata(size) })
}

// Close implements vfs.File.
func (f *monitoredFile) Close() error {
	f.monitor.mutex.Lock()
	wasClosed := f.isClosed
	f.isClosed = true
	f.monitor.mutex.Unlock()
	if !wasClosed {
		f.monitor.releaseLink(f.link)
	}
	return f.monitor.runModification(func(Ticket) error { return f.File.Close() })
}
