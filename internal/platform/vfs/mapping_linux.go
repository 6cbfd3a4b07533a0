package vfs

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// A page fault on a hung disk would stop every goroutine at the next collection, so shared pages are locked in memory.
// A write to the file would change them, and a truncation would cause SIGBUS, so the process also holds a read lease on the file.
// The kernel then sends SIGIO and delays the writer, while the process replaces the pages by a private copy at the same address.

// leasedPages is a shared mapping of a whole file.
type leasedPages struct {
	file     osFile
	pages    []byte
	checksum uint64
}

var leases struct {
	mutex sync.Mutex // protects held
	held  []*leasedPages
}

var watchLeases = sync.OnceFunc(func() {
	broken := make(chan os.Signal, 1)
	signal.Notify(broken, unix.SIGIO)
	go func() {
		for range broken {
			releaseLeases(func(leased *leasedPages) bool {
				leaseType, err := leased.file.controlLease(unix.F_GETLEASE, 0)
				if err == nil && leaseType == unix.F_RDLCK {
					return false
				}
				leased.makePrivate()
				return true
			})
		}
	}()
})

// releaseLeases closes the files for which shouldRelease returns true.
func releaseLeases(shouldRelease func(*leasedPages) bool) {
	leases.mutex.Lock()
	defer leases.mutex.Unlock()
	leases.held = slices.DeleteFunc(leases.held, func(leased *leasedPages) bool {
		if !shouldRelease(leased) {
			return false
		}
		_ = leased.file.Close() // Nothing was written to it.
		return true
	})
}

func (f osFile) controlLease(command, leaseType int) (result int, err error) {
	err = f.runSystemCall("lease", func(descriptor int) (err error) {
		result, err = unix.FcntlInt(uintptr(descriptor), command, leaseType)
		return err
	})
	return result, err
}

// mapSharedPages takes ownership of file, unless it returns nil: without a lease, above RLIMIT_MEMLOCK, or after a read error.
func mapSharedPages(file osFile) *Mapping {
	watchLeases()
	leases.mutex.Lock() // The signal of an early writer is handled once the pages are listed.
	defer leases.mutex.Unlock()
	if _, err := file.controlLease(unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return nil
	}
	pages := file.mapLockedPages()
	if pages == nil {
		return nil
	}
	leased, mapping := &leasedPages{file: file, pages: pages, checksum: xxhash.Sum64(pages)}, &Mapping{Content: pages, IsShared: true}
	leases.held = append(leases.held, leased)
	runtime.AddCleanup(mapping, func(unused *leasedPages) {
		go func() { // Closing a removed file may wait for the disk.
			releaseLeases(func(leased *leasedPages) bool { return leased == unused })
			releasePages(unused.pages)
		}()
	}, leased)
	return mapping
}

// mapLockedPages returns nil after any error.
func (f osFile) mapLockedPages() (pages []byte) {
	info, err := f.Stat()
	if err != nil {
		return nil
	}
	err = f.runSystemCall("mmap", func(descriptor int) (err error) {
		pages, err = unix.Mmap(descriptor, 0, int(info.Size), unix.PROT_READ, unix.MAP_SHARED)
		return err
	})
	if err != nil {
		return nil
	}
	if unix.Mlock(pages) != nil {
		releasePages(pages)
		return nil
	}
	return pages
}

// makePrivate ends the process if it cannot keep the content. The kernel delays a writer only for /proc/sys/fs/lease-break-time,
// which a paused process can exceed.
func (l *leasedPages) makePrivate() {
	if err := l.tryMakePrivate(); err != nil {
		panic(fmt.Sprintf("another program has opened %s for writing, and its mapped content is lost (%v); start the node again", l.file.Name(), err))
	}
}

func (l *leasedPages) tryMakePrivate() (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if fault := recover(); fault != nil {
			err = fmt.Errorf("the file was truncated: %v", fault)
		}
	}()
	size := uintptr(len(l.pages))
	private, err := unix.MmapPtr(-1, 0, nil, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return err
	}
	copied := unsafe.Slice((*byte)(private), size)
	copy(copied, l.pages)
	if checksum := xxhash.Sum64(copied); checksum != l.checksum {
		return fmt.Errorf("checksum is %016x, expected %016x", checksum, l.checksum)
	}
	_, err = unix.MremapPtr(private, size, unsafe.Pointer(unsafe.SliceData(l.pages)), size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED)
	return err
}
