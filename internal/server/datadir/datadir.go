// Package datadir creates, locks and reads the files of a data directory that exist before the node first starts:
// its format version, key, certificate, network file and configuration.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// FormatVersion is the version of the directory layout that this build reads and writes.
const FormatVersion = 1

// Names of the entries of a data directory.
const (
	VersionFile       = "format-version"
	KeyFile           = "node.key"
	CertificateFile   = "certificate.json"
	NetworkFile       = "network.json"
	ConfigFile        = "config.toml"
	PruneLogDirectory = "prune-log"
	lockFile          = "lock"
)

// Reasons for which Open refuses a directory.
var (
	ErrNotInitialized = errors.New("not an initialized data directory")
	ErrInUse          = errors.New("data directory is in use by another process")
	ErrNewerFormat    = errors.New("data directory has a newer format")
)

// CreateEmpty creates the directory at path, or checks that it has no entries except a filesystem's lost+found.
func CreateEmpty(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	if err := outputfile.SyncPath(path); err != nil {
		return err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("directory %s is not empty: it contains %q", path, entry.Name())
		}
	}
	return err
}

// Create durably initializes the empty directory at path for key, which is new. tuning is the content of the configuration's [tuning] table.
func Create(path string, key identity.PrivateKey, config Config, tuning string) error {
	configContent, err := config.Format(tuning)
	if err != nil {
		return err
	}
	lock, err := lockEmpty(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	fileSystem, err := vfs.NewOS(path)
	if err != nil {
		return err
	}
	if err := errors.Join(
		statefile.CreateFirstStartFile(fileSystem, vfs.OpenMemory(), key),
		textfile.Write(filepath.Join(path, KeyFile), FormatKey(key), 0o600),
		textfile.Write(filepath.Join(path, ConfigFile), configContent, 0o600)); err != nil {
		return err
	}
	return textfile.Write(filepath.Join(path, VersionFile), fmt.Appendln(nil, FormatVersion), 0o644)
}

// Directory is a data directory that this process has locked.
type Directory struct {
	path string
	lock *flock.Flock
}

// Open locks the data directory at path. It creates nothing in a directory that is not initialized,
// because that is what a mount point looks like without its disk.
func Open(path string) (*Directory, error) {
	content, err := textfile.Read(filepath.Join(path, VersionFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w: it has no %s file; mount its disk, or run \"fenwick init\" for a new node", path, ErrNotInitialized, VersionFile)
	} else if err != nil {
		return nil, err
	}
	switch version, err := strconv.Atoi(strings.TrimSpace(string(content))); {
	case err != nil || version < 1:
		return nil, fmt.Errorf("%s: %s contains %.32q, expected a positive integer", path, VersionFile, content)
	case version > FormatVersion:
		return nil, fmt.Errorf("%s: %w: version %d, this build supports %d; upgrade fenwick", path, ErrNewerFormat, version, FormatVersion)
	}
	lock := flock.New(filepath.Join(path, lockFile))
	_, statErr := os.Lstat(lock.Path())
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	} else if !isLocked {
		return nil, fmt.Errorf("%s: %w", path, ErrInUse)
	}
	directory := &Directory{path: path, lock: lock}
	if errors.Is(statErr, fs.ErrNotExist) {
		directory.setLockOwner()
	}
	return directory, nil
}

// setLockOwner gives a new lock file the owner of the directory or, if that is root, of the version file.
// The node's user could not open one that a command of root has created.
func (d *Directory) setLockOwner() {
	for _, path := range []string{d.path, d.GetPath(VersionFile)} {
		info, err := os.Stat(path)
		if err != nil || os.Geteuid() != 0 {
			return
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
			_ = os.Lchown(d.GetPath(lockFile), int(owner.Uid), int(owner.Gid)) // A read-only filesystem has no new lock file.
			return
		}
	}
}

// GetPath returns the path of the entry name.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

// Close releases the lock.
func (d *Directory) Close() error { return d.lock.Unlock() }
