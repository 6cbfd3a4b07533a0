package tree

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestPrefetcherReadsOnlyWhatTheWalkNeedsAndChangesNoResult(t *testing.T) {
	store, path := memoryStore{}, t.TempDir()
	createMixedTree(path + "/mixed")
	createDirectory(1100)(path)
	for index := range 20 {
		writeRandomFile(fmt.Sprintf("%s/%02d/sub/file", path, index), index%15+1)
	}
	root := store.importPath(t, path, true)
	for _, isRecursive := range []bool{false, true} {
		listPaths := func(source Source) (paths []string) {
			must(0, must(source.Resolve(t.Context(), root)).ListEntries(t.Context(), isRecursive, func(entry ListedEntry) error {
				paths = append(paths, fmt.Sprint(entry))
				return nil
			}, nil))
			return paths
		}
		var isNeeded sync.Map
		expected := listPaths(Source{Fetch: func(ctx context.Context, key record.Key) ([]byte, error) {
			isNeeded.Store(key, true)
			return store.fetch(ctx, key)
		}})
		var mutex sync.Mutex
		random, prefetchedCount, needlessCount := rand.New(rand.NewPCG(1, 2)), 0, 0
		actual := listPaths(Source{Fetch: store.fetch, FetchSmall: func(_ context.Context, key record.Key) ([]byte, bool) {
			mutex.Lock()
			defer mutex.Unlock()
			if _, exists := isNeeded.Load(key); !exists {
				needlessCount++
			}
			prefetchedCount++
			return store[key], random.IntN(4) > 0
		}})
		mutex.Lock()
		if !slices.Equal(actual, expected) || needlessCount > 0 || prefetchedCount < 200 {
			t.Errorf("with isRecursive %v, %d entries were listed after %d prefetches of which %d were needless, expected the same %d as without, at least 200 and none",
				isRecursive, len(actual), prefetchedCount, needlessCount, len(expected))
		}
		mutex.Unlock()
	}
}

// FuzzPrefetcherListChildren checks that the scan of a block finds the children that its decoder finds.
func FuzzPrefetcherListChildren(f *testing.F) {
	store := memoryStore{}
	f.Add(store.addNode([]byte{8, 1}, namedNode{"a", store.addNode(nil)}).RawData())
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual, expected []record.Key
		for _, child := range (&prefetcher{}).listChildren(&prefetchedBlock{codec: cid.DagProtobuf}, data) {
			actual = append(actual, child.key)
		}
		links, err := decodeLinks(must(merkledag.V1CidPrefix().Sum(data)), data)
		for _, link := range links {
			if key, err := ExtractKey(link.CID); err == nil && link.CID.Type() != cid.Raw {
				expected = append(expected, key)
			}
		}
		slices.SortFunc(actual, record.Key.Compare)
		slices.SortFunc(expected, record.Key.Compare)
		if err == nil && !slices.Equal(actual, expected) {
			t.Errorf("the scan found %v, expected %v", actual, expected)
		}
	})
}
