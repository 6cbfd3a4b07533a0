package archive

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

func TestChangingFileIsNotSaved(t *testing.T) {
	const path = "/proc/self/io" // It counts the bytes read, so each read changes it.
	if err := os.Chtimes(path, time.Now(), time.Now()); err != nil {
		t.Skip(err)
	}
	f := newFixture(t)
	defer func(original *os.File) { os.Stdin = original }(os.Stdin)
	for name, run := range map[string]func(path string) error{
		"put": func(path string) error {
			return Put(t.Context(), f.gateway, f.resetConsole(), []string{path}, putOptions)
		},
		"import": func(path string) error {
			return Import(t.Context(), f.gateway, f.resetConsole(), path, ImportOptions{UploadOptions: uploadOptions})
		},
	} {
		for _, argument := range []string{path, stdinPath} {
			os.Stdin = must(os.Open(path))
			if err := run(argument); !errors.Is(err, inputfile.ErrChanged) || f.stdout.Len() > 0 {
				t.Errorf("%s %s printed %q and returned %v, expected ErrChanged", name, argument, &f.stdout, err)
			}
			os.Stdin.Close()
		}
	}
}

func TestManifestReplacesOnlyAnEarlierOneAfterSuccess(t *testing.T) {
	f := newFixture(t)
	checksums := writeNumberedFiles(20)
	runImport := func(manifestPath, path string) error {
		return Import(t.Context(), f.gateway, f.resetConsole(), path, ImportOptions{UploadOptions: uploadOptions, ManifestPath: manifestPath})
	}
	must(0, runImport("blocks", "input"))
	earlier := string(must(os.ReadFile("blocks")))
	for path, content := range map[string]string{"input/0000": "input/0000", "checksums": checksums, "annotated": earlier + "# checked\n"} {
		writeFile(path, content)
		if err := runImport(path, "input"); !errors.Is(err, outputfile.ErrOtherContent) {
			t.Errorf("with the manifest %s, Import returned %v, expected ErrOtherContent", path, err)
		}
		expectFile(t, path, content)
	}

	writeFile("input/new", "new")
	f.node.BeforeWrite = func(record.Key) error { return api.ErrGroupFull }
	for _, arguments := range [][2]string{{"blocks", "blocks"}, {"blocks", "absent"}, {"blocks", "input"}, {"other", "input"}} {
		if err := runImport(arguments[0], arguments[1]); err == nil || arguments[1] == "blocks" && !strings.Contains(err.Error(), "is the input") {
			t.Errorf("with the manifest and path %q, Import returned %v", arguments, err)
		}
		expectFile(t, "blocks", earlier)
	}
	if entries := must(os.ReadDir(".")); len(entries) != 4 {
		t.Errorf("the failed imports have left the entries %v, expected the 4 earlier ones", entries)
	}

	f.node.BeforeWrite = nil
	must(0, runImport("blocks", "input"))
	expectContains(t, string(must(os.ReadFile("blocks"))), record.ComputeKey([]byte("new")).String())
}

func TestImportSendsTheUnsavedBlocksOfItsParent(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(10 * sampleCount)
	parent := f.importPath(t, "input", ImportOptions{})
	var writtenKeys sync.Map
	f.node.BeforeWrite = func(key record.Key) error { writtenKeys.Store(key, true); return nil }
	for index := range 3 {
		key := f.node.Store(fmt.Appendf(nil, "input/%04d", index), client.WriteQuorum-1)
		previousCount := f.node.GetWriteCount()
		f.importPath(t, "input", ImportOptions{Parent: parent})
		if _, isWritten := writtenKeys.Load(key); !isWritten || f.node.GetWriteCount() != previousCount+1 {
			t.Errorf("Import wrote %d records, expected only %s, which lacks a copy", f.node.GetWriteCount()-previousCount, key)
		}
	}
}
