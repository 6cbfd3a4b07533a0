package tree

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// updateExport returns the number of entries that were left out.
func (s *countingStore) updateExport(t *testing.T, oldRoot, newRoot cid.Cid, outputPath string, skipsUnchanged bool) int64 {
	var failureCount atomic.Int64
	must(Export(t.Context(), must(s.newSource().Resolve(t.Context(), newRoot)), outputPath, ExportOptions{
		Progress: io.Discard, DescriptorCount: 64,
		HandleFailure: func(err error) error { t.Log(err); failureCount.Add(1); return nil },
		Update:        &UpdateOptions{OldRoot: oldRoot, SkipsUnchanged: skipsUnchanged, RemovedCount: new(atomic.Int64)},
	}))
	return failureCount.Load()
}

// Each entry has one of these forms in the old tree and one in the new tree.
var entryForms = map[string]map[string]string{
	"absent":    {},
	"empty":     {"": ""},
	"small":     {"": "first"},
	"small2":    {"": "other"},
	"large":     {"": strings.Repeat("a", ChunkBytes) + "1"},
	"large2":    {"": strings.Repeat("a", ChunkBytes) + "2"},
	"link":      {"": "->first"},
	"link2":     {"": "->other"},
	"emptydir":  {"/": ""},
	"directory": {"/a": "a", "/sub/b": "b"},
	"edited":    {"/a": "corrected", "/c": "c"},
}

func TestUpdateChangesAnyEntryIntoAnyOther(t *testing.T) {
	oldFiles, newFiles := map[string]string{}, map[string]string{}
	for oldName, oldForm := range entryForms {
		for newName, newForm := range entryForms {
			for suffix, content := range oldForm {
				oldFiles[oldName+"-"+newName+suffix] = content
			}
			for suffix, content := range newForm {
				newFiles[oldName+"-"+newName+suffix] = content
			}
		}
	}
	store := newCountingStore()
	oldRoot, newRoot := store.importFiles(t, oldFiles), store.importFiles(t, newFiles)
	newFiles["unrelated"], oldFiles["unrelated"] = "local", "local"
	for _, skipsUnchanged := range []bool{false, true} {
		mirror := writeFiles(t.TempDir(), oldFiles)
		for run := range 2 { // A rerun finds the new tree.
			if failureCount := store.updateExport(t, oldRoot, newRoot, mirror, skipsUnchanged); failureCount > 0 || !maps.Equal(readFiles(mirror), newFiles) {
				t.Errorf("with SkipsUnchanged %t, run %d has %d failures, and leaves %.20q", skipsUnchanged, run, failureCount, readFiles(mirror))
			}
		}
	}
}

func TestUpdateKeepsLocalChanges(t *testing.T) {
	large := strings.Repeat("a", 2*ChunkBytes)
	oldFiles := map[string]string{"file": "old", "large": large, "link": "->old", "directory/file": "old"}
	for name, newFiles := range map[string]map[string]string{
		"removed":  {},
		"replaced": {"file": "new", "large": "new", "link": "->new", "directory": "new"},
	} {
		for index, local := range []map[string]string{
			{"file": "own"}, {"file": "old and more"}, {"file": ""}, {"file": "->large"}, {"file/own": "own"},
			{"large": large[:ChunkBytes]}, {"large": large + "a"}, {"large": large[1:] + "b"},
			{"link": "->own"}, {"link": "old"},
			{"directory/own": "own"}, {"directory": "own"}, {"directory": "->own", "own/file": "old"},
		} {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				store, mirror := newCountingStore(), writeFiles(t.TempDir(), local)
				failureCount := store.updateExport(t, store.importFiles(t, oldFiles), store.importFiles(t, newFiles), mirror, index%2 == 0)
				actual := readFiles(mirror)
				for path, content := range local {
					if kept, exists := actual[path]; !exists || kept != content || failureCount != 1 {
						t.Errorf("%q is %.20q after %d failures, expected %.20q and 1", path, kept, failureCount, content)
					}
				}
			})
		}
	}
}

func TestUpdateKeepsTheOldFileUntilTheNewOneIsComplete(t *testing.T) {
	store, oldFiles := newCountingStore(), map[string]string{"file": "old"}
	oldRoot, newRoot := store.importFiles(t, oldFiles), store.importFiles(t, map[string]string{"file": strings.Repeat("a", ChunkBytes) + "tail"})
	mirror, tailKey := writeFiles(t.TempDir(), oldFiles), record.ComputeKey([]byte("tail"))
	must(0, os.Chmod(mirror+"/file", 0o640))
	delete(store.blocks, tailKey)
	if failureCount := store.updateExport(t, oldRoot, newRoot, mirror, false); failureCount != 1 || !maps.Equal(readFiles(mirror), oldFiles) {
		t.Errorf("an update without a block has %d failures and leaves %.20q, expected 1 and the old file", failureCount, readFiles(mirror))
	}
	store.blocks[tailKey] = []byte("tail")
	store.updateExport(t, oldRoot, newRoot, mirror, false)
	if info := must(os.Stat(mirror + "/file")); info.Size() != ChunkBytes+4 || info.Mode() != 0o640 {
		t.Errorf("the file has %d bytes and mode %v, expected the new size and the old mode", info.Size(), info.Mode())
	}
}

type writerFunc func()

func (f writerFunc) Write(data []byte) (int, error) { f(); return len(data), nil }

func TestUpdateKeepsAFileThatChangesDuringItsDownload(t *testing.T) {
	store, oldFiles, edited := newCountingStore(), map[string]string{"file": "old"}, map[string]string{"file": "edited meanwhile"}
	mirror, entry := writeFiles(t.TempDir(), oldFiles), must(store.newSource().Resolve(t.Context(), store.importFiles(t, map[string]string{"file": "new"})))
	_, err := Export(t.Context(), entry, mirror, ExportOptions{
		Progress: writerFunc(func() { writeFiles(mirror, edited) }), DescriptorCount: 64, Update: &UpdateOptions{OldRoot: store.importFiles(t, oldFiles)},
	})
	if !errors.Is(err, fs.ErrExist) || !maps.Equal(readFiles(mirror), edited) {
		t.Errorf("Export returned %v and left %q, expected fs.ErrExist and the edited file", err, readFiles(mirror))
	}
}

func TestUpdateAcceptsTheFileOfAConcurrentUpdate(t *testing.T) {
	store, oldFiles, newFiles := newCountingStore(), map[string]string{"file": "old"}, map[string]string{"file": "corrected"}
	mirror, entry := writeFiles(t.TempDir(), oldFiles), must(store.newSource().Resolve(t.Context(), store.importFiles(t, newFiles)))
	_, err := Export(t.Context(), entry, mirror, ExportOptions{
		Progress: writerFunc(func() { writeFiles(mirror, newFiles) }), DescriptorCount: 64, Update: &UpdateOptions{OldRoot: store.importFiles(t, oldFiles)},
	})
	if err != nil || !maps.Equal(readFiles(mirror), newFiles) {
		t.Errorf("Export returned %v and left %q, expected the new file", err, readFiles(mirror))
	}
}

func TestUpdateRestoresUnchangedFilesByDefault(t *testing.T) {
	store := newCountingStore()
	oldRoot, newRoot := store.importFiles(t, map[string]string{"a/kept": "kept"}), store.importFiles(t, map[string]string{"a/kept": "kept", "new": "new"})
	for skipsUnchanged, expectedCount := range map[bool]int{false: 2, true: 1} {
		mirror := t.TempDir()
		if store.updateExport(t, oldRoot, newRoot, mirror, skipsUnchanged); len(readFiles(mirror)) != expectedCount {
			t.Errorf("with SkipsUnchanged %t, the mirror has %q, expected %d files", skipsUnchanged, readFiles(mirror), expectedCount)
		}
	}
	_, err := Export(t.Context(), must(store.newSource().Resolve(t.Context(), newRoot)), filepath.Join(t.TempDir(), "absent"), ExportOptions{Update: &UpdateOptions{OldRoot: oldRoot}})
	if !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the update of an absent directory returned %v, expected fs.ErrNotExist", err)
	}
}
