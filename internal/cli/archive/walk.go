package archive

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// walker visits everything but directories, in lexical order within each directory.
type walker struct {
	// followsLinks extends the following of symbolic links to those inside directories.
	followsLinks bool
	// visit receives a file's path and type, or the error that prevented listing path.
	visit func(path string, fileType fs.FileMode, err error) error
}

// walkPaths visits what is at and under paths. It reports a pipe or "-" in paths as a regular file.
// Unlike filepath.WalkDir, it keeps each of paths as typed: "./-" must not become "-", which sha256sum reads as stdin.
func (w walker) walkPaths(paths []string) error {
	for _, path := range paths {
		var fileType fs.FileMode
		if info, err := os.Stat(path); err == nil && info.IsDir() && path != stdinPath {
			fileType = fs.ModeDir
		}
		if err := w.walkEntry(path, fileType, nil); err != nil {
			return err
		}
	}
	return nil
}

func (w walker) walkEntry(path string, fileType fs.FileMode, ancestors []fs.FileInfo) error {
	if !fileType.IsDir() && (fileType != fs.ModeSymlink || !w.followsLinks) {
		return w.visit(path, fileType, nil)
	}
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return w.visit(path, fileType, err)
	case !info.IsDir():
		return w.visit(path, info.Mode().Type(), nil)
	case containsFile(ancestors, info):
		return w.visit(path, fileType, fmt.Errorf("%q leads to a directory that contains it", path))
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return w.visit(path, fileType, err)
	}
	ancestors = append(ancestors, info)
	for _, entry := range entries {
		if err := w.walkEntry(strings.TrimSuffix(path, "/")+"/"+entry.Name(), entry.Type(), ancestors); err != nil {
			return err
		}
	}
	return nil
}

func containsFile(files []fs.FileInfo, file fs.FileInfo) bool {
	return slices.ContainsFunc(files, func(other fs.FileInfo) bool { return os.SameFile(other, file) })
}

// sumFileSizes returns the total size of the regular files under paths, as the end of a progress bar.
func sumFileSizes(ctx context.Context, paths []string, followsLinks bool) (totalBytes int64) {
	_ = walker{followsLinks, func(path string, fileType fs.FileMode, _ error) error {
		if info, err := os.Stat(path); err == nil && fileType.IsRegular() {
			totalBytes += info.Size()
		}
		return ctx.Err()
	}}.walkPaths(paths)
	return totalBytes
}
