package archive

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

func TestCheckAndRestoreTryEachSuffixOfAName(t *testing.T) {
	f := newFixture(t)
	contentByName := map[string]string{"scans/index.pdf": strings.Repeat("a", tree.ChunkBytes+1), "scans/scans/index.pdf": strings.Repeat("b", tree.ChunkBytes+1)}
	var lines string
	for name, content := range contentByName {
		writeFile(name, content)
		lines += fmt.Sprintf("%s  %s\n", record.ComputeKey([]byte(content)), name)
	}
	writeFile("sums", lines)
	root := f.importPath(t, "scans", ImportOptions{})
	if err := Check(t.Context(), f.gateway, f.resetConsole(), "sums", CheckOptions{MinCopies: 5, CID: root}); err != nil {
		t.Errorf("Check returned %v:\n%s", err, &f.stdout)
	}
	if err := Restore(t.Context(), f.gateway, f.resetConsole(), "sums", RestoreOptions{OutputDirectory: "output", Parallelism: 1, CID: root}); err != nil {
		t.Fatalf("Restore returned %v:\n%s", err, &f.stderr)
	}
	for name, content := range contentByName {
		if string(must(os.ReadFile("output/"+name))) != content {
			t.Errorf("%s was restored with other content", name)
		}
	}
}
