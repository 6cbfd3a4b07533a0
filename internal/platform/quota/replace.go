package quota

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// ReplaceFile atomically writes content to name, whose size is *accountedBytes, and updates that and the account.
// It uses the reserve, so it is for the small files that a full node must still save.
func (a *Account) ReplaceFile(fs vfs.FS, name string, content []byte, accountedBytes *int64) error {
	size := int64(len(content))
	if err := a.Reserve(PriorityReserve, size); err != nil {
		return err
	}
	err := a.RetryWithReserve(func() error { return vfs.ReplaceFile(fs, name, content) })
	if err == nil {
		size, *accountedBytes = *accountedBytes, size
	}
	a.Release(size)
	return err
}
