package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

func TestExportContinuesPastEntriesWithOtherContent(t *testing.T) {
	f := newFixture(t)
	writeFile("input/a-directory/file", "content")
	writeFile("input/a-large", generateContent(2*tree.ChunkBytes))
	writeFile("input/a-small", "content")
	must(0, os.Symlink("target", "input/a-link"))
	writeFile("input/z/file", "last")
	root := f.importPath(t, "input", ImportOptions{})
	editedNames := []string{"a-directory", "a-large", "a-link", "a-small"}
	for _, name := range editedNames {
		writeFile("output/"+name, "edited!")
	}
	if err := Export(t.Context(), f.gateway, f.resetConsole(), root, "output"); !errors.Is(err, fs.ErrExist) {
		t.Errorf("Export returned %v, expected fs.ErrExist", err)
	}
	for _, name := range editedNames {
		expectFile(t, "output/"+name, "edited!")
		expectContains(t, f.stderr.String(), fmt.Sprintf("left out: %q", name))
	}
	expectFile(t, "output/z/file", "last")
}

func TestRunsThatShareAnOutputDirectorySucceed(t *testing.T) {
	const fileCount = 100
	f, console := newFixture(t), Console{Stdout: io.Discard, Stderr: io.Discard}
	large := generateContent(2 * tree.ChunkBytes)
	checksums := writeNumberedFiles(fileCount)
	writeFile("input/large", large)
	root := f.importPath(t, "input", ImportOptions{})
	f.node.Store([]byte(large), 7)
	writeFile("manifest", fmt.Sprintf("%s%s  input/large\n", checksums, record.ComputeKey([]byte(large))))
	for name, run := range map[string]func() error{
		"export":  func() error { return Export(t.Context(), f.gateway, console, root, "output/input") },
		"restore": func() error { return Restore(t.Context(), f.gateway, console, "manifest", restoreOptions) },
	} {
		// The first run has found its files absent, and waits for their bytes until the second has written them.
		for _, content := range []string{"input/0050", large[:tree.ChunkBytes], large} {
			must(0, errors.Join(os.RemoveAll("output"), os.Mkdir("output", 0o700)))
			var isStarted atomic.Bool
			f.node.BeforeRead = func(key record.Key) error {
				if key == record.ComputeKey([]byte(content)) && !isStarted.Swap(true) {
					if err := run(); err != nil {
						t.Errorf("the second %s returned %v", name, err)
					}
				}
				return nil
			}
			if err := run(); err != nil {
				t.Errorf("the first %s returned %v", name, err)
			}
			expectFile(t, "output/input/large", large)
			if entries := must(os.ReadDir("output/input")); len(entries) != fileCount+1 {
				t.Errorf("%s has left %d entries, expected %d", name, len(entries), fileCount+1)
			}
		}
	}
}
