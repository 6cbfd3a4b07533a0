package mutation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// buildCache is a hard-linked copy of Go's build cache. A mutation recompiles its package and every dependent one, up to 60 MB,
// and Go would keep that output in the shared cache for 5 days.
type buildCache struct {
	directory string
	// linkedPaths has the files of the original, which reset keeps.
	linkedPaths map[string]bool
}

// linkBuildCache fills the empty directory with hard links to the files of source.
func linkBuildCache(source, directory string) (*buildCache, error) {
	cache := &buildCache{directory, map[string]bool{}}
	return cache, filepath.WalkDir(source, func(sourcePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		targetPath := filepath.Join(directory, strings.TrimPrefix(sourcePath, source))
		if entry.IsDir() {
			return os.MkdirAll(targetPath, 0o700)
		}
		cache.linkedPaths[targetPath] = true
		if err := os.Link(sourcePath, targetPath); !errors.Is(err, fs.ErrNotExist) { // Another go command may trim source.
			return err
		}
		return nil
	})
}

// reset removes the files that builds have added to the copy.
func (c *buildCache) reset() error {
	return filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || c.linkedPaths[path] {
			return err
		}
		return os.Remove(path)
	})
}

// buildCachePool has one buildCache for each mutation that runs at a time.
type buildCachePool struct {
	source, directory string
	mutex             sync.Mutex
	idleCaches        []*buildCache
}

// newBuildCachePool compiles the unmutated tests into the shared cache, so that each copy has them. The end of t removes the copies.
func newBuildCachePool(t *testing.T) *buildCachePool {
	t.Helper()
	runGo := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), "go", arguments...)
		command.Dir, command.Stderr = moduleRoot, t.Output()
		output, err := command.Output()
		requireSuccess(t, err)
		return strings.TrimSpace(string(output))
	}
	runGo("list", "-export", "-test", "./internal/...")
	source := runGo("env", "GOCACHE")
	directory, err := os.MkdirTemp(filepath.Dir(source), "fenwick-mutations-") // A hard link needs the filesystem of its source.
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, os.RemoveAll(directory)) })
	return &buildCachePool{source: source, directory: directory}
}

// acquireCache returns the directory of a copy that only t uses, and that is reset at the end of t.
func (p *buildCachePool) acquireCache(t *testing.T) string {
	t.Helper()
	cache := p.popIdleCache()
	if cache == nil {
		directory, err := os.MkdirTemp(p.directory, "")
		requireSuccess(t, err)
		cache, err = linkBuildCache(p.source, directory)
		requireSuccess(t, err)
	}
	t.Cleanup(func() {
		requireSuccess(t, cache.reset())
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idleCaches = append(p.idleCaches, cache)
	})
	return cache.directory
}

func (p *buildCachePool) popIdleCache() *buildCache {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idleCaches) == 0 {
		return nil
	}
	cache := p.idleCaches[0]
	p.idleCaches = p.idleCaches[1:]
	return cache
}

func TestBuildCacheKeepsNoOutputOfAMutation(t *testing.T) {
	pool := &buildCachePool{source: t.TempDir(), directory: t.TempDir()}
	requireSuccess(t, os.Mkdir(filepath.Join(pool.source, "00"), 0o700))
	requireSuccess(t, os.WriteFile(filepath.Join(pool.source, "00", "unmutated"), nil, 0o600))
	requireOnlyUnmutatedOutput := func(t *testing.T, directory string) {
		t.Helper()
		if entries, err := os.ReadDir(filepath.Join(directory, "00")); err != nil || len(entries) != 1 || entries[0].Name() != "unmutated" {
			t.Fatalf("cache %s has %v and the error %v, expected only the file unmutated", directory, entries, err)
		}
	}
	for index := range 2 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			directory := pool.acquireCache(t)
			requireOnlyUnmutatedOutput(t, directory)
			requireSuccess(t, os.WriteFile(filepath.Join(directory, "00", "mutated"), nil, 0o600))
		})
	}
	requireOnlyUnmutatedOutput(t, pool.source)
	if len(pool.idleCaches) != 1 {
		t.Errorf("the pool has %d caches after two consecutive mutations, expected 1", len(pool.idleCaches))
	}
}
