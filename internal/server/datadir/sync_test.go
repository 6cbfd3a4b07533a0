package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestSyncTreeCoversFilesDirectoriesAndLinkTargets(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := errors.Join(
		os.MkdirAll("disk/node/logs", 0o700), os.Mkdir("secrets", 0o700), os.Symlink("disk/node", "root"),
		os.WriteFile("root/logs/first", nil, 0o400), os.WriteFile("root/logs/excluded", nil, 0o600),
		os.WriteFile("secrets/key", nil, 0o600), os.WriteFile("secrets/unrelated", nil, 0o600), os.Symlink("../../secrets/key", "root/key"),
		syscall.Mkfifo("root/pipe", 0o600), os.Symlink("pipe", "root/pipe-link"), os.Symlink("missing", "root/dangling"),
	); err != nil {
		t.Fatal(err)
	}
	isExcluded := func(name string) bool { return name == "logs/excluded" }
	var paths []string
	for _, path := range listSyncPaths("root", isExcluded) {
		resolved, err := filepath.EvalSymlinks(path)
		if err != nil {
			t.Fatal(err)
		}
		paths = append(paths, resolved)
	}
	for path, expected := range map[string]bool{
		".": true, "disk": true, "disk/node": true, "disk/node/logs": true, "disk/node/logs/first": true, "secrets": true, "secrets/key": true,
		"disk/node/logs/excluded": false, "disk/node/pipe": false, "secrets/unrelated": false,
	} {
		if slices.Contains(paths, path) != expected {
			t.Fatalf("the synced paths are %q, expected the presence of %q to be %t", paths, path, expected)
		}
	}
	if err := SyncTree("root", isExcluded); err != nil {
		t.Error(err)
	}
}
