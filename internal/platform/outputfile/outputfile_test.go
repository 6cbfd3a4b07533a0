package outputfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openWorkingDirectory(t *testing.T) *os.Root {
	t.Chdir(t.TempDir())
	root, err := os.OpenRoot(".")
	requireNoError(t, err)
	t.Cleanup(func() { root.Close() })
	return root
}

// expectOnlyFile checks that the working directory has only the file name, with the content expected.
func expectOnlyFile(t *testing.T, name, expected string) {
	t.Helper()
	entries, _ := os.ReadDir(".")
	if actual, err := os.ReadFile(name); err != nil || string(actual) != expected || len(entries) != 1 {
		t.Errorf("%s has %q and error %v among the entries %v, expected only that file with %q", name, actual, err, entries, expected)
	}
}

func TestCreateNamesOnlyCompleteFile(t *testing.T) {
	root, name := openWorkingDirectory(t), strings.Repeat("n", 255)
	failure := errors.New("write failed")
	for _, expected := range []error{failure, nil} {
		err := Create(root, name, func(file io.Writer) error {
			_, err := io.WriteString(file, "content")
			if _, statErr := os.Lstat(name); err != nil || !errors.Is(statErr, fs.ErrNotExist) {
				t.Errorf("the write returned %v and Lstat %v, expected success and no file yet", err, statErr)
			}
			return expected
		})
		if !errors.Is(err, expected) {
			t.Fatalf("Create() = %v, expected %v", err, expected)
		}
	}
	expectOnlyFile(t, name, "content")
}

func TestCreateKeepsEntryThatAppearsMeanwhile(t *testing.T) {
	err := Create(openWorkingDirectory(t), "file", func(io.Writer) error { return os.WriteFile("file", []byte("other"), 0o600) })
	if !errors.Is(err, fs.ErrExist) {
		t.Errorf("Create() = %v, expected %v", err, fs.ErrExist)
	}
	expectOnlyFile(t, "file", "other")
}

func replaceAnyContent(path, content string) error {
	return Replace(path, io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), func(io.Reader) bool { return true })
}

// failingReaderAt has only the bytes before its value.
type failingReaderAt int64

func (r failingReaderAt) ReadAt(destination []byte, offset int64) (int, error) {
	if count := max(int(int64(r)-offset), 0); count < len(destination) {
		return count, syscall.ENOSPC
	}
	return len(destination), nil
}

func TestFailedReplaceKeepsTheFile(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(t, os.WriteFile("file", []byte("old"), 0o600))
	linkPath := filepath.Join(t.TempDir(), "link")
	requireNoError(t, os.Symlink(filepath.Join(os.Getenv("PWD"), "file"), linkPath))
	for _, path := range []string{"file", linkPath} {
		if err := Replace(path, io.NewSectionReader(failingReaderAt(10), 0, 20), func(io.Reader) bool { return true }); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("Replace(%q) = %v, expected ENOSPC", path, err)
		}
		if err := Replace(path, io.NewSectionReader(failingReaderAt(10), 0, 5), nil); !errors.Is(err, ErrOtherContent) {
			t.Errorf("Replace(%q) without isOwnOutput = %v, expected ErrOtherContent", path, err)
		}
		expectOnlyFile(t, "file", "old")
	}
}

func TestReplaceKeepsPermissionsAndLinks(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(t, os.WriteFile("file", []byte("old"), 0o600))
	requireNoError(t, os.Symlink("file", "link"))
	for _, path := range []string{"file", "link"} {
		requireNoError(t, replaceAnyContent(path, path))
	}
	requireNoError(t, os.Remove("link"))
	expectOnlyFile(t, "file", "link")
	if info, err := os.Stat("file"); err != nil || info.Mode() != 0o600 {
		t.Errorf("Stat() = %v, %v, expected the mode 0600", info, err)
	}
}

func TestReplaceKeepsOtherNamesOfTheFile(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(t, os.WriteFile("file", []byte("old"), 0o600))
	requireNoError(t, os.Link("file", "other"))
	requireNoError(t, replaceAnyContent("other", "new"))
	requireNoError(t, os.Remove("other"))
	expectOnlyFile(t, "file", "new")
}
