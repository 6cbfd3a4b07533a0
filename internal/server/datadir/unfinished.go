package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// creationPatterns match what CheckFilesystem and Create write before VersionFile, in order.
var creationPatterns = []string{
	vfs.SampleFileName, vfs.CheckFileName, statefile.FirstStartFile + ".tmp", statefile.FirstStartFile, statefile.Directory,
	statefile.Directory + "/" + statefile.StopMarkerName, statefile.Directory + "/" + statefile.StopMarkerName + ".tmp",
	KeyFile, "." + KeyFile + "[0-9]*", ConfigFile, "." + ConfigFile + "[0-9]*", "." + VersionFile + "[0-9]*",
}

// lockEmpty is CreateEmpty for a data directory. It first removes what an interrupted creation has left, under the returned lock.
func lockEmpty(path string) (*flock.Flock, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	for _, name := range slices.Backward(listUnfinishedEntries(path)) {
		if err := os.Remove(filepath.Join(path, name)); err != nil {
			return nil, errors.Join(err, lock.Unlock())
		}
	}
	if err := CreateEmpty(path); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return lock, nil
}

// listUnfinishedEntries returns the entries below path in the order of their creation, or nil unless an interrupted creation wrote all of them.
// Create writes FirstStartFile first, for a key that it has not printed yet. A key that is restored from a backup has none.
func listUnfinishedEntries(path string) (names []string) {
	err := fs.WalkDir(os.DirFS(path), ".", func(name string, _ fs.DirEntry, err error) error {
		switch {
		case name == "lost+found":
			return fs.SkipDir
		case name == "." || err != nil:
			return err
		case findCreationIndex(name) < 0:
			return fs.ErrExist
		}
		names = append(names, name)
		return nil
	})
	slices.SortFunc(names, func(a, b string) int { return findCreationIndex(a) - findCreationIndex(b) })
	followsFirstStart := func(name string) bool { return findCreationIndex(name) > findCreationIndex(statefile.FirstStartFile) }
	if err != nil || slices.ContainsFunc(names, followsFirstStart) && !slices.Contains(names, statefile.FirstStartFile) {
		return nil
	}
	if key, err := ReadKey(filepath.Join(path, KeyFile)); !errors.Is(err, fs.ErrNotExist) {
		filesystem, openErr := vfs.NewReadOnlyOS(path)
		if errors.Join(err, openErr) != nil {
			return nil
		}
		defer filesystem.Close()
		if isNew, _ := statefile.NewFirstStartFile(filesystem, nil).IsFor(key); !isNew {
			return nil
		}
	}
	return names
}

// findCreationIndex returns the index of the first of creationPatterns that matches name, or -1.
func findCreationIndex(name string) int {
	return slices.IndexFunc(creationPatterns, func(pattern string) bool {
		isMatch, _ := filepath.Match(pattern, name)
		return isMatch
	})
}
