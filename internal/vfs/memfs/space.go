package memfs

// CanPunchHoles implements vfs.FS.
func (*FS) CanPunchHoles() bool { return true }

// SyncFreedSpace implements vfs.FS. Freed space is available at once.
func (*FS) SyncFreedSpace() error { return nil }

// ReserveMetadata does nothing, because metadata takes no space.
func (*file) ReserveMetadata(int64) error { return nil }
