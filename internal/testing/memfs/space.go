package memfs

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// CanPunchHoles implements vfs.FS.
func (*FS) CanPunchHoles() bool { return true }

// CheckDeviceReads implements vfs.FS.
func (m *FS) CheckDeviceReads() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasOnlyCachedReads {
		return vfs.ErrUnsuitable
	}
	return nil
}

// DisableDeviceReads makes ReadUncached use the page cache, as a FUSE filesystem may.
func (m *FS) DisableDeviceReads() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasOnlyCachedReads = true
}

// GetFreeBytes implements vfs.FS.
func (m *FS) GetFreeBytes() (int64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return max(0, m.limitBytes-m.allocatedBytes), nil
}

// SyncFreedSpace implements vfs.FS. Freed space is available at once.
func (*FS) SyncFreedSpace() error { return nil }

// ReserveMetadata does nothing, because metadata takes no space.
func (*file) ReserveMetadata(int64) error { return nil }

// MapFile implements vfs.FS with a private copy.
func (f *FS) MapFile(name string) (*vfs.Mapping, error) {
	content, err := vfs.ReadFile(f, name)
	return &vfs.Mapping{Content: content}, err
}
