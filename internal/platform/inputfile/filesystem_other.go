//go:build !linux

package inputfile

import "errors"

// classifyDevice trusts no timestamps, because macOS sets them for a mapped page only when it writes that back.
func classifyDevice(int, uint64) FilesystemClass { return FilesystemShared }
func protectMappedPages(int) error               { return errors.ErrUnsupported }
func dropCachedPages(int) error                  { return nil }
