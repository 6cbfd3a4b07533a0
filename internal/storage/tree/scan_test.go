package tree

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestInterruptedScanGivesNoRoot(t *testing.T) {
	const fileCount = 2 * scanAheadCount * scanGroupCount
	for name, expected := range map[string]error{"cancelled": context.Canceled, "directory removed": os.ErrNotExist} {
		path := t.TempDir()
		createDirectory(fileCount)(path + "/a")
		createDirectory(1)(path + "/b")
		ctx, cancel := context.WithCancel(t.Context())
		root, err := Importer{
			Store: func(cid.Cid, record.Record) error { return nil },
			SkipName: func(_, entryName string) bool {
				if entryName == "b" && name == "cancelled" {
					cancel()
				} else if entryName == "b" {
					must(0, os.RemoveAll(path+"/b"))
				}
				return false
			},
		}.Import(ctx, path)
		if cancel(); !errors.Is(err, expected) {
			t.Errorf("%s: Import returned %s and %v, expected %v", name, root, err, expected)
		}
	}
}

func TestImportAcceptsEntriesUpToMaxDepth(t *testing.T) {
	for depth, isAccepted := range map[int]bool{maxDepth: true, maxDepth + 1: false} {
		store, path := memoryStore{}, t.TempDir()
		writeRandomFile(path+strings.Repeat("/d", depth), 1)
		root, err := Importer{Store: store.store}.Import(t.Context(), path)
		if err == nil {
			must(0, store.export(t, root, t.TempDir()))
		}
		if (err == nil) != isAccepted {
			t.Errorf("with a file at depth %d, Import returned %v", depth, err)
		}
	}
}
