//go:build !linux

package outputfile

import (
	"errors"
	"os"
)

// filesystemSyncer covers no file, because only Linux can sync one filesystem and report its errors.
type filesystemSyncer struct{}

func openFilesystemSyncer(*os.Root) *filesystemSyncer { return nil }
func (*filesystemSyncer) covers(*os.File) bool        { return false }
func (*filesystemSyncer) syncAll() error              { return errors.ErrUnsupported }
func (*filesystemSyncer) close()                      {}
