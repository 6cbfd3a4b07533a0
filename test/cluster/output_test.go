package cluster_test

import (
	"bytes"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/server/gateway"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// startFakeGateway returns the URL of a gateway of node.
func startFakeGateway(t *testing.T, node *fakenode.Node) string {
	server := httptest.NewServer(gateway.New(gateway.Config{Node: node, TrustsLocalUsers: true}))
	t.Cleanup(server.Close)
	return server.URL
}

// importContents imports a directory with contents by file name, and returns its CID.
func importContents(t *testing.T, gatewayURL string, contents map[string]string) string {
	directory := t.TempDir()
	for name, content := range contents {
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return runCommand(t, "import", "--gateway", gatewayURL, directory)
}

func TestPathKeepsTrailingSpace(t *testing.T) {
	url := startFakeGateway(t, fakenode.New())
	root := importContents(t, url, map[string]string{"minutes": "draft", "minutes ": "approved"})
	if actual := runCommand(t, "export", "--gateway", url, root+"/minutes ", "-o", "-"); actual != "approved" {
		t.Errorf("export wrote %q, expected the content of the name with the space", actual)
	}
	if actual, expected := runCommand(t, "check", "--gateway", url, root+"/minutes "), record.ComputeKey([]byte("approved")).String(); !strings.Contains(actual, expected) {
		t.Errorf("check printed %q, expected the key %s", actual, expected)
	}
	runCommand(t, "export", "--gateway", url, " "+root+"\r\n", "-o", t.TempDir())
}

func TestExportQuotesStoredNames(t *testing.T) {
	const name = "\x1b[2K\rdone\n\x1b[8m"
	url, output := startFakeGateway(t, fakenode.New()), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(output, name), []byte("other content"), 0o600))
	requireFailure(t, fmt.Sprintf("%q: file already exists", name), "export", "--gateway", url, importContents(t, url, map[string]string{name: ""}), "-o", output)
	requireFailure(t, `\x1b[2K\rdone`, "restore", "--gateway", url, "-o", output, filepath.Join(output, name, "absent"))
}

func TestFailedGetKeepsOutputFile(t *testing.T) {
	node, path := fakenode.New(), filepath.Join(t.TempDir(), "output")
	key := node.Store(make([]byte, 1<<20), groupSize)
	requireNoError(t, os.WriteFile(path, []byte("previous"), 0o600))
	output, err := exec.Command("sh", "-c", `ulimit -f 8 && exec "$@"`, "sh", binaryPath, "get", "--gateway", startFakeGateway(t, node), key.String(), "-o", path).CombinedOutput()
	if err == nil || !bytes.Contains(output, []byte("file too large")) {
		t.Fatalf("get returned %v with %q, expected it to exceed the file size limit", err, output)
	}
	if actual, err := os.ReadFile(path); err != nil || string(actual) != "previous" {
		t.Errorf("the file has %d bytes and error %v, expected its previous content", len(actual), err)
	}
	runCommand(t, "get", "--gateway", startFakeGateway(t, node), key.String(), "-o", path)
	if actual, err := os.ReadFile(path); err != nil || record.ComputeKey(actual) != key {
		t.Errorf("the file has %d bytes and error %v, expected the record", len(actual), err)
	}
}

func TestInterruptedExportLeavesNoTruncatedFile(t *testing.T) {
	for signal, expectedPrefixes := range map[syscall.Signal][]string{syscall.SIGTERM: nil, syscall.SIGKILL: {outputfile.TemporaryPrefix}} {
		node, output, isReached, isReleased := fakenode.New(), t.TempDir(), make(chan struct{}), make(chan struct{})
		lastKey, reportReached := record.ComputeKey([]byte("end")), sync.OnceFunc(func() { close(isReached) })
		url := startFakeGateway(t, node)
		root := importContents(t, url, map[string]string{"video": strings.Repeat("v", 32*tree.ChunkBytes) + "end"})
		node.BeforeRead = func(key record.Key) error {
			if key == lastKey {
				reportReached()
				<-isReleased
			}
			return nil
		}
		command := exec.CommandContext(createContext(t), binaryPath, "export", "--gateway", url, root, "-o", output)
		requireNoError(t, command.Start())
		<-isReached
		requireNoError(t, command.Process.Signal(signal))
		err := command.Wait()
		close(isReleased)
		entries, _ := os.ReadDir(output)
		if err == nil || len(entries) != len(expectedPrefixes) || len(entries) > 0 && !strings.HasPrefix(entries[0].Name(), expectedPrefixes[0]) {
			t.Errorf("after %v, export returned %v and left %v, expected a failure and names that start with %q", signal, err, entries, expectedPrefixes)
		}
	}
}

func TestNodeOutlivesReaderOfItsLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, groupSize, "1h")
	node := cluster.listNodes()[0]
	cluster.runDevnet("kill", node.Name)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer writer.Close()
	requireNoError(t, reader.Close())
	command := exec.CommandContext(createContext(t), binaryPath, "node", "--data-dir", node.DataDirectory)
	command.Stderr = writer
	requireNoError(t, command.Start())
	waitForPlacement(t, nil, cluster.listNodes())
	requireNoError(t, command.Process.Signal(syscall.SIGTERM))
	requireNoError(t, command.Wait())
}
