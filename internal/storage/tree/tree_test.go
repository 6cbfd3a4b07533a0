package tree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// memoryStore is written before it is read.
type memoryStore map[record.Key][]byte

func (s memoryStore) store(_ cid.Cid, item record.Record) error {
	if actual := record.ComputeKey(item.Data); actual != item.Key {
		return fmt.Errorf("block has SHA-256 %s, but key %s", actual, item.Key)
	}
	s[item.Key] = item.Data
	return nil
}

func (s memoryStore) fetch(_ context.Context, key record.Key) ([]byte, error) {
	if data, exists := s[key]; exists {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (s memoryStore) importPath(t *testing.T, path string, includeHidden bool) cid.Cid {
	isSkipped := func(_, name string) bool { return !includeHidden && strings.HasPrefix(name, ".") }
	return must(Importer{Store: s.store, SkipName: isSkipped}.Import(t.Context(), path))
}

func (s memoryStore) export(t *testing.T, root cid.Cid, outputPath string) error {
	_, err := Export(t.Context(), must(s.newSource().Resolve(t.Context(), root)), outputPath, ExportOptions{Progress: io.Discard, DescriptorCount: 64})
	return err
}

func (s memoryStore) newSource() Source {
	return Source{Fetch: s.fetch, FetchSmall: func(_ context.Context, key record.Key) ([]byte, bool) {
		data, exists := s[key]
		return data, exists && len(data) <= SmallBlockBytes
	}}
}

type namedNode struct {
	name string
	node ipld.Node
}

// addNode stores a dag-pb block without the checks of boxo's directories.
func (s memoryStore) addNode(data []byte, links ...namedNode) ipld.Node {
	node := merkledag.NodeWithData(data)
	for _, link := range links {
		must(0, node.AddNodeLink(link.name, link.node))
	}
	s[record.ComputeKey(node.RawData())] = node.RawData()
	return node
}

func writeRandomFile(path string, size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	must(0, os.MkdirAll(filepath.Dir(path), 0o700))
	must(0, os.WriteFile(path, data, 0o600))
	return data
}

func createFile(size int) func(string) { return func(path string) { writeRandomFile(path, size) } }

// createDirectory's entries count 256 bytes each towards shardThresholdSize: a name of 220 and a CID of 36.
func createDirectory(entryCount int) func(string) {
	return func(path string) {
		for index := range entryCount {
			writeRandomFile(fmt.Sprintf("%s/%0220d", path, index), index%7)
		}
	}
}

func createMixedTree(path string) {
	for name, size := range map[string]int{"empty": 0, "a/b/c é.txt": 10, "a/large": 600000, "line\nfeed\\": 3, ".hidden": 5, ".git/config": 6} {
		writeRandomFile(filepath.Join(path, name), size)
	}
	must(0, os.Mkdir(filepath.Join(path, "no entries"), 0o700))
	must(0, os.Symlink("../../outside", filepath.Join(path, "a/link")))
}

// The expected CIDs are the output of Kubo 0.40.1. If ipfs is on PATH, the test confirms them.
func TestImportMatchesKuboAndExportRestores(t *testing.T) {
	kuboPath, kuboErr := exec.LookPath("ipfs")
	runKubo := func(arguments ...string) string {
		return strings.TrimSpace(string(must(exec.Command(kuboPath, append([]string{"--offline"}, arguments...)...).Output())))
	}
	if kuboErr == nil {
		t.Setenv("IPFS_PATH", t.TempDir())
		t.Setenv("IPFS_TELEMETRY", "off")
		runKubo("init", "--profile=test")
	}
	for _, testCase := range []struct {
		name          string
		create        func(path string)
		includeHidden bool
		expected      string
	}{
		{"empty file", createFile(0), false, "bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku"},
		{"one chunk", createFile(ChunkBytes), false, "bafkreigklkr2675vxpozcpfsghqgreqh7umqymzegyrkt5yjo6m4qz27hy"},
		{"two chunks", createFile(ChunkBytes + 1), false, "bafybeibnujmsncrtrsokkzmxet5fn4y2xtqk6gznzidc2lpfx2dlotrkxe"},
		{"two levels", createFile(fileLinkCount*ChunkBytes + 1), false, "bafybeidrpmij73cdlblutqouyoujyo26wd5qv2zvgzzubidckueci7tuk4"},
		{"mixed tree", createMixedTree, false, "bafybeicjrwlpa2uvziipmixo42o2xoospvwkur34qk3wlg5sb6ac42xlyq"},
		{"mixed tree with hidden entries", createMixedTree, true, "bafybeigem3nubds2brcuous2tzjlq25s4f7w22xms7hxc3o4xfthncskm4"},
		{"largest unsharded directory", createDirectory(1024), false, "bafybeihgewlhnf3tmdc2jvlyuyblaktamtsca3wq3mcy5emrkqxnpamzb4"},
		{"smallest sharded directory", createDirectory(1025), false, "bafybeifgkvt73priioepk4k3tlremsckoqry55uhiuxapcyby3dh2ztzpi"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			store, inputPath, outputPath := memoryStore{}, filepath.Join(t.TempDir(), "input"), filepath.Join(t.TempDir(), "output")
			testCase.create(inputPath)
			if kuboErr == nil {
				if actual := runKubo("add", "-rQ", "--only-hash", "--cid-version=1", fmt.Sprint("--hidden=", testCase.includeHidden), inputPath); actual != testCase.expected {
					t.Errorf("Kubo's CID = %s, expected %s", actual, testCase.expected)
				}
			}
			root := store.importPath(t, inputPath, testCase.includeHidden)
			if root.String() != testCase.expected {
				t.Errorf("CID = %s, expected %s", root, testCase.expected)
			}
			must(0, store.export(t, root, outputPath))
			if actual := (memoryStore{}).importPath(t, outputPath, true); actual != root {
				t.Errorf("the exported tree has CID %s, expected %s", actual, root)
			}
		})
	}
}

func TestFileSeeks(t *testing.T) {
	store, path := memoryStore{}, filepath.Join(t.TempDir(), "file")
	data := writeRandomFile(path, 20*ChunkBytes+17)
	file := must(must(Resolve(t.Context(), store.fetch, store.importPath(t, path, false))).Open(t.Context()))
	defer file.Close()
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		offset := random.IntN(len(data))
		expected := data[offset:min(len(data), offset+random.IntN(2*ChunkBytes))]
		must(file.Seek(int64(offset), io.SeekStart))
		if !bytes.Equal(must(io.ReadAll(io.LimitReader(file, int64(len(expected))))), expected) {
			t.Fatalf("%d bytes at offset %d differ", len(expected), offset)
		}
	}
}

func TestExportRefusesInvalidTrees(t *testing.T) {
	store := memoryStore{}
	addDirectory := func(links ...namedNode) ipld.Node { return store.addNode(unixfs.FolderPBData(), links...) }
	file, parentLink := store.addNode(unixfs.FilePBData([]byte("x"), 1)), store.addNode(must(unixfs.SymlinkData("..")))
	deepDirectory, emptyBlocks := addDirectory(), store.addNode(unixfs.FilePBData(nil, 0))
	for range maxDepth + 1 {
		deepDirectory = addDirectory(namedNode{"d", deepDirectory})
	}
	for range 40 {
		emptyBlocks = store.addNode(unixfs.FilePBData(nil, 1), namedNode{"", emptyBlocks}, namedNode{"", emptyBlocks})
	}
	for name, root := range map[string]ipld.Node{
		"parent name":                   addDirectory(namedNode{"..", addDirectory(namedNode{"escaped", file})}),
		"name with a slash":             addDirectory(namedNode{"../escaped", file}),
		"empty name":                    addDirectory(namedNode{"", file}),
		"directory named like a link":   addDirectory(namedNode{"a", parentLink}, namedNode{"a", addDirectory(namedNode{"escaped", file})}),
		"excessive depth":               deepDirectory,
		"file shorter than it declares": addDirectory(namedNode{"short", store.addNode(unixfs.FilePBData([]byte("x"), 2))}),
		"file of 2^40 empty blocks":     addDirectory(namedNode{"short", emptyBlocks}),
	} {
		t.Run(name, func(t *testing.T) {
			parent := t.TempDir()
			if err := store.export(t, root.Cid(), filepath.Join(parent, "output")); !errors.Is(err, ErrInvalid) {
				t.Errorf("Export returned %v, expected ErrInvalid", err)
			}
			if entries := must(os.ReadDir(parent)); len(entries) != 1 {
				t.Errorf("the output's parent has the entries %v, expected only the output", entries)
			}
			if _, err := os.Lstat(filepath.Join(parent, "output/short")); err == nil {
				t.Error("an incomplete file remains")
			}
		})
	}
}

func TestExportKeepsExistingEntries(t *testing.T) {
	store, outputPath, outsidePath := memoryStore{}, t.TempDir(), t.TempDir()
	file := store.addNode(unixfs.FilePBData([]byte("x"), 1))
	existing := writeRandomFile(filepath.Join(outputPath, "file"), 10)
	must(0, os.Symlink(outsidePath, filepath.Join(outputPath, "link")))
	for _, link := range []namedNode{{"file", file}, {"link", file}, {"link", store.addNode(unixfs.FolderPBData(), namedNode{"escaped", file})}} {
		if err := store.export(t, store.addNode(unixfs.FolderPBData(), link).Cid(), outputPath); !errors.Is(err, fs.ErrExist) {
			t.Errorf("Export over %q returned %v, expected fs.ErrExist", link.name, err)
		}
	}
	if !bytes.Equal(must(os.ReadFile(filepath.Join(outputPath, "file"))), existing) || len(must(os.ReadDir(outsidePath))) > 0 {
		t.Error("Export changed an existing file or wrote through a symbolic link")
	}
}

func TestListLinksNeverReturnsPartOfADirectory(t *testing.T) {
	store, path := memoryStore{}, t.TempDir()
	createDirectory(1025)(path)
	directory := must(Resolve(t.Context(), store.fetch, store.importPath(t, path, false)))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := directory.ListLinks(canceled, maxBufferedBytes); !errors.Is(err, context.Canceled) {
		t.Errorf("ListLinks after a cancellation returned %v, expected context.Canceled", err)
	}
	if _, err := directory.ListLinks(t.Context(), 1000); !errors.Is(err, ErrInvalid) {
		t.Errorf("ListLinks with maxBytes 1000 returned %v, expected ErrInvalid", err)
	}
	directory.source.Fetch = memoryStore{}.fetch // Fetches of the failed call may still read store.
	if _, err := directory.ListLinks(t.Context(), maxBufferedBytes); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("ListLinks without the shards returned %v, expected the error of fetch", err)
	}
}

// FuzzReaders checks that no UnixFS metadata makes a reader panic, which in one of boxo's goroutines would end a node.
func FuzzReaders(f *testing.F) {
	shard := must(unixfs.HAMTShardData(bytes.Repeat([]byte{0xff}, 32), 256, 0x22))
	file := unixfs.NewFSNode(unixfs.TFile)
	file.AddBlockSize(4)
	file.AddBlockSize(4)
	f.Add(shard, shard, "00,01a,02", uint16(0))
	f.Add(must(file.GetBytes()), unixfs.FilePBData([]byte("data"), 4), ",", uint16(5))
	f.Add(unixfs.FolderPBData(), must(unixfs.SymlinkData("a")), "a,b", uint16(0))
	f.Fuzz(func(t *testing.T, rootData, childData []byte, names string, offset uint16) {
		store := memoryStore{}
		node := store.addNode(childData)
		for _, data := range [][]byte{childData, rootData} {
			var links []namedNode
			for _, name := range strings.SplitN(names, ",", 8) {
				links = append(links, namedNode{name, node})
			}
			node = store.addNode(data, links...)
		}
		_, _ = Resolve(t.Context(), store.fetch, node.Cid(), "a", "a")
		entry, err := Resolve(t.Context(), store.fetch, node.Cid())
		if err != nil {
			return
		}
		_, _ = entry.ListLinks(t.Context(), maxBufferedBytes)
		if file, err := entry.Open(t.Context()); err == nil && entry.Kind == KindFile {
			defer file.Close()
			must(file.Seek(int64(offset), io.SeekStart))
			if data, err := io.ReadAll(file); err == nil && int64(len(data)) != max(0, entry.Size-int64(offset)) {
				t.Errorf("read %d bytes from offset %d of a file of %d bytes, without an error", len(data), offset, entry.Size)
			}
		}
	})
}
