package rawio

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Fdatasync is fdatasync(2). It releases the caller's Go processor first, so that the monitor thread sleeps during the call.
//
//go:norace
func Fdatasync(descriptor int) error {
	enterBlockingSystemCall()
	_, _, errno := syscall.RawSyscall(unix.SYS_FDATASYNC, uintptr(descriptor), 0, 0) // The stack must not grow here.
	exitSystemCall()
	if errno != 0 {
		return errno
	}
	return nil
}

// ReadCached fills buffer from the page cache, and returns false if that would need the disk or fails. It needs Linux 6.5.
func ReadCached(descriptor int, buffer []byte, offset int64) bool {
	if len(buffer) == 0 || len(buffer) > maxRawSize {
		return false
	}
	// RWF_NOWAIT alone would start a read of missing pages, and wait for room in the disk's request queue.
	var statistics unix.Cachestat_t
	byteRange, pageSize := unix.CachestatRange{Off: uint64(offset), Len: uint64(len(buffer))}, uint64(unix.Getpagesize())
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, uintptr(descriptor), uintptr(unsafe.Pointer(&byteRange)), uintptr(unsafe.Pointer(&statistics)), 0, 0, 0)
	if pageCount := (byteRange.Off+byteRange.Len-1)/pageSize - byteRange.Off/pageSize + 1; errno != 0 || statistics.Cache < pageCount {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	// The kernel takes the offset as two words, and ignores the high one where a word has 64 bits.
	count, _, errno := syscall.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(buffer)
}
