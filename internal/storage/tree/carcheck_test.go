package tree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	unixfspb "github.com/ipfs/boxo/ipld/unixfs/pb"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	car "github.com/ipld/go-car/v2"
	"github.com/ipld/go-car/v2/storage"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
)

// copyThroughCAR imports the blocks below root into a new store.
func (s memoryStore) copyThroughCAR(t *testing.T, root cid.Cid) (memoryStore, error) {
	copied := memoryStore{}
	_, err := Importer{Store: copied.store}.ImportCAR(t.Context(), bytes.NewReader(s.writeCAR(t, root, CAROptions{Scope: ScopeAll})))
	return copied, err
}

func TestImportCARAcceptsAFileOnlyIfAllItsSizesAgree(t *testing.T) {
	for seed := range uint64(1000) {
		generator := &fileGenerator{store: memoryStore{}, random: rand.New(rand.NewPCG(seed, 3)), defectPercent: 10}
		root, _ := generator.generateFile(int(seed % 4))
		if _, err := generator.store.copyThroughCAR(t, root.Cid()); errors.Is(err, ErrInvalid) != generator.hasDefect {
			t.Fatalf("seed %d: with hasDefect %v, ImportCAR returned %v", seed, generator.hasDefect, err)
		}
	}
}

func TestImportCARAcceptsOnlyWhatExportAndCheckRead(t *testing.T) {
	store := memoryStore{}
	leaf, empty := store.addRawNode([]byte("x")), store.addRawNode(nil)
	addDirectory := func(links ...namedNode) ipld.Node { return store.addNode(unixfs.FolderPBData(), links...) }
	nestDirectory := func(node ipld.Node, depth int) ipld.Node {
		for range depth {
			node = addDirectory(namedNode{"d", node})
		}
		return node
	}
	// addFile returns a file of count copies of child, which has size bytes, at each of depth levels.
	addFile := func(child ipld.Node, size uint64, count, depth int) ipld.Node {
		for range depth {
			child = store.addFileNode(&unixfspb.Data{Blocksizes: slices.Repeat([]uint64{size}, count)}, slices.Repeat([]ipld.Node{child}, count)...)
			size *= uint64(count)
		}
		return child
	}
	path := t.TempDir()
	createDirectory(1025)(path)
	sharded := must(Resolve(t.Context(), store.fetch, store.importPath(t, path, false))).node
	shard := must(unixfs.HAMTShardData([]byte{1}, shardLinkCount, 0x22))
	subtree := nestDirectory(leaf, maxDepth-1)
	for _, testCase := range []struct {
		name     string
		root     ipld.Node
		expected error
	}{
		{"deepest directory", nestDirectory(leaf, maxDepth), nil},
		{"deepest file", addFile(leaf, 1, 1, maxDepth), nil},
		{"file of 2^17 chunks of 1 byte", addFile(leaf, 1, 2, 17), nil},
		{"sharded directory", addDirectory(namedNode{"sharded", sharded}), nil},
		{"directory too deep", nestDirectory(leaf, maxDepth+1), ErrInvalid},
		{"directory too deep at its second link", addDirectory(namedNode{"a", subtree}, namedNode{"b", nestDirectory(subtree, 1)}), ErrInvalid},
		{"file too deep", addFile(leaf, 1, 1, maxDepth+1), ErrInvalid},
		{"file of 2^40 empty blocks", addFile(empty, 0, 2, 40), ErrInvalid},
		{"directory within a file", addFile(addDirectory(), 0, 1, 1), ErrInvalid},
		{"parent name", nestDirectory(addDirectory(namedNode{"..", leaf}), 1), ErrInvalid},
		{"repeated name", addDirectory(namedNode{"a", leaf}, namedNode{"a", empty}), ErrInvalid},
		{"name in the wrong slot of a shard", store.addNode(shard, namedNode{"00name", leaf}), ErrInvalid},
		{"surplus blocksizes", store.addFileNode(&unixfspb.Data{Blocksizes: []uint64{1}}), ErrInvalid},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			root := testCase.root.Cid()
			copied, err := store.copyThroughCAR(t, root)
			if _, hasRoot := copied[must(ExtractKey(root))]; !errors.Is(err, testCase.expected) || hasRoot != (err == nil) {
				t.Fatalf("ImportCAR returned %v with hasRoot %v, expected %v", err, hasRoot, testCase.expected)
			}
			if err == nil {
				must(0, copied.export(t, root, filepath.Join(t.TempDir(), "output")))
				must(0, copied.newSource().WalkBlocks(t.Context(), root, "", func(blocks Blocks) error { return blocks.Err }))
			}
		})
	}
}

func TestTruncatedCARIsRefusedWithoutLinks(t *testing.T) {
	// The parts of a split CAR file have this root, so no link shows a missing block.
	var version1 bytes.Buffer
	writer := must(storage.NewWritable(&version1, []cid.Cid{cid.MustParse("bafkqaaa")}, car.WriteAsCarV1(true)))
	isBoundary := map[int]bool{version1.Len(): true}
	for _, size := range []int{1, 200} {
		node := merkledag.NewRawNode(make([]byte, size))
		must(0, writer.Put(t.Context(), node.Cid().KeyString(), node.RawData()))
		isBoundary[version1.Len()] = true
	}
	version2 := bytes.NewBuffer(bytes.Clone(car.Pragma))
	must(car.NewHeader(uint64(version1.Len())).WriteTo(version2))
	version2.Write(version1.Bytes())
	for version, content := range map[int][]byte{1: version1.Bytes(), 2: version2.Bytes()} {
		for size := range len(content) + 1 {
			_, err := Importer{Store: memoryStore{}.store}.ImportCAR(t.Context(), bytes.NewReader(content[:size]))
			if isWhole := size == len(content) || version == 1 && isBoundary[size]; (err == nil) != isWhole {
				t.Errorf("version %d: the first %d of %d bytes gave the error %v", version, size, len(content), err)
			}
		}
	}
	withIndex := io.MultiReader(version2, bytes.NewReader(binary.AppendUvarint(nil, 0x0401)))
	must(Importer{Store: memoryStore{}.store}.ImportCAR(t.Context(), withIndex))
}

func TestImportFailsForAFileThatChanges(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writeRandomFile(path, 3*hashAheadCount*ChunkBytes)
	writer := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer writer.Close()
	_, err := Importer{Store: func(cid.Cid, record.Record) error {
		_, err := writer.WriteAt([]byte("changed"), 0)
		return err
	}}.Import(t.Context(), filepath.Dir(path))
	if !errors.Is(err, inputfile.ErrChanged) {
		t.Errorf("Import returned %v, expected ErrChanged", err)
	}
}
