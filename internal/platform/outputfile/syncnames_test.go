package outputfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

// recordSyncedNames returns a function that reports whether the directory at path had the entry name when it was last synced.
func recordSyncedNames(t *testing.T, syncErr error) (isSynced func(path, name string) bool) {
	namesByInode := map[uint64][]string{}
	getInode := func(info os.FileInfo, err error) uint64 {
		if err != nil {
			t.Fatal(err)
		}
		return info.Sys().(*syscall.Stat_t).Ino //nolint:errcheck // It has no other type.
	}
	syncDirectoryFile = func(directory *os.File) error {
		namesByInode[getInode(directory.Stat())], _ = directory.Readdirnames(-1)
		return syncErr
	}
	t.Cleanup(func() { syncDirectoryFile = (*os.File).Sync })
	return func(path, name string) bool { return slices.Contains(namesByInode[getInode(os.Stat(path))], name) }
}

func writeNothing(io.Writer) error { return nil }

func TestCloseSyncsEveryName(t *testing.T) {
	t.Chdir(t.TempDir())
	isSynced := recordSyncedNames(t, nil)
	for _, parent := range []string{"small", "large", "link", "present", "empty", "removed/entry"} {
		if err := os.MkdirAll("new/output/deep/"+parent, 0o700); err != nil {
			t.Fatal(err)
		}
	}
	output, err := OpenDirectory("new/output", 8)
	if err != nil {
		t.Fatal(err)
	}
	output.CreateSmall("deep/small/entry", nil, func(error) {})
	output.RemoveLeftovers("deep/present/entry")
	_, mkdirErr := output.Mkdir("deep/empty/entry")
	if err := errors.Join(mkdirErr, os.WriteFile("new/output/deep/present/entry", nil, 0o600), os.WriteFile("new/output/deep/removed/kept", nil, 0o600),
		output.Create("deep/large/entry", writeNothing), output.Symlink("target", "deep/link/entry"), output.Remove("deep/removed/entry"), output.Close()); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"small/entry", "large/entry", "link/entry", "present/entry", "empty/entry", "removed/kept"} {
		for path = "new/output/deep/" + path; path != "."; path = filepath.Dir(path) {
			if !isSynced(filepath.Dir(path), filepath.Base(path)) {
				t.Errorf("the name %s is not synced", path)
			}
		}
	}
}

func replaceWithText(path string) error {
	return Replace(path, io.NewSectionReader(strings.NewReader("text"), 0, 4), nil)
}

func TestReplaceSyncsTheName(t *testing.T) {
	directory, isSynced := t.TempDir(), recordSyncedNames(t, nil)
	if err := replaceWithText(directory + "/file"); err != nil || !isSynced(directory, "file") {
		t.Errorf("Replace() = %v, expected nil and a synced name", err)
	}
}

func TestOnlyAFailedSyncOfADirectoryIsAnError(t *testing.T) {
	for syncErr, expected := range map[error]error{syscall.EIO: syscall.EIO, syscall.EINVAL: nil, syscall.ENOSYS: nil} {
		recordSyncedNames(t, syncErr)
		output, err := OpenDirectory(t.TempDir(), 1)
		if err != nil {
			t.Fatal(err)
		}
		if closeErr, replaceErr := output.Close(), replaceWithText(t.TempDir()+"/file"); !errors.Is(closeErr, expected) || !errors.Is(replaceErr, expected) {
			t.Errorf("after %v, Close() = %v and Replace() = %v, expected %v", syncErr, closeErr, replaceErr, expected)
		}
	}
}

func TestDirectoryUnderAnotherSpellingIsRefused(t *testing.T) {
	output, err := OpenDirectory(t.TempDir(), 1)
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	for _, name := range []string{"Minutes", "Letters"} { // The second is newer than the cached listing.
		if err := errors.Join(output.Root.Mkdir(name, 0o700), output.MkdirAll(name+"/2030")); err != nil {
			t.Error(err)
		}
	}
	if err := output.checkSpelling("minutes"); !errors.Is(err, ErrOtherSpelling) {
		t.Errorf("checkSpelling() = %v, expected ErrOtherSpelling", err)
	}
}
