package outputfile

import (
	"errors"
	"os"
	"syscall"
	"testing"
)

func TestFailedSyncFailsEveryFileWrittenBeforeItsEnd(t *testing.T) {
	t.Chdir(t.TempDir())
	directory := openTestDirectory(t, ".")
	if directory.syncer == nil {
		t.Skip("the filesystem has no shared syncs")
	}
	directory.smallCount.Store(minSharedSyncCount)
	isStarted, isWritten, results := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	// As in the kernel, only one call reports the error, although it has also flushed the file "during".
	directory.syncer.syncFilesystem = func(int) error {
		directory.syncer.syncFilesystem = func(int) error { return nil }
		close(isStarted)
		<-isWritten
		return syscall.EIO
	}
	report := func(err error) { results <- err }
	directory.CreateSmall("before", nil, report)
	<-isStarted
	directory.CreateSmall("during", nil, report)
	close(isWritten)
	for _, name := range []string{"before", "during"} {
		if _, statErr := os.Lstat(name); !errors.Is(<-results, syscall.EIO) || statErr == nil {
			t.Errorf("the file %q has its name or another result, expected EIO", name)
		}
	}
	directory.CreateSmall("after", []byte("synced on its own"), report)
	requireNoError(t, errors.Join(<-results, directory.Close()))
	expectOnlyFile(t, "after", "synced on its own")
}
