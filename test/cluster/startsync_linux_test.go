package cluster_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/testing/vfstest"
)

func TestStartSyncsACopiedDataDirectory(t *testing.T) {
	t.Parallel()
	volume := vfstest.Mount(t, "ext4", 128<<20)
	cluster := startCluster(t, groupSize, "1h")
	node, directory := cluster.listNodes()[0], volume.Path+"/node"
	cluster.runDevnet("kill", node.Name)
	requireNoError(t, os.Mkdir(directory, 0o700))
	partitionPaths, err := filepath.Glob(filepath.Join(cluster.directory, "partition.json*")) // The configuration names them by relative paths.
	requireNoError(t, err)
	for _, path := range partitionPaths {
		requireNoError(t, os.Symlink(path, filepath.Join(volume.Path, filepath.Base(path))))
	}
	contents := map[string][]byte{}
	for _, name := range []string{datadir.VersionFile, datadir.KeyFile, datadir.CertificateFile, datadir.NetworkFile, datadir.ConfigFile, "admin.token"} {
		content, err := os.ReadFile(filepath.Join(node.DataDirectory, name))
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		contents[name] = content
	}
	command := exec.Command(binaryPath, "node", "--data-dir", directory)
	command.Stderr = t.Output()
	requireNoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	connection := connectClient(t, node)
	waitUntil(t, func() error {
		_, err := connection.GetStatus(t.Context())
		return err
	})
	device, err := os.ReadFile(volume.ImagePath)
	requireNoError(t, err)
	for name, content := range contents {
		if !bytes.Contains(device, content) {
			t.Errorf("the node answers requests, but the device lacks the content of %s", name)
		}
	}
}
