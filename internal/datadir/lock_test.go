package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestLockFileOfRootBelongsToTheNodesUser(t *testing.T) {
	const nodeUserID = 65534
	if os.Geteuid() != 0 {
		t.Skip("changing the owner of a file needs root")
	}
	path := t.TempDir()
	versionPath := filepath.Join(path, VersionFile)
	if err := errors.Join(os.WriteFile(versionPath, []byte("1\n"), 0o600), os.Chown(path, nodeUserID, nodeUserID)); err != nil {
		t.Fatal(err)
	}
	directory, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	info, err := os.Stat(directory.GetPath(lockFile))
	if err != nil {
		t.Fatal(err)
	}
	if actual := info.Sys().(*syscall.Stat_t).Uid; actual != nodeUserID {
		t.Errorf("the lock file belongs to user %d, expected %d", actual, nodeUserID)
	}
}
