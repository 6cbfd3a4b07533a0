package checkpointlog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/testing/memfs"
)

func failReads(operation memfs.Operation, _ string) error {
	if operation == memfs.OperationRead {
		return syscall.EIO
	}
	return nil
}

func TestLoadResumesOnlyAfterAReadError(t *testing.T) {
	fileSystem, saved := memfs.New(1), newCheckpoint(1, 1, 1, 2)
	appendCheckpoints(t, newLog(t, fileSystem), saved)
	log := newLog(t, fileSystem)
	fileSystem.SetInterceptor(failReads)
	if err := log.Load(); !errors.Is(err, ErrReadFailed) {
		t.Fatalf("Load returned %v, expected %v", err, ErrReadFailed)
	}
	fileSystem.SetInterceptor(nil)
	requireSuccess(t, log.Load())
	requireContent(t, log, nil, saved)
	fileSystem.LoseTail(FileName, batchHeaderSize/2)
	fileSystem.DropPageCache()
	if err := newLog(t, fileSystem).Load(); err == nil || errors.Is(err, ErrReadFailed) {
		t.Errorf("Load of a truncated file returned %v, expected an error other than %v", err, ErrReadFailed)
	}
}

func TestCompactionWaitsForAnUnreadableList(t *testing.T) {
	const listKeyCount = 256 // A list has 8 KiB, so a compaction is due at about 64 KiB.
	for appendCount, isKept := range map[int]bool{16: true, 64: false} {
		fileSystem, unread, latest := memfs.New(1), newCheckpoint(1, 1, 1, listKeyCount), newCheckpoint(2, 2, 1, listKeyCount)
		log := newLog(t, fileSystem)
		appendCheckpoints(t, log, unread)
		fileSystem.SetInterceptor(failReads)
		for range appendCount {
			appendCheckpoints(t, log, latest)
		}
		fileSystem.SetInterceptor(nil)
		if isKept {
			requireContent(t, reloadAfterCrash(t, fileSystem), nil, unread, latest)
		} else if requireContent(t, reloadAfterCrash(t, fileSystem), nil, latest); log.end > 300<<10 {
			t.Errorf("the file has %d bytes after %d appends, expected at most 300 KiB", log.end, appendCount)
		}
	}
}
