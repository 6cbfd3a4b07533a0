package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

var (
	uploadOptions = UploadOptions{Parallelism: 8}
	putOptions    = PutOptions{UploadOptions: uploadOptions}
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is a gateway on a fake node, with a temporary working directory.
type fixture struct {
	node           *fakenode.Node
	gateway        *client.Client
	stdout, stderr bytes.Buffer
}

func newFixture(t *testing.T) *fixture {
	t.Chdir(t.TempDir())
	node := fakenode.New()
	server := httptest.NewServer(gateway.New(gateway.Config{Node: node, TrustsLocalUsers: true}))
	t.Cleanup(server.Close)
	return &fixture{node: node, gateway: must(client.New(server.URL, client.WithRetries(0)))}
}

func (f *fixture) resetConsole() Console {
	f.stdout.Reset()
	f.stderr.Reset()
	return Console{Stdout: &f.stdout, Stderr: &f.stderr}
}

func writeFile(path, content string) {
	must(0, os.MkdirAll(filepath.Dir(path), 0o700))
	must(0, os.WriteFile(path, []byte(content), 0o600))
}

// writeNumberedFiles creates distinct files under "input", and returns their manifest.
func writeNumberedFiles(count int) string {
	var lines strings.Builder
	for index := range count {
		path := fmt.Sprintf("input/%04d", index)
		writeFile(path, path)
		fmt.Fprintf(&lines, "%s  %s\n", record.ComputeKey([]byte(path)), path)
	}
	return lines.String()
}

func expectContains(t *testing.T, actual string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(actual, part) {
			t.Errorf("%q does not contain %q", actual, part)
		}
	}
}

func TestPutSkipsOnlySavedRecords(t *testing.T) {
	f := newFixture(t)
	const fileCount = 5*maxBatchCount + 1
	expected := writeNumberedFiles(fileCount)
	// An interrupted run has saved the first 400 files, except one without a quorum of copies and one without a quorum of receipts.
	for index := range 400 {
		f.node.Store(fmt.Appendf(nil, "input/%04d", index), client.WriteQuorum)
	}
	f.node.Store([]byte("input/0001"), client.WriteQuorum-1)
	f.node.StoreUnsaved([]byte("input/0002"), client.WriteQuorum)
	for _, run := range []struct {
		options        PutOptions
		expectedWrites int
	}{{putOptions, fileCount - 398}, {putOptions, 0}, {PutOptions{UploadOptions: UploadOptions{Parallelism: 8, Force: true}}, fileCount}} {
		previousWrites := f.node.GetWriteCount()
		must(0, Put(t.Context(), f.gateway, f.resetConsole(), []string{"input/"}, run.options))
		if f.stdout.String() != expected {
			t.Error("the manifest is incomplete or out of order")
		}
		if actual := f.node.GetWriteCount() - previousWrites; actual != run.expectedWrites {
			t.Errorf("Put with %+v wrote %d records, expected %d", run.options, actual, run.expectedWrites)
		}
	}
}

func TestPutSamplesSmallRecordsAndChecksLargeOnes(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(maxBatchCount - 1)
	writeFile("large", strings.Repeat("x", maxSampledBytes+1))
	var checkedCount atomic.Int64
	f.node.BeforeRead = func(record.Key) error { checkedCount.Add(1); return nil }
	must(0, Put(t.Context(), f.gateway, f.resetConsole(), []string{"input", "large"}, putOptions))
	if checkedCount.Load() != sampleCount+1 || f.node.GetWriteCount() != maxBatchCount {
		t.Errorf("Put checked %d records and wrote %d, expected %d and %d", checkedCount.Load(), f.node.GetWriteCount(), sampleCount+1, maxBatchCount)
	}
}

func TestPutOutputPassesSha256sum(t *testing.T) {
	f := newFixture(t)
	names := []string{"-", "*star", " space ", "back\\slash", "line\nfeed", "return\r", "é/日本", ".hidden"}
	for _, name := range names {
		writeFile(name, name)
	}
	output := must(os.Create("sums"))
	defer output.Close()
	must(0, Put(t.Context(), f.gateway, Console{Stdout: output, Stderr: &f.stderr}, []string{"."}, putOptions))
	expectContains(t, f.stderr.String(), `skipped: "./sums"`)
	if _, err := exec.LookPath("sha256sum"); err != nil {
		t.Skip("needs sha256sum on PATH")
	}
	if report, err := exec.Command("sha256sum", "--strict", "-c", "sums").CombinedOutput(); err != nil || bytes.Count(report, []byte(": OK\n")) != len(names) {
		t.Errorf("sha256sum -c returned %v, expected %d files OK:\n%s", err, len(names), report)
	}
}

func TestPutContinuesAfterFailedFiles(t *testing.T) {
	f := newFixture(t)
	writeFile("large", strings.Repeat("x", record.MaxSize+1))
	writeFile("largest", strings.Repeat("x", record.MaxSize))
	writeFile("refused", "refused")
	f.node.BeforeWrite = func(key record.Key) error {
		if key == record.ComputeKey([]byte("refused")) {
			return api.ErrGroupFull
		}
		return nil
	}
	for path, expected := range map[string]error{"large": client.ErrTooLarge, "absent": os.ErrNotExist, "refused": client.ErrGroupFull} {
		err := Put(t.Context(), f.gateway, f.resetConsole(), []string{path, "largest"}, putOptions)
		if output := f.stdout.String(); !errors.Is(err, expected) || len(output) < 64 || output[64:] != "  largest\n" {
			t.Errorf("Put(%q, \"largest\") printed %q and returned %v, expected one line and %v", path, output, err, expected)
		}
		expectContains(t, f.stderr.String(), "not saved: ", path)
		if path == "large" {
			expectContains(t, f.stderr.String(), "fenwick import")
		}
	}
}

func TestPutStopsEarly(t *testing.T) {
	const fileCount = 8 * maxBatchCount
	f := newFixture(t)
	writeNumberedFiles(fileCount)
	var attemptCount atomic.Int64
	f.node.BeforeWrite = func(record.Key) error { attemptCount.Add(1); return api.ErrUnavailable }
	err := Put(t.Context(), f.gateway, f.resetConsole(), []string{"input"}, putOptions)
	if !errors.Is(err, client.ErrUnavailable) || attemptCount.Load() == fileCount || f.stdout.Len() > 0 {
		t.Errorf("Put returned %v after %d attempts, expected ErrUnavailable before the last file and no output", err, attemptCount.Load())
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := Put(ctx, f.gateway, f.resetConsole(), []string{"input"}, putOptions); !errors.Is(err, context.Canceled) {
		t.Errorf("Put returned %v, expected context.Canceled", err)
	}
}

func TestCheck(t *testing.T) {
	f := newFixture(t)
	saved, low, missing, unreadable := f.node.Store([]byte("a"), 5), f.node.Store([]byte("b"), 4), record.Key{1}, record.Key{2}
	var hasFailedOnce atomic.Bool
	f.node.BeforeRead = func(key record.Key) error {
		if key == unreadable || key == low && !hasFailedOnce.Swap(true) {
			return api.ErrUnavailable
		}
		return nil
	}
	writeFile("sums", fmt.Sprintf("%s  a\n%s  b\n%s  \x1b[2J\n%s  d\n", saved, low, missing, unreadable))
	err := Check(t.Context(), f.gateway, f.resetConsole(), "sums", CheckOptions{MinCopies: 5})
	expectContains(t, fmt.Sprint(err), "3 of 4 entries have fewer than 5")
	expected := fmt.Sprintf("ok      5/7  %s  a\nlow     4/7  %s  b\nmissing 0/7  %s  \"\\x1b[2J\"\nunknown 0/7  %s  d\n", saved, low, missing, unreadable)
	if f.stdout.String() != expected {
		t.Errorf("Check printed\n%s, expected\n%s", &f.stdout, expected)
	}
	writeFile("sums", low.String()+"  b")
	must(0, Check(t.Context(), f.gateway, f.resetConsole(), "sums", CheckOptions{MinCopies: 4, JSON: true}))
	expectContains(t, f.stdout.String(), `"key":"`+low.String(), `"name":"b"`, `"verdict":"ok"`, `"copies":4`, `"provers":["`)
}

func TestImportAndExport(t *testing.T) {
	f := newFixture(t)
	large := strings.Repeat("0123456789", 1<<20)
	writeFile("input/sub/large", large)
	writeFile("input/.hidden", "hidden")
	var isFull atomic.Bool
	isFull.Store(true)
	f.node.BeforeWrite = func(key record.Key) error {
		if isFull.Load() && key == record.ComputeKey([]byte(large[:256<<10])) {
			return api.ErrGroupFull
		}
		return nil
	}
	if err := Import(t.Context(), f.gateway, f.resetConsole(), "input", ImportOptions{UploadOptions: uploadOptions}); !errors.Is(err, client.ErrGroupFull) || f.stdout.Len() > 0 {
		t.Fatalf("Import printed %q and returned %v, expected no CID and ErrGroupFull", &f.stdout, err)
	}
	isFull.Store(false)
	must(0, Import(t.Context(), f.gateway, f.resetConsole(), "input", ImportOptions{UploadOptions: uploadOptions, ManifestPath: "blocks"}))
	expectContains(t, f.stderr.String(), "2 records uploaded") // The failed chunk, and the root block, which comes last.
	root := strings.TrimSpace(f.stdout.String())

	must(0, Check(t.Context(), f.gateway, f.resetConsole(), "blocks", CheckOptions{MinCopies: 7}))
	expectContains(t, f.stderr.String(), "44 ok") // 40 chunks, the file's root, the hidden file and 2 directories.

	must(0, Export(t.Context(), f.gateway, f.resetConsole(), root, ""))
	must(0, Export(t.Context(), f.gateway, f.resetConsole(), "/ipfs/"+root+"/sub/large", ""))
	must(0, Export(t.Context(), f.gateway, f.resetConsole(), root+"/sub/large", "-"))
	if string(must(os.ReadFile(root+"/sub/large"))) != large || string(must(os.ReadFile("large"))) != large || f.stdout.String() != large {
		t.Error("an exported file differs from the imported one")
	}
}

func (f *fixture) importPath(t *testing.T, path string, options ImportOptions) (root string) {
	options.UploadOptions = uploadOptions
	must(0, Import(t.Context(), f.gateway, f.resetConsole(), path, options))
	return strings.TrimSpace(f.stdout.String())
}

func TestImportLeavesOutHiddenEntriesOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	writeFile("input/.directory/.file", "hidden")
	must(0, Export(t.Context(), f.gateway, f.resetConsole(), f.importPath(t, "input", ImportOptions{}), "whole"))
	expectFile(t, "whole/.directory/.file", "hidden")
	root := f.importPath(t, "input", ImportOptions{SkipHidden: true})
	expectContains(t, f.stderr.String(), "left out 1 hidden")
	must(0, Export(t.Context(), f.gateway, f.resetConsole(), root, "visible"))
	if entries := must(os.ReadDir("visible")); len(entries) > 0 {
		t.Errorf("the export has %v, expected no entry", entries)
	}
}

func TestPutLeavesOutLinksAndSpecialFilesOnlyOnRequest(t *testing.T) {
	f := newFixture(t)
	writeFile("outside/file", "outside")
	writeFile("input/file", "inside")
	writeFile("cycle/file", "inside")
	must(0, errors.Join(os.Symlink("../outside", "input/link"), syscall.Mkfifo("input/pipe", 0o600), os.Symlink(".", "cycle/self"), os.Symlink("absent", "cycle/dangling")))
	for _, testCase := range []struct {
		path                     string
		followLinks, skipSpecial bool
		expectedLineCount        int
		expectedError            string
	}{
		{"input", false, false, 1, `2 of the files could not be saved, first: "input/link" is a symbolic link`},
		{"input", true, false, 2, `1 of the files could not be saved, first: "input/pipe" is a device`},
		{"input", false, true, 1, "<nil>"},
		{"input", true, true, 2, "<nil>"},
		{"cycle", true, true, 1, "2 of the files could not be saved"},
	} {
		err := Put(t.Context(), f.gateway, f.resetConsole(), []string{testCase.path}, PutOptions{UploadOptions: uploadOptions, FollowLinks: testCase.followLinks, SkipSpecial: testCase.skipSpecial})
		if strings.Count(f.stdout.String(), "\n") != testCase.expectedLineCount || !strings.HasPrefix(fmt.Sprint(err), testCase.expectedError) {
			t.Errorf("Put printed %q and returned %v, expected %+v", &f.stdout, err, testCase)
		}
	}
}

func TestCheckCoversEveryBlockOfImportedFiles(t *testing.T) {
	f := newFixture(t)
	large := make([]byte, record.MaxSize+1)
	must(rand.NewChaCha8([32]byte{}).Read(large))
	writeFile("input/large", string(large))
	const shardedCount = 1200
	for index := range shardedCount {
		writeFile(fmt.Sprintf("input/sharded/%0200d", index), "small")
	}
	root := f.importPath(t, "input", ImportOptions{ManifestPath: "blocks"})
	blocks := bytes.NewBuffer(must(os.ReadFile("blocks")))
	writeFile("input/sums", fmt.Sprintf("%s  large\n", record.ComputeKey(large)))
	var readKeys sync.Map
	f.node.BeforeRead = func(key record.Key) error { readKeys.Store(key.String(), true); return nil }
	cidBySource := map[string]string{"input/sums": root}
	expectOutput := func(source string, isSuccessExpected bool, expected ...string) {
		t.Helper()
		if err := Check(t.Context(), f.gateway, f.resetConsole(), source, CheckOptions{MinCopies: 5, CID: cidBySource[source]}); (err == nil) != isSuccessExpected {
			t.Errorf("Check(%s) returned %v", source, err)
		}
		expectContains(t, f.stderr.String()+f.stdout.String()[:min(f.stdout.Len(), 600)], expected...)
	}
	expectOutput(root, true, fmt.Sprintf("%d ok", shardedCount+3), root+"/large\n")
	for line := range strings.Lines(blocks.String()) {
		if _, wasRead := readKeys.Load(line[:64]); !wasRead {
			t.Fatalf("block %s was not checked", line)
		}
	}
	expectOutput("input/sums", true, "ok      7/7  "+record.ComputeKey(large).String())

	f.node.Store(large[tree.ChunkBytes:2*tree.ChunkBytes], 3)
	for _, source := range []string{root, "/ipfs/" + root + "/large", "input/sums"} {
		expectOutput(source, false, "1 low", "low     3/7")
	}
	writeFile("input/large", string(large)+"changed")
	clear(cidBySource)
	expectOutput("input/sums", false, "1 missing", "check its CID")

	// The root block passes its check, but the walk could not read it, so its entries are unchecked.
	var hasFailed atomic.Bool
	f.node.BeforeRead = func(record.Key) error {
		if hasFailed.Swap(true) {
			return nil
		}
		return api.ErrUnavailable
	}
	expectOutput(root, false, "0 ok", "1 unknown")
}
