package vfs

import "github.com/fenwick-commons/fenwick/internal/rawio"

// ReadCachedAt implements CachedReader.
func (f osFile) ReadCachedAt(buffer []byte, offset int64) (isRead bool) {
	_ = f.runSystemCall("read", func(descriptor int) error {
		isRead = rawio.ReadCached(descriptor, buffer, offset)
		return nil
	})
	return isRead
}
