package outputfile

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"sync"

	"golang.org/x/text/unicode/norm"
)

// ErrOtherSpelling reports a name that the filesystem takes for another, so that two directories would be merged. It wraps fs.ErrExist.
var ErrOtherSpelling = fmt.Errorf("%w under a name that the filesystem does not distinguish from this one, such as in another case", fs.ErrExist)

// subdirectory is the result of the first Mkdir of a name.
type subdirectory struct {
	once  sync.Once
	isNew bool
	err   error
}

// Mkdir creates the directory name, whose parent exists. isNew is false if there was an entry with exactly that name, which may be of any type.
func (d *Directory) Mkdir(name string) (isNew bool, _ error) {
	if name == "." {
		return false, nil
	}
	stored, _ := d.subdirectories.LoadOrStore(name, &subdirectory{})
	result, _ := stored.(*subdirectory)
	result.once.Do(func() {
		defer d.takeSlot()()
		d.markUnsynced(name)
		if result.err = d.Root.Mkdir(name, 0o777); errors.Is(result.err, fs.ErrExist) {
			result.err = d.checkSpelling(name)
		} else {
			result.isNew = result.err == nil
		}
	})
	return result.isNew, result.err
}

// MkdirAll is Mkdir for each component of the clean path name.
func (d *Directory) MkdirAll(name string) error {
	if parent := filepath.Dir(name); parent != name {
		if err := d.MkdirAll(parent); err != nil {
			return err
		}
	}
	_, err := d.Mkdir(name)
	return err
}

// checkSpelling fails with ErrOtherSpelling if the parent of the existing entry name does not list it.
func (d *Directory) checkSpelling(name string) error {
	parent, base := filepath.Dir(name), filepath.Base(name)
	isListed := func(names map[string]bool) bool { // HFS+ decomposes each name.
		return names[base] || runtime.GOOS == "darwin" && names[norm.NFD.String(base)]
	}
	cached, _ := d.listings.Load(parent)
	if names, _ := cached.(map[string]bool); isListed(names) {
		return nil
	}
	entryNames, err := d.readNames(parent) // Another run may have added name since the cached listing.
	if errors.Is(err, fs.ErrPermission) {
		return nil // A directory can be writable but not readable.
	} else if err != nil {
		return err
	}
	names := make(map[string]bool, len(entryNames))
	for _, entryName := range entryNames {
		names[entryName] = true
	}
	if d.listings.Store(parent, names); !isListed(names) {
		return fmt.Errorf("directory %q: %w", base, ErrOtherSpelling)
	}
	return nil
}

func (d *Directory) readNames(directory string) ([]string, error) {
	file, err := d.Root.Open(directory)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(-1)
}

// Symlink is that of Root.
func (d *Directory) Symlink(target, name string) error {
	d.markUnsynced(name)
	return d.Root.Symlink(target, name)
}
