package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

func generateContent(size int) string {
	content := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(content))
	return string(content)
}

// countRequests replaces the fixture's client by one whose requests it counts, by method and route. It refuses those with a path in refusedPaths.
func (f *fixture) countRequests(t *testing.T, refusedPaths ...string) func(route string) int {
	var mutex sync.Mutex
	counts, handler := map[string]int{}, gateway.New(gateway.Config{Node: f.node, TrustsLocalUsers: true})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		counts[r.Method+" "+strings.Split(r.URL.Path, "/")[2]]++
		mutex.Unlock()
		for _, path := range refusedPaths {
			if r.URL.Path == path {
				http.NotFound(w, r)
				return
			}
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	f.gateway = must(client.New(server.URL, client.WithRetries(0)))
	return func(route string) int {
		mutex.Lock()
		defer mutex.Unlock()
		return counts[route]
	}
}

func TestSmallFilesShareRequestsUnlessTheGatewayLacksBatches(t *testing.T) {
	const fileCount = 600
	batchPaths := []string{"/v1/batch", "/v1/confirm"}
	for _, testCase := range []struct {
		parallelism  int
		refusedPaths []string
	}{{DefaultParallelism, nil}, {DefaultParallelism, batchPaths}, {MaxParallelism, nil}, {MaxParallelism, batchPaths}} {
		f, refusedPaths := newFixture(t), testCase.refusedPaths
		writeFile("manifest", writeNumberedFiles(fileCount))
		getCount := f.countRequests(t, refusedPaths...)
		must(0, Import(t.Context(), f.gateway, f.resetConsole(), "input", ImportOptions{UploadOptions: UploadOptions{Parallelism: testCase.parallelism}}))
		must(0, Export(t.Context(), f.gateway, Console{Stdout: &bytes.Buffer{}, Stderr: &f.stderr}, f.stdout.String(), "exported"))
		must(0, Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions))
		for index := range fileCount {
			name := fmt.Sprintf("%04d", index)
			expectFile(t, "exported/"+name, "input/"+name)
			expectFile(t, "output/input/"+name, "input/"+name)
		}
		if singleCount := getCount("PUT records") + getCount("GET records"); (singleCount < 5) != (refusedPaths == nil) {
			t.Errorf("with %+v, %d requests had a single record", testCase, singleCount)
		}
	}
}

func TestImportWithParentSendsOnlyChanges(t *testing.T) {
	f, large := newFixture(t), generateContent(5*tree.ChunkBytes)
	writeNumberedFiles(300)
	writeFile("input/sub/large", large)
	writeFile("input/unchanged/file", "unchanged")
	parent := f.importPath(t, "input", ImportOptions{})
	writeFile("input/0007", "changed")
	writeFile("input/sub/large", large+"appended")
	must(0, os.Rename("input/0008", "input/sub/moved"))
	var askedCount atomic.Int64
	f.node.BeforeRead = func(record.Key) error { askedCount.Add(1); return nil }
	previousCount := f.node.GetWriteCount()
	root := f.importPath(t, "input", ImportOptions{Parent: "\ufeff " + parent + "\r\n", ManifestPath: "blocks"})
	// The new blocks are a file, a chunk, its file's root and two directories.
	if writeCount := f.node.GetWriteCount() - previousCount; writeCount != 5 || askedCount.Load() > 307+10 {
		t.Errorf("Import wrote %d records and read or confirmed %d, expected 5, and at most 10 beside the 307 leaves", writeCount, askedCount.Load())
	}
	if expected := f.importPath(t, "input", ImportOptions{ManifestPath: "full"}); root != expected {
		t.Errorf("with a parent, the CID is %s, expected %s", root, expected)
	}
	expectFile(t, "blocks", string(must(os.ReadFile("full"))))
	absent := cid.NewCidV1(cid.DagProtobuf, must(cid.V1Builder{MhType: 0x12}.Sum(nil)).Hash()).String()
	err := Import(t.Context(), f.gateway, f.resetConsole(), "input", ImportOptions{UploadOptions: uploadOptions, Parent: absent})
	if !errors.Is(err, client.ErrNotFound) || f.stdout.Len() > 0 {
		t.Errorf("with an absent parent, Import printed %q and returned %v, expected ErrNotFound", &f.stdout, err)
	}
}

func TestImportSendsNoBlockOfASmallParent(t *testing.T) {
	const newCount = 1000
	f := newFixture(t)
	writeNumberedFiles(3)
	parent := f.importPath(t, "input", ImportOptions{})
	writeNumberedFiles(3 + newCount)
	previousCount := f.node.GetWriteCount()
	f.importPath(t, "input", ImportOptions{Parent: parent})
	if writeCount := f.node.GetWriteCount() - previousCount; writeCount != newCount+1 {
		t.Errorf("Import wrote %d records, expected the %d new files and their directory", writeCount, newCount)
	}
}

func TestIncompleteImportCannotBeAParent(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(10)
	root := must(computeLocalCID(t.Context(), "input", false)).String()
	f.node.BeforeWrite = func(key record.Key) error {
		if key == record.ComputeKey([]byte("input/0003")) {
			return api.ErrGroupFull
		}
		return nil
	}
	for _, testCase := range []struct {
		parent   string
		expected error
	}{{"", client.ErrGroupFull}, {root, client.ErrNotFound}} {
		err := Import(t.Context(), f.gateway, f.resetConsole(), "input", ImportOptions{UploadOptions: uploadOptions, Parent: testCase.parent})
		if !errors.Is(err, testCase.expected) {
			t.Errorf("with the parent %q, Import returned %v, expected %v", testCase.parent, err, testCase.expected)
		}
	}
}

func TestExportResumes(t *testing.T) {
	const chunkCount, failingIndex = 100, 90
	f, large := newFixture(t), generateContent(chunkCount*tree.ChunkBytes)
	writeNumberedFiles(100)
	writeFile("input/sub/large", large)
	must(0, os.Symlink("sub/large", "input/link"))
	root := f.importPath(t, "input", ImportOptions{})
	failingKey := record.ComputeKey([]byte(large[failingIndex*tree.ChunkBytes:][:tree.ChunkBytes]))
	// The read-ahead of the failed export can outlive it, so the test never replaces BeforeRead.
	var readCount atomic.Int64
	var isRepaired atomic.Bool
	f.node.BeforeRead = func(key record.Key) error {
		readCount.Add(1)
		if key == failingKey && !isRepaired.Load() {
			return api.ErrUnavailable
		}
		return nil
	}
	if err := Export(t.Context(), f.gateway, f.resetConsole(), root, "output"); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("Export returned %v, expected ErrUnavailable", err)
	}
	// A power loss has damaged the incomplete file.
	partial := must(os.OpenFile(must(filepath.Glob("output/sub/" + outputfile.TemporaryPrefix + "*"))[0], os.O_WRONLY, 0))
	must(partial.WriteAt([]byte("damage"), 70*tree.ChunkBytes+1))
	must(0, partial.Close())
	isRepaired.Store(true)
	for _, maxReadCount := range []int64{chunkCount - 70 + 20, 10} {
		readCount.Store(0)
		must(0, Export(t.Context(), f.gateway, f.resetConsole(), root, "output"))
		if actual := must(computeLocalCID(t.Context(), "output", false)).String(); actual != root || readCount.Load() > maxReadCount {
			t.Errorf("after %d reads the output has the CID %s, expected at most %d and %s", readCount.Load(), actual, maxReadCount, root)
		}
	}
	for path, content := range map[string]string{"output/0042": "input/XXXX", "output/sub/large": large[:len(large)-1] + "?"} {
		original := string(must(os.ReadFile(path)))
		writeFile(path, content)
		if err := Export(t.Context(), f.gateway, f.resetConsole(), root, "output"); !errors.Is(err, fs.ErrExist) || string(must(os.ReadFile(path))) != content {
			t.Errorf("with %s altered, Export returned %v, expected fs.ErrExist and no change", path, err)
		}
		writeFile(path, original)
	}
}

func TestExportAndListContinuePastMissingEntries(t *testing.T) {
	f, large := newFixture(t), generateContent(2*tree.ChunkBytes)
	writeNumberedFiles(50)
	writeFile("input/0000-directory/file", "file")
	writeFile("input/0000-large", large)
	root := f.importPath(t, "input", ImportOptions{})
	missingKeys := []record.Key{
		must(tree.ExtractKey(must(computeLocalCID(t.Context(), "input/0000-directory", false)))),
		record.ComputeKey([]byte("input/0000")), record.ComputeKey([]byte(large[tree.ChunkBytes:])),
	}
	f.node.BeforeRead = func(key record.Key) error {
		if slices.Contains(missingKeys, key) {
			return fmt.Errorf("%w: %s", api.ErrNotFound, key)
		}
		return nil
	}
	err := Export(t.Context(), f.gateway, f.resetConsole(), root, "output")
	if entries := must(os.ReadDir("output")); !errors.Is(err, client.ErrNotFound) || len(entries) != 49 {
		t.Errorf("Export returned %v and wrote %d entries, expected ErrNotFound and 49", err, len(entries))
	}
	expectContains(t, f.stderr.String(), `left out: "0000"`, `left out: "0000-directory"`, `left out: "0000-large"`)
	err = List(t.Context(), f.gateway, f.resetConsole(), root, ListOptions{Recursive: true})
	if lineCount := strings.Count(f.stdout.String(), "\n"); !errors.Is(err, client.ErrNotFound) || lineCount != 51 {
		t.Errorf("List returned %v and printed %d lines, expected ErrNotFound and 51", err, lineCount)
	}
}

func TestExportCARReadsDirectoriesInBatchesAndRemovesItsLeftover(t *testing.T) {
	f := newFixture(t)
	for index := range 300 {
		writeFile(fmt.Sprintf("input/%d/file", index), fmt.Sprint(index))
	}
	root := f.importPath(t, "input", ImportOptions{})
	// A killed export leaves its temporary file.
	var leftover string
	_ = createFileAt("tree.car", func(io.Writer) error {
		leftover = must(filepath.Glob(outputfile.TemporaryPrefix + "*"))[0]
		return fs.ErrClosed
	})
	writeFile(leftover, "incomplete")
	getCount := f.countRequests(t)
	must(0, ExportCAR(t.Context(), f.gateway, f.resetConsole(), root, "tree.car"))
	if _, err := os.Stat(leftover); !errors.Is(err, fs.ErrNotExist) || getCount("GET records") > 1 {
		t.Errorf("Stat(%q) = %v after %d single reads, expected fs.ErrNotExist and 1", leftover, err, getCount("GET records"))
	}
	if actual := f.importPath(t, "tree.car", ImportOptions{IsCAR: true}); actual != root {
		t.Errorf("the CAR file has the root %s, expected %s", actual, root)
	}
}

func TestList(t *testing.T) {
	f := newFixture(t)
	writeFile("input/sub/large", generateContent(300_000))
	writeFile("input/line\nfeed", "abc")
	writeFile("input/empty", "")
	must(0, os.Symlink("sub", "input/link"))
	root := f.importPath(t, "input", ImportOptions{})
	listNames := func(source string, options ListOptions) (names []string) {
		must(0, List(t.Context(), f.gateway, f.resetConsole(), source, options))
		for line := range strings.Lines(f.stdout.String()) {
			names = append(names, strings.Join(strings.Fields(line)[1:], " "))
		}
		return names
	}
	for _, testCase := range []struct {
		source      string
		isRecursive bool
		expected    string
	}{
		{root, false, `0 empty|3 "line\nfeed"|- link -> sub|- sub/`},
		{root, true, `0 empty|3 "line\nfeed"|- link -> sub|- sub/|300000 sub/large`},
		{root + "/sub/large", false, "300000 large"},
		{"https://example.org/archive/deposit#" + root, false, `0 empty|3 "line\nfeed"|- link -> sub|- sub/`},
	} {
		if actual := strings.Join(listNames(testCase.source, ListOptions{Recursive: testCase.isRecursive}), "|"); actual != testCase.expected {
			t.Errorf("List(%+v) printed %q", testCase, actual)
		}
	}
	must(0, List(t.Context(), f.gateway, f.resetConsole(), root+"/sub", ListOptions{JSON: true}))
	expectContains(t, f.stdout.String(), `{"name":"large","type":"file","cid":"bafybei`, `"size":300000}`)
	if err := List(t.Context(), f.gateway, f.resetConsole(), root+"/absent", ListOptions{}); !errors.Is(err, tree.ErrNoEntry) {
		t.Errorf("List of an absent path returned %v, expected ErrNoEntry", err)
	}
}

func TestCARMovesATreeToAnotherNetwork(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(300)
	writeFile("input/sub/large", generateContent(600_000))
	root := f.importPath(t, "input", ImportOptions{})
	must(0, ExportCAR(t.Context(), f.gateway, f.resetConsole(), root, ""))
	if err := ExportCAR(t.Context(), f.gateway, f.resetConsole(), root, ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second export returned %v, expected fs.ErrExist", err)
	}
	content := string(must(os.ReadFile(root + ".car")))
	other := newFixture(t)
	for name, damaged := range map[string]string{"truncated": content[:len(content)/2], "altered": content[:len(content)-1] + "?", "text": "text"} {
		writeFile(name, damaged)
		err := Import(t.Context(), other.gateway, other.resetConsole(), name, ImportOptions{UploadOptions: uploadOptions, IsCAR: true})
		if _, rootErr := resolveSource(t.Context(), other.gateway, root); !errors.Is(err, tree.ErrInvalid) || !errors.Is(rootErr, client.ErrNotFound) {
			t.Errorf("%s: Import returned %v and reading the root %v, expected ErrInvalid and ErrNotFound", name, err, rootErr)
		}
	}
	writeFile("tree.car", content)
	if actual := other.importPath(t, "tree.car", ImportOptions{IsCAR: true}); actual != root {
		t.Errorf("Import printed %s, expected %s", actual, root)
	}
	must(0, Check(t.Context(), other.gateway, other.resetConsole(), root, CheckOptions{MinCopies: 7}))
	expectContains(t, other.stderr.String(), "303 ok")
}
