package tree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func (s memoryStore) writeCAR(t testing.TB, root cid.Cid, options CAROptions) []byte {
	var output bytes.Buffer
	must(0, must(s.newSource().OpenCAR(t.Context(), root, nil, options)).Write(t.Context(), &output))
	return output.Bytes()
}

func TestImportCARNeedsEveryBlockBelowItsRoot(t *testing.T) {
	store, path := memoryStore{}, t.TempDir()
	createMixedTree(path)
	root := store.importPath(t, path, true)
	for scope, expected := range map[Scope]error{ScopeAll: nil, ScopeEntity: errIncompleteCAR} {
		copied := memoryStore{}
		_, err := Importer{Store: copied.store}.ImportCAR(t.Context(), bytes.NewReader(store.writeCAR(t, root, CAROptions{Scope: scope})))
		if _, hasRoot := copied[must(ExtractKey(root))]; !errors.Is(err, expected) || hasRoot != (err == nil) || err == nil && len(copied) != len(store) {
			t.Errorf("scope %s: ImportCAR stored %d of %d blocks and returned %v, expected %v", scope, len(copied), len(store), err, expected)
		}
	}
}

func TestInlineBlocksAndDagCBORAreFollowed(t *testing.T) {
	store := memoryStore{}
	inline := must(merkledag.NewRawNodeWPrefix([]byte("inline"), cid.V1Builder{MhType: multihash.IDENTITY}))
	directory := store.addNode(unixfs.FolderPBData(), namedNode{"inline", inline}, namedNode{"file", store.addNode(unixfs.FilePBData([]byte("x"), 1))})
	// A list of one link: tag 42 on a byte string, which is a zero and the CID.
	list := append([]byte{0x81, 0xd8, 42, 0x58, byte(1 + directory.Cid().ByteLen()), 0}, directory.Cid().Bytes()...)
	store[record.ComputeKey(list)] = list
	root, copied := must(cid.V1Builder{Codec: cid.DagCBOR, MhType: multihash.SHA2_256}.Sum(list)), memoryStore{}
	must(Importer{Store: copied.store}.ImportCAR(t.Context(), bytes.NewReader(store.writeCAR(t, root, CAROptions{Scope: ScopeAll}))))
	must(0, copied.export(t, directory.Cid(), filepath.Join(t.TempDir(), "output")))
	var content bytes.Buffer
	must(0, must(Resolve(t.Context(), copied.fetch, directory.Cid(), "inline")).CopyTo(t.Context(), &content))
	if len(copied) != 3 || content.String() != "inline" {
		t.Errorf("the copy has %d records and the inline content %q, expected 3 and \"inline\"", len(copied), &content)
	}
}

func TestCARReadsAheadAcrossDirectoriesAndKeepsItsOrder(t *testing.T) {
	store, path := memoryStore{}, t.TempDir()
	isLeaf := map[record.Key]bool{}
	for index := range fetchConcurrency / 2 {
		isLeaf[record.ComputeKey(writeRandomFile(fmt.Sprintf("%s/%d/file", path, index), index+1))] = true
	}
	createMixedTree(path + "/mixed")
	createMixedTree(path + "/repeated")
	root := store.importPath(t, path, true)
	expected := store.writeCAR(t, root, CAROptions{Scope: ScopeAll})
	for _, hasBatches := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			// No read of a leaf returns until all have started, so sequential reads deadlock.
			var started sync.WaitGroup
			started.Add(len(isLeaf))
			source := Source{Fetch: func(ctx context.Context, key record.Key) ([]byte, error) {
				if isLeaf[key] {
					started.Done()
					started.Wait()
				}
				return store.fetch(ctx, key)
			}}
			if fetch := source.Fetch; hasBatches {
				source.FetchSmall = func(ctx context.Context, key record.Key) ([]byte, bool) { return must(fetch(ctx, key)), true }
			}
			var actual bytes.Buffer
			must(0, must(source.OpenCAR(t.Context(), root, nil, CAROptions{Scope: ScopeAll})).Write(t.Context(), &actual))
			if !bytes.Equal(actual.Bytes(), expected) {
				t.Errorf("with hasBatches %v, the CAR file has other bytes", hasBatches)
			}
		})
	}
}

// limitedBudget fails once more than its value is reserved.
type limitedBudget int

var errBudget = errors.New("budget exceeded")

func (b *limitedBudget) ReleaseDecoded(byteCount int) { *b += limitedBudget(byteCount) }
func (b *limitedBudget) ReserveDecoded(byteCount int) error {
	if *b -= limitedBudget(byteCount); *b < 0 {
		return errBudget
	}
	return nil
}

func TestCAROfRepeatedSubtreesEnds(t *testing.T) {
	store := memoryStore{}
	node, size := store.addNode(unixfs.FilePBData([]byte("x"), 1)), uint64(1)
	for range 40 {
		metadata := unixfs.NewFSNode(unixfs.TFile)
		metadata.AddBlockSize(size)
		metadata.AddBlockSize(size)
		node, size = store.addNode(must(metadata.GetBytes()), namedNode{"", node}, namedNode{"", node}), 2*size
	}
	for options, expected := range map[CAROptions]error{
		{Scope: ScopeAll}: nil, {Scope: ScopeAll, HasDuplicates: true}: errBudget, {Scope: ScopeEntity, Range: WholeFile}: errBudget,
	} {
		file := must(Source{Fetch: store.fetch, Budget: new(limitedBudget(1 << 20))}.OpenCAR(t.Context(), node.Cid(), nil, options))
		if err := file.Write(t.Context(), io.Discard); !errors.Is(err, expected) {
			t.Errorf("Write with %+v returned %v, expected %v", options, err, expected)
		}
	}
}

// FuzzImportCAR checks that whatever ImportCAR accepts can be exported whole.
func FuzzImportCAR(f *testing.F) {
	store := memoryStore{}
	file := store.addNode(unixfs.FilePBData([]byte("x"), 1))
	f.Add(store.writeCAR(f, store.addNode(unixfs.FolderPBData(), namedNode{"a", file}).Cid(), CAROptions{Scope: ScopeAll}))
	f.Fuzz(func(t *testing.T, content []byte) {
		copied := memoryStore{}
		if roots, err := (Importer{Store: copied.store}).ImportCAR(t.Context(), bytes.NewReader(content)); err == nil {
			for _, root := range roots {
				copied.writeCAR(t, root, CAROptions{Scope: ScopeAll})
			}
		}
	})
}
