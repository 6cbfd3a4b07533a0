package vfs

// mapSharedPages returns nil, because macOS has no lease that would report a write to the file.
func mapSharedPages(osFile) *Mapping { return nil }
