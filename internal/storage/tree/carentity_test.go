package tree

import (
	"bytes"
	"math/rand/v2"
	"testing"

	unixfspb "github.com/ipfs/boxo/ipld/unixfs/pb"
)

func TestEntityCARHasEveryBlockOfAFile(t *testing.T) {
	for seed := range uint64(500) {
		generator := fileGenerator{store: memoryStore{}, random: rand.New(rand.NewPCG(seed, 0)), defectPercent: 20}
		root, _ := generator.generateFile(3)
		actual := generator.store.writeCAR(t, root.Cid(), CAROptions{Scope: ScopeEntity, Range: WholeFile})
		if expected := generator.store.writeCAR(t, root.Cid(), CAROptions{Scope: ScopeAll}); !bytes.Equal(actual, expected) {
			t.Fatalf("seed %d: the entity has %d bytes, which differ from the %d of all blocks", seed, len(actual), len(expected))
		}
	}
}

func TestEntityCARHasItsRangeWhateverTheBlockSizes(t *testing.T) {
	store := memoryStore{}
	first, last := store.addRawNode([]byte("first")), store.addRawNode([]byte("final"))
	for _, sizes := range [][]uint64{nil, {5}, {5, 5}, {9, 9}, {5, 5, 0}, make([]uint64, 2*maxSurplusSizeCount)} {
		root := store.addFileNode(&unixfspb.Data{Filesize: new(uint64(10)), Blocksizes: sizes}, first, last)
		for selected, expected := range map[ByteRange][]byte{{0, 1}: first.RawData(), {6, 7}: last.RawData(), {-2, -1}: last.RawData()} {
			if !bytes.Contains(store.writeCAR(t, root.Cid(), CAROptions{Scope: ScopeEntity, Range: selected}), expected) {
				t.Errorf("with the blocksizes %v, the range %v lacks the block %q", sizes, selected, expected)
			}
		}
	}
}
