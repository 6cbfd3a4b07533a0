package tree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/boxo/ipld/unixfs/hamt"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// countingStore is a memoryStore for concurrent reads and writes.
type countingStore struct {
	mutex                 sync.Mutex
	blocks                memoryStore
	readCount, writeCount int
	lastWritten           cid.Cid
}

func newCountingStore() *countingStore { return &countingStore{blocks: memoryStore{}} }

func (s *countingStore) newImporter() Importer {
	return Importer{Store: func(id cid.Cid, block record.Record) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.writeCount, s.lastWritten = s.writeCount+1, id
		return s.blocks.store(id, block)
	}}
}

func (s *countingStore) newSource() Source {
	return Source{Fetch: func(ctx context.Context, key record.Key) ([]byte, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.readCount++
		return s.blocks.fetch(ctx, key)
	}}
}

func (s *countingStore) importFiles(t *testing.T, contentByPath map[string]string) cid.Cid {
	return must(s.newImporter().Import(t.Context(), writeFiles(t.TempDir(), contentByPath)))
}

func (s *countingStore) newTarget(root cid.Cid, path string) Target {
	_, names, _ := ParsePath(root.String() + "/" + path)
	return Target{Source: s.newSource(), Root: root, Names: names, IsDirectory: strings.HasSuffix(path, "/")}
}

// listChanges returns a line for each change that is not between two directories.
func (s *countingStore) listChanges(t *testing.T, oldRoot, newRoot cid.Cid) (lines []string) {
	must(0, s.newSource().Diff(t.Context(), oldRoot, newRoot, DiffOptions{}, func(change Change) error {
		wasFile, isFile := change.Old != nil && !change.Old.IsDirectory(), change.New != nil && !change.New.IsDirectory()
		if wasFile || isFile {
			lines = append(lines, fmt.Sprint(change.Path, wasFile, isFile))
		}
		return nil
	}))
	return lines
}

// writeFiles creates a directory for a path that ends with "/", and a symbolic link for content that starts with "->".
func writeFiles(directory string, contentByPath map[string]string) string {
	for name, content := range contentByPath {
		path := directory + "/" + name
		must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		if target, isLink := strings.CutPrefix(content, "->"); isLink {
			must(0, os.Symlink(target, path))
		} else if !strings.HasSuffix(name, "/") {
			must(0, os.WriteFile(path, []byte(content), 0o600))
		}
	}
	return directory
}

// readFiles is the inverse of writeFiles, and lists only empty directories.
func readFiles(directory string) map[string]string {
	contentByPath := map[string]string{}
	must(0, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		switch name := must(filepath.Rel(directory, path)); {
		case entry.Type() == fs.ModeSymlink:
			contentByPath[name] = "->" + must(os.Readlink(path))
		case !entry.IsDir():
			contentByPath[name] = string(must(os.ReadFile(path)))
		case name != "." && len(must(os.ReadDir(path))) == 0:
			contentByPath[name+"/"] = ""
		}
		return err
	}))
	return contentByPath
}

// The directory "wide" crosses shardThresholdSize, at 1,024 entries, in both directions.
func TestRandomEditsMatchAFullImport(t *testing.T) {
	random, store, directory := rand.New(rand.NewPCG(1, 2)), newCountingStore(), t.TempDir()
	formatWideName := func(index int) string { return fmt.Sprintf("wide/%0220d", index) }
	initial := map[string]string{"a/b/c": "c"}
	for index := range 1010 {
		initial[formatWideName(index)] = fmt.Sprint(index % 5)
	}
	root := must(store.newImporter().Import(t.Context(), writeFiles(directory, initial)))
	formatChangeCount, wasSharded := 0, false
	for step := range 16 {
		var editedRoot cid.Cid
		before := readFiles(directory)
		if step%2 == 0 {
			added := map[string]string{fmt.Sprintf("a/%d/%d", random.IntN(3), random.IntN(3)): strings.Repeat(fmt.Sprint(step), ChunkBytes*random.IntN(3))}
			for range 60 {
				added[formatWideName(random.IntN(2000))] = fmt.Sprint(random.IntN(5))
			}
			writeFiles(directory, added)
			editedRoot = must(store.newImporter().ImportInto(t.Context(), store.newTarget(root, ""), writeFiles(t.TempDir(), added)))
		} else {
			var paths [][]string
			names := slices.Sorted(maps.Keys(before))
			for _, index := range random.Perm(len(names))[:30] {
				paths = append(paths, strings.Split(strings.TrimSuffix(names[index], "/"), "/"))
				must(0, os.Remove(filepath.Join(directory, names[index])))
			}
			editedRoot = must(store.newImporter().Remove(t.Context(), store.newSource(), root, paths))
		}
		complete := memoryStore{}
		if expected := complete.importPath(t, directory, true); editedRoot != expected || store.lastWritten != expected {
			t.Fatalf("step %d: the root is %s and the last block %s, expected %s", step, editedRoot, store.lastWritten, expected)
		}
		for key := range complete {
			must(store.blocks.fetch(t.Context(), key))
		}
		var expected []string
		after, all := readFiles(directory), maps.Clone(before)
		maps.Copy(all, after)
		for _, name := range slices.Sorted(maps.Keys(all)) {
			oldContent, wasFile := before[name]
			if newContent, isFile := after[name]; (wasFile != isFile || oldContent != newContent) && !strings.HasSuffix(name, "/") {
				expected = append(expected, fmt.Sprint(name, wasFile, isFile))
			}
		}
		if actual := store.listChanges(t, root, editedRoot); !slices.Equal(actual, expected) {
			t.Fatalf("step %d: Diff has %d changes, expected %d: %.200q", step, len(actual), len(expected), actual)
		}
		if isSharded := len(must(os.ReadDir(directory+"/wide"))) > 1024; isSharded != wasSharded {
			formatChangeCount, wasSharded = formatChangeCount+1, isSharded
		}
		root = editedRoot
	}
	if formatChangeCount < 3 {
		t.Errorf("the directory has changed its format %d times, expected at least 3", formatChangeCount)
	}
}

func listNumberedLinks(count int) (links []Link) {
	for index := range count {
		links = append(links, must(makeLink(fmt.Sprintf("filing-%d.pdf", index), merkledag.NewRawNode(nil))))
	}
	return links
}

// buildWithBoxo stores a sharded directory with the library that Kubo uses.
func (s *countingStore) buildWithBoxo(t *testing.T, links []Link, fanout int) cid.Cid {
	shard := must(hamt.NewShard(&blockService{store: s.newImporter().Store}, fanout))
	shard.SetCidBuilder(merkledag.V1CidPrefix())
	for _, link := range links {
		must(0, shard.SetLink(t.Context(), link.Name, &ipld.Link{Cid: link.CID, Size: link.Size}))
	}
	return must(shard.Node()).Cid()
}

func TestEditOfALargeDirectoryTouchesFewShards(t *testing.T) {
	store, links := newCountingStore(), listNumberedLinks(30000)
	root := store.buildWithBoxo(t, links[1:], shardLinkCount)
	store.writeCount = 0
	grown := must(store.newImporter().ImportStreamInto(t.Context(), store.newTarget(root, links[0].Name), strings.NewReader("")))
	if changes := store.listChanges(t, root, grown); len(changes) != 1 || store.readCount > 9 || store.writeCount > 5 {
		t.Errorf("an addition and its Diff have read %d blocks and written %d, with the changes %q; expected at most 9 and 5, and one change", store.readCount, store.writeCount, changes)
	}
	if expected := store.buildWithBoxo(t, links, shardLinkCount); grown != expected {
		t.Errorf("the root after an addition is %s, expected %s", grown, expected)
	}
	store.readCount, store.writeCount = 0, 0
	shrunk := must(store.newImporter().Remove(t.Context(), store.newSource(), grown, [][]string{{links[0].Name}}))
	if shrunk != root || store.readCount > 3+shardSampleCount || store.writeCount > 3 {
		t.Errorf("a removal gives %s with %d reads and %d writes, expected %s with at most %d and 3", shrunk, store.readCount, store.writeCount, root, 3+shardSampleCount)
	}
}

func TestEditRewritesAForeignDirectoryInImportFormat(t *testing.T) {
	store, links := newCountingStore(), listNumberedLinks(40)
	root := store.buildWithBoxo(t, links, 16)
	actual := must(store.newImporter().Remove(t.Context(), store.newSource(), root, [][]string{{links[0].Name}}))
	expected := must((&partialDirectory{links: links[1:]}).storeBlocks(t.Context(), &blockService{store: store.newImporter().Store}, maxDirectoryBytes))
	if changes := store.listChanges(t, root, actual); actual != expected.Cid() || len(changes) != 1 {
		t.Errorf("the root is %s with the changes %q, expected %s with one", actual, changes, expected.Cid())
	}
}

func TestEditRefusesToGrowADirectoryBeyondItsLimit(t *testing.T) {
	store, links := newCountingStore(), listNumberedLinks(30000)
	entry := must(store.newSource().Resolve(t.Context(), store.buildWithBoxo(t, links[1:], shardLinkCount)))
	var actualBytes int64
	for _, block := range store.blocks {
		actualBytes += getBlockCost(len(block))
	}
	for maxBytes, expected := range map[int64]error{actualBytes: errDirectoryTooLarge, 2 * actualBytes: nil} {
		directory := must(entry.openDirectory(t.Context()))
		must(0, directory.readNames(t.Context(), []string{links[0].Name}))
		directory.links = append(directory.links, links[0])
		if _, err := directory.storeBlocks(t.Context(), &blockService{store: store.newImporter().Store}, maxBytes); !errors.Is(err, expected) {
			t.Errorf("with %d bytes and a limit of %d, storeBlocks returned %v, expected %v", actualBytes, maxBytes, err, expected)
		}
	}
}

func TestImportIntoTargets(t *testing.T) {
	large := strings.Repeat("x", ChunkBytes+1)
	stored := map[string]string{"d/old": "old", "d/sub/kept": "kept", "large": large}
	for _, testCase := range []struct {
		name, path, input string
		replaces          bool
		// expected is added to stored without the paths that start with removed. It is nil if the import must fail.
		expected map[string]string
		removed  string
	}{
		{name: "file at a new path", path: "x/y/z", input: "new", expected: map[string]string{"x/y/z": "new"}},
		{name: "file into a directory", path: "d", input: "new", expected: map[string]string{"d/new": "new"}},
		{name: "file into the root", input: "new", expected: map[string]string{"new": "new"}},
		{name: "file into a new directory", path: "x/", input: "new", expected: map[string]string{"x/new": "new"}},
		{name: "file over a file", path: "large", input: "new", expected: map[string]string{"large": "new"}},
		{name: "directory at a new path", path: "x/y", input: "tree", expected: map[string]string{"x/y/old": "corrected", "x/y/sub/link": "->kept", "x/y/empty/": ""}},
		{name: "directory merged", path: "d", input: "tree", expected: map[string]string{"d/old": "corrected", "d/sub/link": "->kept", "d/empty/": ""}},
		{name: "directory replaced", path: "d", input: "tree", replaces: true, removed: "d/", expected: map[string]string{"d/old": "corrected", "d/sub/link": "->kept", "d/empty/": ""}},
		{name: "directory replaced by a file", path: "d", input: "new", replaces: true, removed: "d/", expected: map[string]string{"d": "new"}},
		{name: "directory over a file", path: "large", input: "tree"},
		{name: "nested file over a directory", path: "d", input: "conflict"},
		{name: "nested directory over a file", input: "conflict"},
		{name: "file over a directory of its name", path: "d", input: "conflict/sub"},
		{name: "path through a file", path: "d/old/x", input: "new"},
		{name: "file into a file", path: "d/old/", input: "new"},
		{name: "parent directory in the path", path: "x/../y", input: "new"},
		{name: "name too long", path: strings.Repeat("n", maxNameBytes+1), input: "new"},
		{name: "too deep", path: strings.Repeat("n/", maxDepth-1), input: "tree"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			inputs := writeFiles(t.TempDir(), map[string]string{
				"new": "new", "tree/old": "corrected", "tree/sub/link": "->kept", "tree/empty/": "", "conflict/sub": "file", "conflict/large/": "",
			})
			store := newCountingStore()
			target := store.newTarget(store.importFiles(t, stored), testCase.path)
			target.Replaces = testCase.replaces
			actual, err := store.newImporter().ImportInto(t.Context(), target, filepath.Join(inputs, testCase.input))
			if (err == nil) != (testCase.expected != nil) {
				t.Fatalf("ImportInto returned %s and %v", actual, err)
			} else if err != nil {
				return
			}
			files := maps.Clone(stored)
			maps.DeleteFunc(files, func(name, _ string) bool { return testCase.removed != "" && strings.HasPrefix(name, testCase.removed) })
			maps.Copy(files, testCase.expected)
			if expected := store.importFiles(t, files); actual != expected {
				t.Errorf("the root is %s, expected %s; the changes are %q", actual, expected, store.listChanges(t, actual, expected))
			}
		})
	}
}

func TestRemoveStoresNothingUnlessEveryPathExists(t *testing.T) {
	store := newCountingStore()
	root := store.importFiles(t, map[string]string{"a/b": "b", "c": "c"})
	store.writeCount = 0
	for _, names := range [][]string{{"a", "x"}, {"x", "y"}, {"c", "x"}, {}} {
		if actual, err := store.newImporter().Remove(t.Context(), store.newSource(), root, [][]string{{"c"}, names}); err == nil || store.writeCount > 0 {
			t.Errorf("Remove(%q) returned %s and %v after %d writes, expected an error and none", names, actual, err, store.writeCount)
		}
	}
}

func TestRemoveNeedsNoBlockOfTheEntry(t *testing.T) {
	store := newCountingStore()
	root := store.importFiles(t, map[string]string{"a/b": "b", "c": "c"})
	delete(store.blocks, must(ExtractKey(must(store.newSource().ResolveCID(t.Context(), root, "a")))))
	if actual, expected := must(store.newImporter().Remove(t.Context(), store.newSource(), root, [][]string{{"a"}})), store.importFiles(t, map[string]string{"c": "c"}); actual != expected {
		t.Errorf("the root is %s, expected %s", actual, expected)
	}
}

func FuzzDecodeShard(f *testing.F) {
	store := newCountingStore()
	links := listNumberedLinks(20)
	var shardLinks []shardLink
	for _, link := range links {
		shardLinks = append(shardLinks, shardLink{link, hashName(link.Name)})
	}
	slices.SortFunc(shardLinks, func(a, b shardLink) int { return strings.Compare(a.hashPrefix, b.hashPrefix) })
	valid, _, _ := storeShard(f.Context(), &blockService{store: store.newImporter().Store}, shardLinks, 0, maxDirectoryBytes)
	f.Add(valid.RawData())
	misplaced := shardLinks[0].Link
	misplaced.Name = "00" + links[0].Name
	f.Add(must(storeDirectoryBlock(f.Context(), &blockService{store: store.newImporter().Store}, must(unixfs.HAMTShardData([]byte{1}, shardLinkCount, hamt.HashMurmur3)), []Link{misplaced})).RawData())
	f.Fuzz(func(t *testing.T, data []byte) {
		id := must(merkledag.V1CidPrefix().Sum(data))
		node, err := decodeBlock(id, data)
		if err != nil {
			return
		}
		decoded, _ := decodeShard(node, "")
		for _, link := range decoded {
			if link.Name == "" {
				continue
			}
			if found, err := must(hamt.NewHamtFromDag(nil, node)).Find(t.Context(), link.Name); err != nil || found.Cid != link.CID {
				t.Errorf("boxo's lookup of the accepted name %q returned %v and %v", link.Name, found, err)
			}
		}
	})
}
