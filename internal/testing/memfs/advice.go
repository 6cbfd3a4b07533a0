package memfs

// DisableReadahead does nothing, because nothing is read ahead.
func (*file) DisableReadahead() {}

// Prefetch does nothing, which vfs.File allows.
func (*file) Prefetch(_, _ int64) {}
