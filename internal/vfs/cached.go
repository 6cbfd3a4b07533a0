package vfs

// CachedReader is a File that can tell whether a read needs the disk.
type CachedReader interface {
	// ReadCachedAt fills buffer from the page cache without blocking, or returns false.
	ReadCachedAt(buffer []byte, offset int64) bool
}
