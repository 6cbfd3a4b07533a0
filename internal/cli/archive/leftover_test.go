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
