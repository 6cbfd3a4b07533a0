package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// newRcloneProcess returns a shell that expands line and replaces itself by rclone. It skips the test if rclone is not installed.
func newRcloneProcess(t *testing.T, workingDirectory, line string) *exec.Cmd {
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip("rclone is not installed")
	}
	process := exec.CommandContext(t.Context(), "sh", "-c", "exec "+line)
	process.Dir, process.Env = workingDirectory, []string{"HOME=" + workingDirectory, "PATH=" + os.Getenv("PATH")}
	return process
}

// listLocalCopies returns the paths of the file name in the output directory and in each backup directory.
func listLocalCopies(workingDirectory, name string) []string {
	return append(must(filepath.Glob(filepath.Join(workingDirectory, "*", name))), must(filepath.Glob(filepath.Join(workingDirectory, "*", "*", name)))...)
}

func TestDocumentedRcloneCommandCopiesEveryName(t *testing.T) {
	command := string(regexp.MustCompile(`(?m)^rclone .*$`).Find(must(os.ReadFile("../../../docs/archiving.md"))))
	for _, flag := range []string{"--no-unicode-normalization", "--local-encoding Slash,Ctl,Del,Dot"} {
		if !strings.Contains(command, " "+flag+" ") {
			t.Errorf("the documented command is %q, expected %s in it", command, flag)
		}
	}
	files := map[string][]byte{}
	for _, name := range []string{
		"Z\u00fcrich", "Zu\u0308rich", "z\u00fcrich", "scan 12:30", "scan%2012:30", "a:b (it's #1+[2]?)",
		"Icon\r", "Icon\u240d", "\u201bquoted\u2019", "a\x7f", "a\u2421", "a\uff0fb", "\uff0e",
	} {
		for _, path := range []string{name + ".txt", name + "/file", name + "/" + name + "/" + name} {
			files[path] = []byte(path)
		}
	}
	node, workingDirectory := fakenode.New(), t.TempDir()
	root := importFiles(t, node, files)
	server := httptest.NewServer(New(Config{Node: node}))
	defer server.Close()
	process := newRcloneProcess(t, workingDirectory, strings.Replace(command, "$FENWICK_GATEWAY/ipfs/CID", server.URL+root, 1))
	if output, err := process.CombinedOutput(); err != nil {
		t.Fatalf("rclone failed with %v:\n%s", err, output)
	}
	for name, expected := range files {
		if actual, err := os.ReadFile(filepath.Join(workingDirectory, "copied", name)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("file %+q has %+q and error %v, expected %+q", name, actual, err, expected)
		}
	}
}

func TestDocumentedRcloneCommandLeavesNoOtherBytes(t *testing.T) {
	command := string(regexp.MustCompile(`(?m)^rclone .*$`).Find(must(os.ReadFile("../../../docs/archiving.md"))))
	node, workingDirectory := fakenode.New(), t.TempDir()
	server := httptest.NewServer(New(Config{Node: node}))
	defer server.Close()
	copyVersion := func(content, operands string) error {
		root := importFiles(t, node, map[string][]byte{"letters/a.txt": []byte(content)})
		line := strings.NewReplacer("$FENWICK_GATEWAY/ipfs/CID", server.URL+root, ":http: copied", operands).Replace(command)
		process := newRcloneProcess(t, workingDirectory, line)
		return process.Run()
	}
	for _, version := range []struct{ content, operands string }{{"draft", ":http: copied"}, {"corrected", ":http: copied"}, {"final", ":http:letters/ copied/letters"}} {
		err := copyVersion(version.content, version.operands)
		if actual, _ := os.ReadFile(filepath.Join(workingDirectory, "copied/letters/a.txt")); err != nil || string(actual) != version.content {
			t.Errorf("rclone returned %v and left %q, expected %q", err, actual, version.content)
		}
	}
	if copyVersion("draft", ":http:letters subdirectory") == nil {
		if _, err := os.Stat(filepath.Join(workingDirectory, "subdirectory/a.txt")); err != nil {
			t.Errorf("rclone succeeded for a directory without a final slash, but: %v", err)
		}
	}
}

func TestInterruptedRerunOfDocumentedRcloneCommandKeepsCompleteCopies(t *testing.T) {
	command := string(regexp.MustCompile(`(?m)^rclone .*$`).Find(must(os.ReadFile("../../../docs/archiving.md"))))
	node, workingDirectory, content := fakenode.New(), t.TempDir(), []byte("complete")
	gateway, root := New(Config{Node: node}), importFiles(t, node, map[string][]byte{"a.txt": content})
	for _, isInterrupted := range []bool{false, true, true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !isInterrupted || !strings.HasSuffix(r.URL.Path, "/a.txt") {
				gateway.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = w.Write(content[:1])
		}))
		line := strings.Replace(command, "$FENWICK_GATEWAY/ipfs/CID", server.URL+root, 1)
		process := newRcloneProcess(t, workingDirectory, line)
		output, err := process.CombinedOutput()
		server.Close()
		paths := listLocalCopies(workingDirectory, "a.txt")
		if (err != nil) != isInterrupted || len(paths) != 1 || !bytes.Equal(must(os.ReadFile(paths[0])), content) {
			t.Fatalf("with isInterrupted = %t, rclone returned %v and left %v, expected one complete copy:\n%s", isInterrupted, err, paths, output)
		}
	}
}

// A terminated rclone leaves a partial file, which the next run moves to its backup directory.
func TestTerminatedRerunsOfDocumentedRcloneCommandKeepACompleteCopy(t *testing.T) {
	command := string(regexp.MustCompile(`(?m)^rclone .*$`).Find(must(os.ReadFile("../../../docs/archiving.md"))))
	node, workingDirectory, content := fakenode.New(), t.TempDir(), []byte("complete")
	gateway, root := New(Config{Node: node}), importFiles(t, node, map[string][]byte{"a.txt": content})
	var sentByteCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if sentByteCount.Load() == 0 || !strings.HasSuffix(r.URL.Path, "/a.txt") {
			gateway.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = w.Write(content[:sentByteCount.Load()])
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	line := strings.Replace(command, "$FENWICK_GATEWAY/ipfs/CID", server.URL+root, 1)
	if output, err := newRcloneProcess(t, workingDirectory, line).CombinedOutput(); err != nil {
		t.Fatalf("rclone failed with %v:\n%s", err, output)
	}
	hasCopy := func(expected []byte) bool {
		return slices.ContainsFunc(listLocalCopies(workingDirectory, "a.txt"), func(path string) bool {
			actual, _ := os.ReadFile(path) // rclone may have moved the file.
			return bytes.Equal(actual, expected)
		})
	}
	for _, signal := range []os.Signal{os.Interrupt, os.Kill, os.Interrupt} {
		partial, process := content[:sentByteCount.Add(1)], newRcloneProcess(t, workingDirectory, line)
		process.Env = append(process.Env, "RCLONE_BUFFER_SIZE=0") // Otherwise rclone writes nothing before the buffer is full.
		if err := process.Start(); err != nil {
			t.Fatal(err)
		}
		for deadline := time.Now().Add(time.Minute); !hasCopy(partial); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("rclone has not written %q", partial)
			}
		}
		if err := process.Process.Signal(signal); err != nil {
			t.Fatal(err)
		}
		if err := process.Wait(); !hasCopy(content) {
			t.Fatalf("rerun %d returned %v and left no complete copy", len(partial), err)
		}
	}
}
