package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// syncConcurrency lets the device merge the cache flushes of that many fsyncs.
const syncConcurrency = 16

// SyncTree makes root durable with everything below it, as after a copy or an edit without an fsync. That includes the targets of symbolic
// links, but not the content of a linked directory. It omits each entry whose name, relative to root, isExcluded accepts, and those
// that the process cannot open. It continues after an error. Unlike syncfs(2), it does not wait for the writes of other programs.
func SyncTree(root string, isExcluded func(name string) bool) error {
	paths := listSyncPaths(root, isExcluded)
	errs := make([]error, len(paths))
	var group errgroup.Group
	group.SetLimit(syncConcurrency)
	for index, path := range paths {
		group.Go(func() error {
			if file, err := os.Open(path); err == nil { // The readers of a file report that it does not open.
				errs[index] = errors.Join(file.Sync(), file.Close())
			}
			return nil
		})
	}
	_ = group.Wait() // errs has the results.
	return errors.Join(errs...)
}

func listSyncPaths(root string, isExcluded func(name string) bool) []string {
	paths := listPathWithAncestors(root)
	_ = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error { // Only the callback could return an error.
		switch path := filepath.Join(root, name); {
		case err != nil, name == ".", isExcluded(name):
		case entry.IsDir(), entry.Type().IsRegular():
			paths = append(paths, path)
		case entry.Type() == fs.ModeSymlink:
			paths = append(paths, listPathWithAncestors(path)...)
		}
		return nil
	})
	return paths
}

// listPathWithAncestors returns path and the directories above its target on the same filesystem, or nothing for a special file.
func listPathWithAncestors(path string) (paths []string) {
	for child := fs.FileInfo(nil); ; {
		info, err := os.Stat(path)
		if err != nil || !info.IsDir() && !info.Mode().IsRegular() {
			return paths
		}
		if child != nil && (os.SameFile(info, child) || info.Sys().(*syscall.Stat_t).Dev != child.Sys().(*syscall.Stat_t).Dev) {
			return paths
		}
		if paths, child = append(paths, path), info; info.IsDir() {
			path += "/.." // The kernel resolves it after symbolic links, unlike filepath.Dir.
		} else if target, err := filepath.EvalSymlinks(path); err == nil {
			path = filepath.Dir(target)
		}
	}
}
