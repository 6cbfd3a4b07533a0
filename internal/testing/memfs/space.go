package memfs

// CanPunchHoles implements vfs.FS.
func (*FS) CanPunchHoles() bool { return true }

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
