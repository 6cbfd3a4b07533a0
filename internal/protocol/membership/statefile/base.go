package statefile

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const basePrefix = "base-"

// GetBasePath returns the path in a data directory of the base with hash. It may be a hard link to a file that other nodes have too.
func GetBasePath(hash memberbase.Hash) string { return Directory + "/" + basePrefix + hash.String() }

// IsBaseName reports whether name, in Directory, is that of a base or of its temporary file.
func IsBaseName(name string) bool { return strings.HasPrefix(name, basePrefix) }

// MapBase returns the base in the file name, which must have hash. The error is IsFatalLoadError unless the file is missing or damaged.
func MapBase(fileSystem vfs.FS, name string, hash memberbase.Hash) (*memberbase.Base, error) {
	mapping, err := fileSystem.MapFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %s: %w", errUnreadable, name, err)
	}
	base, err := memberbase.Open(mapping.Content, hash, mapping)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return base, nil
}

// WriteBase durably writes the base with content and hash. It takes reserved space only if isReplacement:
// the removal of the former base returns that, and the table file would otherwise grow until it cannot be saved.
func WriteBase(fileSystem vfs.FS, account *quota.Account, content []byte, hash memberbase.Hash, isReplacement bool) error {
	name := GetBasePath(hash)
	damaged, _ := fileSystem.Stat(name) // A missing file has no size.
	priority, runWrite := quota.PriorityRepair, func(write func() error) error { return write() }
	if isReplacement {
		priority, runWrite = quota.PriorityReserve, account.RetryWithReserve
	}
	if err := account.Reserve(priority, int64(len(content))); err != nil {
		return err
	}
	if err := runWrite(func() error { return vfs.ReplaceFile(fileSystem, name, content) }); err != nil {
		account.Release(int64(len(content)))
		return quota.WrapNoSpace(err)
	}
	account.Release(damaged.Size)
	return nil
}

// RemoveOtherBases removes every base but the one at keptPath, which may be "", and what a crash has left of a new one.
// A removal that is not durable is repeated by a later call.
func RemoveOtherBases(fileSystem vfs.FS, account *quota.Account, keptPath string) error {
	names, err := fileSystem.List(Directory)
	for _, name := range names {
		if path := Directory + "/" + name; IsBaseName(name) && path != keptPath {
			info, _ := fileSystem.Stat(path) // The next start counts the space of a file that cannot be examined.
			removeErr := fileSystem.Remove(path)
			if err = errors.Join(err, removeErr); removeErr == nil {
				account.Release(info.Size)
			}
		}
	}
	return err
}
