package rawio

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFdatasyncReturnsTheKernelsError(t *testing.T) {
	if err := Fdatasync(-1); !errors.Is(err, syscall.EBADF) {
		t.Errorf("Fdatasync(-1) = %v, expected %v", err, syscall.EBADF)
	}
}

func TestReadCachedReadsOnlyCachedPages(t *testing.T) {
	const offset = 4000
	file, err := os.Create(filepath.Join(t.TempDir(), "data"))
	requireNoError(t, err)
	defer file.Close()
	descriptor, expected := int(file.Fd()), bytes.Repeat([]byte("record"), 1000)
	_, err = file.WriteAt(expected, offset)
	requireNoError(t, errors.Join(err, Fdatasync(descriptor)))
	actual := make([]byte, len(expected))
	_, err = unix.Preadv2(descriptor, [][]byte{make([]byte, 1)}, offset, unix.RWF_NOWAIT)
	if err := errors.Join(err, unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &unix.Cachestat_t{}, 0)); err != nil {
		t.Skipf("the kernel or the filesystem lacks cachestat or RWF_NOWAIT: %v", err)
	}
	var statistics unix.Cachestat_t
	if requireNoError(t, unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &statistics, 0)); statistics.Cache == 0 {
		t.Skip("the filesystem has no page cache of its own")
	}
	if !ReadCached(descriptor, actual, offset) || !bytes.Equal(actual, expected) {
		t.Errorf("ReadCached did not return the %d cached bytes at offset %d", len(expected), offset)
	}
	if ReadCached(descriptor, actual, offset+1) {
		t.Error("ReadCached returned true for a range past the end of the file")
	}
	requireNoError(t, unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED))
	if requireNoError(t, unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &statistics, 0)); statistics.Cache == 0 && ReadCached(descriptor, actual, offset) {
		t.Error("ReadCached returned true for evicted pages")
	}
}
