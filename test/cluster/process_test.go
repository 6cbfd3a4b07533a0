package cluster_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

func TestNodeIgnoresHangup(t *testing.T) {
	t.Parallel()
	nodes, records := startCluster(t, groupSize, "1h").listNodes(), generateRecords(1, 50)
	requireNoError(t, syscall.Kill(nodes[0].PID, syscall.SIGHUP))
	writeRecords(t, nodes[1], records)
	readRecords(t, nodes[0], records)
}

func TestNodeRefusesALowDescriptorLimit(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, "init", "--data-dir", directory, "--capacity", "1 GiB")
	// A node that passes the check stops later, because it has no network file.
	for limit, expectedMessage := range map[string]string{"4095": "limit of open files is 4095", "4096": "--network"} {
		output, err := exec.Command("sh", "-c", `ulimit -n `+limit+` && exec "$@"`, "sh", binaryPath, "node", "--data-dir", directory).CombinedOutput()
		if err == nil || !strings.Contains(string(output), expectedMessage) {
			t.Errorf("with a limit of %s the node returned %v and %q, expected a failure with %q", limit, err, output, expectedMessage)
		}
	}
}

func TestArchiveCommandsFitTheDescriptorLimit(t *testing.T) {
	const fileCount = 1200
	node, directory := fakenode.New(), t.TempDir()
	node.BeforeWrite = func(record.Key) error { time.Sleep(20 * time.Millisecond); return nil } // Uploads overlap.
	url := startFakeGateway(t, node)
	for index := range fileCount {
		requireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), fmt.Append(nil, index), 0o600))
	}
	runLimited := func(input string, arguments ...string) string {
		command := exec.Command("sh", "-c", `ulimit -n 64 && exec "$@" --retries 0 --gateway `+url, "sh", binaryPath)
		var stderr strings.Builder
		command.Args, command.Stdin, command.Stderr = append(command.Args, arguments...), strings.NewReader(input), &stderr
		output, err := command.Output()
		if err != nil {
			t.Fatalf("%s returned %v under a limit of 64 descriptors: %.500s", arguments[0], err, &stderr)
		}
		return string(output)
	}
	manifest := runLimited("", "put", directory)
	root, outputDirectory := runLimited("", "import", "--force", directory), t.TempDir()
	for range 2 { // The second export compares every file.
		runLimited("", "export", root, "-o", outputDirectory)
	}
	runLimited(manifest, "restore", "--parallel", "256", "-", "-o", t.TempDir())
}
