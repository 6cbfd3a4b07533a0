package archive

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

func TestRerunRemovesTheLeftoverOfAPresentFile(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(1)
	root := f.importPath(t, "input", ImportOptions{})
	must(0, Put(t.Context(), f.gateway, f.resetConsole(), []string{"input"}, putOptions))
	writeFile("manifest", f.stdout.String())
	digest := sha256.Sum256([]byte("0000"))
	for directory, run := range map[string]func() error{
		"exported":     func() error { return Export(t.Context(), f.gateway, f.resetConsole(), root, "exported") },
		"output/input": func() error { return Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions) },
	} {
		must(0, run())
		writeFile(filepath.Join(directory, fmt.Sprintf("%s%x-killed", outputfile.TemporaryPrefix, digest[:8])), "partial")
		must(0, run())
		if entries := must(os.ReadDir(directory)); len(entries) != 1 {
			t.Errorf("%s has %v after a rerun, expected only the file", directory, entries)
		}
	}
}

func TestArchivedFileIsNoLeftover(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(1)
	digest := sha256.Sum256([]byte("0000"))
	partialPath := fmt.Sprintf("input/%s%x-archived", outputfile.TemporaryPrefix, digest[:8])
	writeFile(partialPath, "partial")
	root := f.importPath(t, "input", ImportOptions{})
	must(0, Put(t.Context(), f.gateway, f.resetConsole(), []string{"input/0000", partialPath}, putOptions))
	writeFile("manifest", f.stdout.String())
	for range 10 { // A rerun may write the file again after it has removed it.
		must(0, Export(t.Context(), f.gateway, f.resetConsole(), root, "exported"))
		must(0, Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions))
		for _, directory := range []string{"exported", "output/input"} {
			if entries := must(os.ReadDir(directory)); len(entries) != 2 {
				t.Fatalf("%s has %v, expected both files of the archive", directory, entries)
			}
		}
	}
}
