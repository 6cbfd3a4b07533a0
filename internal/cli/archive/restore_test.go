package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var restoreOptions = RestoreOptions{OutputDirectory: "output", Parallelism: 8}

func expectFile(t *testing.T, path, expected string) {
	t.Helper()
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Errorf("%s has %q and error %v, expected %q", path, actual, err, expected)
	}
}

func TestRestoreReversesPutAndResumes(t *testing.T) {
	f := newFixture(t)
	writeNumberedFiles(100)
	must(0, Put(t.Context(), f.gateway, f.resetConsole(), []string{"input"}, putOptions))
	writeFile("manifest", f.stdout.String())
	must(0, Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions))
	expectContains(t, f.stderr.String(), "100 files written", "0 already present")
	must(0, os.Remove("output/input/0007"))
	must(0, Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions))
	expectContains(t, f.stderr.String(), "1 files written", "99 already present")
	for index := range 100 {
		path := fmt.Sprintf("input/%04d", index)
		expectFile(t, "output/"+path, path)
	}
}

func TestRestoreStaysInsideOutputDirectoryAndReplacesNothing(t *testing.T) {
	f := newFixture(t)
	const content = "content"
	key := record.ComputeKey([]byte(content)).String()
	f.node.Store([]byte(content), client.GroupSize)
	writeFile("output/occupied", "other")
	must(0, os.Symlink("..", "output/link"))
	lines := []string{record.ComputeKey(nil).String() + "  missing"}
	for _, name := range []string{"", "/absolute/name", "repeated", "./repeated", "../escaped", "link/escaped", "occupied"} {
		lines = append(lines, key+"  "+name)
	}
	writeFile("manifest", strings.Join(lines, "\n"))
	err := Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions)
	expectContains(t, fmt.Sprint(err), "3 of 8 files were not restored")
	expectContains(t, f.stderr.String(), `"../" is dropped`, "link/escaped: ", "occupied: path exists", "missing: ", "4 files written", "1 already present")
	for _, path := range []string{key, "absolute/name", "repeated", "escaped"} {
		expectFile(t, "output/"+path, content)
	}
	expectFile(t, "output/occupied", "other")
	for _, path := range []string{"escaped", "output/missing"} {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Lstat(%q) returned %v, expected %v", path, err, fs.ErrNotExist)
		}
	}
}

func TestRestoreStopsWhenReadsKeepFailing(t *testing.T) {
	f := newFixture(t)
	writeFile("manifest", writeNumberedFiles(3*maxGatewayFailureCount))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	err := Restore(t.Context(), must(client.New(server.URL, client.WithRetries(0))), f.resetConsole(), "manifest", restoreOptions)
	expectContains(t, fmt.Sprint(err), "stopped after 100 failed reads")
}

func TestRestoreAcceptsManifestOfParentDirectory(t *testing.T) {
	f := newFixture(t)
	writeFile("input/file", "content")
	t.Chdir("input")
	must(0, Put(t.Context(), f.gateway, f.resetConsole(), []string{"../input"}, putOptions))
	writeFile("manifest", f.stdout.String()+f.stdout.String()[:64]+` *windows\file`)
	must(0, Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions))
	expectFile(t, "output/input/file", "content")
	expectFile(t, "output/windows/file", "content")
	expectContains(t, f.stderr.String(), "backslash")
}

func TestRestoreAcceptsLargeExistingFile(t *testing.T) {
	f, content := newFixture(t), strings.Repeat("a", client.MaxRecordSize+1)
	writeFile("output/large", content)
	writeFile("manifest", record.ComputeKey([]byte(content)).String()+"  large\n")
	must(0, Restore(t.Context(), f.gateway, f.resetConsole(), "manifest", restoreOptions))
	expectContains(t, f.stderr.String(), "1 already present")
}

func TestWrongURLUnderTreeIsNotErrNotFound(t *testing.T) {
	f := newFixture(t)
	key := f.node.Store([]byte("content"), client.GroupSize)
	_, err := must(client.New(f.gateway.URL()+"/ipfs/QmUNLLsPACCz1vLxQVkXqqLX5R1X345qqfHbsf67hvA3Nn")).Get(t.Context(), key)
	if statusErr, ok := errors.AsType[*client.StatusError](err); !ok || statusErr.StatusCode != http.StatusNotFound || errors.Is(err, client.ErrNotFound) {
		t.Errorf("Get() = %v, expected a 404 that is not ErrNotFound", err)
	}
}
