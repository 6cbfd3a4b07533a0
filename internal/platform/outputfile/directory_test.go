package outputfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func openTestDirectory(t *testing.T, path string) *Directory {
	directory, err := OpenDirectory(path, 8)
	if err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestSmallFilesReplaceOnlyTheirOwnLeftovers(t *testing.T) {
	const fileCount = 4 * minSharedSyncCount
	path, foreignName := t.TempDir(), getTemporaryPrefix("foreign")+"A"
	for _, name := range []string{getTemporaryPrefix("100") + "A", foreignName, "101"} {
		if err := os.WriteFile(filepath.Join(path, name), []byte("earlier"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	directory, results := openTestDirectory(t, path), make([]error, fileCount)
	for index := range fileCount {
		results[index] = errors.New("no result")
		directory.CreateSmall(fmt.Sprint(index), fmt.Append(nil, index), func(err error) { results[index] = err })
	}
	if err := directory.Close(); err != nil {
		t.Fatal(err)
	}
	for index, err := range results {
		expected, expectedErr := fmt.Sprint(index), error(nil)
		if index == 101 {
			expected, expectedErr = "earlier", fs.ErrExist
		}
		if actual, _ := os.ReadFile(filepath.Join(path, fmt.Sprint(index))); string(actual) != expected || !errors.Is(err, expectedErr) {
			t.Errorf("file %d has %q and the result %v, expected %q and %v", index, actual, err, expected, expectedErr)
		}
	}
	if leftovers, _ := filepath.Glob(filepath.Join(path, TemporaryPrefix+"*")); len(leftovers) != 1 || filepath.Base(leftovers[0]) != foreignName {
		t.Errorf("the temporary files are %q, expected only %q", leftovers, foreignName)
	}
}

func TestFileInProgressIsNotAdopted(t *testing.T) {
	path, isTemporary := t.TempDir(), func(error) bool { return true }
	first, second := openTestDirectory(t, path), openTestDirectory(t, path)
	defer first.Close()
	defer second.Close()
	err := first.CreateResumable("file", func(file *os.File) error {
		if err := file.Truncate(minResumableBytes); err != nil {
			return err
		}
		return second.CreateResumable("file", func(*os.File) error { return nil }, isTemporary)
	}, isTemporary)
	if info, statErr := os.Stat(filepath.Join(path, "file")); !errors.Is(err, fs.ErrExist) || statErr != nil || info.Size() != 0 {
		t.Errorf("the first writer returned %v, and the file is %v, %v; expected fs.ErrExist and the second writer's empty file", err, info, statErr)
	}
}
