package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestLockFileOfRootBelongsToTheNodesUser(t *testing.T) {
	t.Run("owner of the directory", func(t *testing.T) { checkLockOwner(t, ".") })
	t.Run("owner of the version file", func(t *testing.T) { checkLockOwner(t, VersionFile) })
}

// checkLockOwner opens a directory in which only ownedName belongs to the node's user.
func checkLockOwner(t *testing.T, ownedName string) {
	const nodeUserID = 65534
	if os.Geteuid() != 0 {
		t.Skip("changing the owner of a file needs root")
	}
	path := t.TempDir()
	versionPath := filepath.Join(path, VersionFile)
	if err := errors.Join(os.WriteFile(versionPath, []byte("1\n"), 0o600), os.Chown(filepath.Join(path, ownedName), nodeUserID, nodeUserID)); err != nil {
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
