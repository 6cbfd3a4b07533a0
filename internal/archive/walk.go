package archive

import (
	"context"
	"io/fs"
	"os"
	"strings"
)

// visitor receives a file's path and type, or the error that prevented listing path.
type visitor func(path string, fileType fs.FileMode, err error) error

// walkFiles visits everything but directories at and under paths, in lexical order within each directory.
// It follows symbolic links only in paths, and reports a pipe or "-" there as a regular file.
// Unlike filepath.WalkDir, it keeps each of paths as typed: "./-" must not become "-", which sha256sum reads as stdin.
func walkFiles(paths []string, visit visitor) error {
	for _, path := range paths {
		var fileType fs.FileMode
		if info, err := os.Stat(path); err == nil && info.IsDir() && path != stdinPath {
			fileType = fs.ModeDir
		}
		if err := walkEntry(path, fileType, visit); err != nil {
			return err
		}
	}
	return nil
}

func walkEntry(path string, fileType fs.FileMode, visit visitor) error {
	if !fileType.IsDir() {
		return visit(path, fileType, nil)
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return visit(path, fileType, err)
	}
	for _, entry := range entries {
		if err := walkEntry(strings.TrimSuffix(path, "/")+"/"+entry.Name(), entry.Type(), visit); err != nil {
			return err
		}
	}
	return nil
}

// sumFileSizes returns the total size of the regular files under paths, as the end of a progress bar.
func sumFileSizes(ctx context.Context, paths []string) (totalBytes int64) {
	_ = walkFiles(paths, func(path string, fileType fs.FileMode, _ error) error {
		if info, err := os.Stat(path); err == nil && fileType.IsRegular() {
			totalBytes += info.Size()
		}
		return ctx.Err()
	})
	return totalBytes
}
