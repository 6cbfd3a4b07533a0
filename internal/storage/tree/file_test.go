package tree

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	unixfspb "github.com/ipfs/boxo/ipld/unixfs/pb"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"
	"github.com/multiformats/go-multihash"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func (s memoryStore) addRawNode(data []byte) ipld.Node {
	s[record.ComputeKey(data)] = data
	return merkledag.NewRawNode(data)
}

// addFileNode stores a block with metadata, whatever it declares, and links to children.
func (s memoryStore) addFileNode(metadata *unixfspb.Data, children ...ipld.Node) ipld.Node {
	if metadata.Type == nil {
		metadata.Type = unixfspb.Data_File.Enum()
	}
	links := make([]namedNode, len(children))
	for index, child := range children {
		links[index].node = child
	}
	return s.addNode(must(proto.Marshal(metadata)), links...)
}

// fileGenerator makes random files of every shape that UnixFS allows.
type fileGenerator struct {
	store  memoryStore
	random *rand.Rand
	// defectPercent is the probability that a dag-pb block declares a wrong size.
	defectPercent int
	hasDefect     bool
	// isUnreadable reports a defect that changes a total.
	isUnreadable bool
}

// generateFile returns a block and the size that it declares.
func (g *fileGenerator) generateFile(maxHeight int) (ipld.Node, uint64) {
	data := make([]byte, g.random.IntN(3)*g.random.IntN(6))
	for index := range data {
		data[index] = byte(g.random.Uint32())
	}
	switch g.random.IntN(6) {
	case 0:
		return g.store.addRawNode(data), uint64(len(data))
	case 1:
		return must(merkledag.NewRawNodeWPrefix(data, cid.V1Builder{MhType: multihash.IDENTITY})), uint64(len(data))
	}
	metadata, size := &unixfspb.Data{Data: data}, uint64(len(data))
	if g.random.IntN(4) == 0 {
		metadata.Type = unixfspb.Data_Raw.Enum()
	}
	var children []ipld.Node
	for range min(maxHeight, 1) * g.random.IntN(2+fetchConcurrency/max(maxHeight, 1)) {
		child, childSize := g.generateFile(maxHeight - 1)
		children, metadata.Blocksizes, size = append(children, child), append(metadata.Blocksizes, childSize), size+childSize
	}
	if g.random.IntN(100) < g.defectPercent {
		wasUnreadable := g.isUnreadable
		switch g.hasDefect, g.isUnreadable = true, true; {
		case len(children) == 0 || g.random.IntN(3) == 0:
			size++
		case g.random.IntN(2) == 0:
			g.isUnreadable = wasUnreadable || metadata.Blocksizes[0] > 0 // Otherwise the total is still right.
			size, metadata.Blocksizes = size-metadata.Blocksizes[0], metadata.Blocksizes[1:]
		default: // The block agrees with itself, but not with its child.
			childSize := &metadata.Blocksizes[g.random.IntN(len(children))]
			wrongSize := (*childSize + 1) * g.random.Uint64N(2)
			if wrongSize == *childSize {
				wrongSize++
			}
			size, *childSize = size-*childSize+wrongSize, wrongSize
		}
	} else if g.random.IntN(4) == 0 {
		return g.store.addFileNode(metadata, children...), size
	}
	metadata.Filesize = &size
	return g.store.addFileNode(metadata, children...), size
}

// concatenateFile is the definition of a file's content. It uses no declared size, and no code of the package.
func (s memoryStore) concatenateFile(id cid.Cid) []byte {
	hash := must(multihash.Decode(id.Hash()))
	if hash.Code == multihash.IDENTITY {
		return hash.Digest
	}
	block := s[record.Key(hash.Digest)]
	if id.Type() == cid.Raw {
		return block
	}
	node := must(merkledag.DecodeProtobuf(block))
	content := bytes.Clone(must(unixfs.FSNodeFromBytes(node.Data())).Data())
	for _, link := range node.Links() {
		content = append(content, s.concatenateFile(link.Cid)...)
	}
	return content
}

func TestEveryRangeOfAGeneratedFileHasItsBytes(t *testing.T) {
	for seed := range uint64(300) {
		generator := &fileGenerator{store: memoryStore{}, random: rand.New(rand.NewPCG(seed, 1))}
		root, _ := generator.generateFile(int(seed % 5))
		expected, budget := generator.store.concatenateFile(root.Cid()), limitedBudget(1<<20)
		entry := must(Source{Fetch: generator.store.fetch, Budget: &budget}.Resolve(t.Context(), root.Cid()))
		file := must(entry.Open(t.Context()))
		for range 50 {
			first := generator.random.IntN(len(expected) + 1)
			actual := make([]byte, generator.random.IntN(len(expected)-first+1))
			if count, err := file.ReadAt(actual, int64(first)); count != len(actual) || !bytes.Equal(actual, expected[first:first+count]) {
				t.Fatalf("seed %d: %d bytes at offset %d are %x with error %v, expected %x", seed, len(actual), first, actual[:count], err, expected[first:first+len(actual)])
			}
		}
		if actual := must(io.ReadAll(file)); !bytes.Equal(actual, expected) {
			t.Fatalf("seed %d: the content is %x, expected %x", seed, actual, expected)
		}
		if actual, expected := 1<<20-int(budget), estimateDecodedBytes(root.Cid(), root.RawData()); actual != expected {
			t.Fatalf("seed %d: the finished file holds %d bytes of the budget, expected the %d of its root", seed, actual, expected)
		}
		file.Close()
		local := append(bytes.Clone(expected), 0)
		if actual := must(entry.measureMatchingPrefix(t.Context(), bytes.NewReader(local))); actual != int64(len(expected)) {
			t.Fatalf("seed %d: %d bytes of a copy match, expected %d", seed, actual, len(expected))
		}
		if len(expected) > 0 {
			index := generator.random.IntN(len(expected))
			local[index]++
			if actual := must(entry.measureMatchingPrefix(t.Context(), bytes.NewReader(local))); actual > int64(index) {
				t.Fatalf("seed %d: %d bytes match, although the byte at offset %d differs", seed, actual, index)
			}
		}
	}
}

func TestFileWithAWrongSizeFailsBeforeAnyWrongByte(t *testing.T) {
	for seed := range uint64(1000) {
		generator := &fileGenerator{store: memoryStore{}, random: rand.New(rand.NewPCG(seed, 2)), defectPercent: 10}
		root, _ := generator.generateFile(int(seed % 4))
		var actual bytes.Buffer
		entry := must(Resolve(t.Context(), generator.store.fetch, root.Cid()))
		err := entry.CopyTo(t.Context(), &actual)
		if expected := generator.store.concatenateFile(root.Cid()); errors.Is(err, ErrInvalid) != generator.isUnreadable || !bytes.HasPrefix(expected, actual.Bytes()) {
			t.Fatalf("seed %d: with isUnreadable %v, CopyTo wrote %x and returned %v, expected a prefix of %x", seed, generator.isUnreadable, &actual, err, expected)
		}
		if err != nil && entry.Size > 0 && int64(actual.Len()) == entry.Size {
			t.Fatalf("seed %d: CopyTo wrote all %d declared bytes, which an HTTP client takes for success", seed, entry.Size)
		}
	}
}

// "import --car" of aa26e3ce stored such files.
func TestStoredFileWithOnlyARightTotalIsRead(t *testing.T) {
	for _, blockSizes := range [][]uint64{nil, {2}, {9, 9, 9}, {2, 3, 4, 0}} {
		store := memoryStore{}
		inner := store.addFileNode(&unixfspb.Data{Data: []byte("1"), Filesize: new(uint64(10)), Blocksizes: blockSizes},
			store.addRawNode([]byte("23")), store.addRawNode([]byte("456")), store.addRawNode([]byte("789a")))
		root := store.addFileNode(&unixfspb.Data{Filesize: new(uint64(12)), Blocksizes: []uint64{10, 2}}, inner, store.addRawNode([]byte("bc")))
		expected, file := store.concatenateFile(root.Cid()), must(must(Resolve(t.Context(), store.fetch, root.Cid())).Open(t.Context()))
		for first := range expected {
			actual := make([]byte, len(expected)-first)
			if count, err := file.ReadAt(actual, int64(first)); err != nil || !bytes.Equal(actual, expected[first:]) {
				t.Errorf("blocksizes %v: offset %d has %q with error %v, expected %q", blockSizes, first, actual[:count], err, expected[first:])
			}
		}
		file.Close()
		if matchedBytes := must(must(Resolve(t.Context(), store.fetch, root.Cid())).measureMatchingPrefix(t.Context(), bytes.NewReader(expected))); matchedBytes != 12 {
			t.Errorf("blocksizes %v: %d bytes of a copy match, expected 12", blockSizes, matchedBytes)
		}
	}
}

func TestSeekPastChildrenOfUnknownSizeIsBounded(t *testing.T) {
	const chunkCount = 2 * maxBufferedBytes / ChunkBytes
	store := memoryStore{}
	root := store.addFileNode(&unixfspb.Data{Filesize: new(uint64(chunkCount * ChunkBytes))}, slices.Repeat([]ipld.Node{store.addRawNode(make([]byte, ChunkBytes))}, chunkCount)...)
	file := must(must(Resolve(t.Context(), store.fetch, root.Cid())).Open(t.Context()))
	defer file.Close()
	if _, err := file.ReadAt(make([]byte, 1), file.Size()-1); !errors.Is(err, ErrInvalid) {
		t.Errorf("the last byte gave %v, expected ErrInvalid for the skipped content", err)
	}
	if count, err := io.Copy(io.Discard, file); err != nil || count != file.Size() {
		t.Errorf("a whole read returned %d of %d bytes and %v", count, file.Size(), err)
	}
}

func TestFileOfTheLargestSizeFails(t *testing.T) {
	store := memoryStore{}
	root := store.addFileNode(&unixfspb.Data{Filesize: new(uint64(math.MaxInt64)), Blocksizes: []uint64{math.MaxInt64}}, store.addRawNode([]byte("x")))
	if err := must(Resolve(t.Context(), store.fetch, root.Cid())).CopyTo(t.Context(), io.Discard); !errors.Is(err, ErrInvalid) {
		t.Errorf("CopyTo returned %v, expected ErrInvalid", err)
	}
}

func TestFileOfLargeChunksIsReadAfterASeek(t *testing.T) {
	const chunkCount = 2 * fetchConcurrency
	store, metadata := memoryStore{}, &unixfspb.Data{Filesize: new(uint64(chunkCount * record.MaxSize))}
	var chunks []ipld.Node
	for index := range chunkCount {
		chunks, metadata.Blocksizes = append(chunks, store.addRawNode(bytes.Repeat([]byte{byte(index)}, record.MaxSize))), append(metadata.Blocksizes, record.MaxSize)
	}
	root := store.addFileNode(metadata, chunks...)
	synctest.Test(t, func(t *testing.T) {
		file := must(must(Resolve(t.Context(), store.fetch, root.Cid())).Open(t.Context()))
		defer file.Close()
		must(file.ReadAt(make([]byte, 1), record.MaxSize))
		for range chunkCount {
			synctest.Wait() // The read-ahead is complete, as for a slow client.
			must(io.CopyN(io.Discard, file, record.MaxSize))
		}
	})
}

func TestReadAheadIsBoundedAtAnyDepth(t *testing.T) {
	store := memoryStore{}
	leaf := store.addRawNode([]byte("x"))
	root := leaf
	const depth = 100
	for size := range uint64(depth) {
		root = store.addFileNode(&unixfspb.Data{Filesize: new(size + 2), Blocksizes: []uint64{size + 1, 1}}, root, leaf)
	}
	synctest.Test(t, func(t *testing.T) {
		var fetchCount atomic.Int64
		file := must(must(Resolve(t.Context(), func(ctx context.Context, key record.Key) ([]byte, error) {
			fetchCount.Add(1)
			return store.fetch(ctx, key)
		}, root.Cid())).Open(t.Context()))
		defer file.Close()
		must(file.Read(make([]byte, 1)))
		synctest.Wait()
		if actual := fetchCount.Load() - depth; actual < 2 || actual > fetchConcurrency {
			t.Errorf("the first byte has fetched %d leaves, expected 2 to %d", actual, fetchConcurrency)
		}
	})
}

// measureAllocatedBytes returns all that run allocates, including garbage.
func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestSurplusBlockSizesAreNotDecoded(t *testing.T) {
	const sizeCount = 1 << 20
	for name, sizes := range map[string][]byte{
		"packed":   protowire.AppendBytes([]byte{blockSizesFieldNumber<<3 | 2}, make([]byte, sizeCount)),
		"unpacked": bytes.Repeat([]byte{blockSizesFieldNumber << 3, 0}, sizeCount),
	} {
		store := memoryStore{}
		root := store.addNode(append(unixfs.FolderPBData(), sizes...))
		if actual := measureAllocatedBytes(func() {
			if _, err := Resolve(t.Context(), store.fetch, root.Cid(), "name"); !errors.Is(err, ErrInvalid) {
				t.Errorf("%s: Resolve returned %v, expected ErrInvalid", name, err)
			}
			store.writeCAR(t, root.Cid(), CAROptions{Scope: ScopeEntity})
		}); actual > 4*len(sizes) {
			t.Errorf("%s: a block of %d bytes has allocated %d bytes, expected at most 4 times its size", name, len(sizes), actual)
		}
	}
}
