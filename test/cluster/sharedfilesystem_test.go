package cluster_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// readFilesystemSpace measures the filesystem of directory independently of the nodes.
func readFilesystemSpace(t *testing.T, directory string) (totalBytes, freeBytes int64) {
	t.Helper()
	var status unix.Statfs_t
	requireNoError(t, unix.Statfs(directory, &status))
	return int64(status.Blocks * uint64(status.Bsize)), int64(status.Bavail * uint64(status.Bsize))
}

// It is not parallel, because its nodes preallocate 448 MiB, which changes the free space that other tests measure.
func TestNetworkStatusCountsASharedFilesystemOnce(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux identifies a filesystem across processes")
	}
	directory := t.TempDir()
	totalBytes, _ := readFilesystemSpace(t, directory)
	runCommand(t, "devnet", "up", "--dir", directory, "--nodes", "7", "--hour", "5m", "--capacity", fmt.Sprint(totalBytes))
	cluster := openCluster(t, directory)
	waitUntil(t, func() error {
		if status := cluster.fetchNetworkStatus(); status.CapacityBytes <= 0 || status.CapacityBytes > totalBytes || !strings.Contains(status.Summary, "7 members share filesystems") {
			return fmt.Errorf("the capacity is %d bytes with the summary %q, expected at most %d and a notice about 7 members", status.CapacityBytes, status.Summary, totalBytes)
		}
		return nil
	})
}
