package quota

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// ballastNames lists the parts of the ballast. It is given up one part at a time, because other programs may take each one.
var ballastNames = []string{"reserve", "reserve.1", "reserve.2", "reserve.3", replacementPartName, "reserve.4", "reserve.5", "reserve.6", "reserve.7"}

// reclaimPartCount is the number of leading parts that only the work which frees space may give up. They are restored first.
const reclaimPartCount = 4

const (
	// replacementPartName is the part whose size follows that of the largest state file. It does not exist while that size is zero.
	replacementPartName = "reserve.state"
	// fixedPartCount is the number of the other parts, which have partBytes each.
	fixedPartCount = 8
)

const (
	// A write waits up to ballastTimeout for the other tasks that use or restore the ballast.
	ballastTimeout      = 10 * time.Second
	ballastPollInterval = 2 * time.Millisecond
)

// errBallastInUse does not show whether the filesystem has space.
var errBallastInUse = fmt.Errorf("%w: another task is using or restoring the reserve", ErrFull)

// ballast is preallocated files that are unlinked when the filesystem is full. An unlink returns every
// resource that a write can lack: blocks, an inode, metadata space, and the share of each in the user's quota.
type ballast struct {
	fs        vfs.FS
	partBytes int64
	// replacementBytes is the size of the part replacementPartName.
	replacementBytes atomic.Int64
	// depletionCount rises whenever a part may be missing. restoredCount is its value at the start of the last successful allocation.
	depletionCount, restoredCount atomic.Int64
	// failedCount is the value of depletionCount at the start of the last allocation that lacked space.
	failedCount atomic.Int64
	// userCount is the number of retries and restorations in progress. A restoration starts only at zero.
	userCount atomic.Int32
}

// computePartBytes returns the size of each part of the ballast of a node with capacityBytes.
func computePartBytes(capacityBytes int64, canPunchHoles bool) int64 {
	minBytes := int64(2 << 20)
	if !canPunchHoles {
		minBytes = 32 << 20 // A compaction must copy the live records of a whole extent before that is freed.
	}
	return vfs.RoundUp(min(max(capacityBytes/1024, minBytes), capacityBytes/32, 64<<20) / fixedPartCount)
}

func (b *ballast) getSizeBytes() int64 { return b.partBytes*fixedPartCount + b.replacementBytes.Load() }

func (b *ballast) getPartBytes(name string) int64 {
	if name == replacementPartName {
		return b.replacementBytes.Load()
	}
	return b.partBytes
}

// getMinStateBytes returns half of the size of the state's fixed parts.
func (b *ballast) getMinStateBytes() int64 {
	return (fixedPartCount - reclaimPartCount) * b.partBytes / 2
}

// computeReplacementBytes returns what a copy of fileBytes needs beyond getMinStateBytes, as a multiple of partBytes.
func (b *ballast) computeReplacementBytes(fileBytes int64) int64 {
	stepBytes := max(b.partBytes, vfs.BlockSize)
	missingBytes := max(fileBytes-b.getMinStateBytes(), 0)
	return (missingBytes + stepBytes - 1) / stepBytes * stepBytes
}

// resizeReplacementPart sets replacementBytes. Unlike a restoration, it refuses no concurrent write while the filesystem has space.
func (b *ballast) resizeReplacementPart(sizeBytes int64) {
	b.replacementBytes.Store(sizeBytes)
	if sizeBytes == 0 {
		_ = b.fs.Remove(replacementPartName) // A remaining file is only more ballast, which the next start counts.
		return
	}
	// An incomplete ballast is left to restore, which allocates the parts for reclamation first.
	if b.restoredCount.Load() != b.depletionCount.Load() || vfs.IsNoSpace(b.allocatePart(replacementPartName)) {
		b.depletionCount.Add(1)
	}
}

func (b *ballast) allocate() error {
	depletionCount := b.depletionCount.Add(1)
	for _, name := range ballastNames {
		if err := b.allocatePart(name); err != nil && !errors.Is(err, errors.ErrUnsupported) {
			if vfs.IsNoSpace(err) {
				b.failedCount.Store(depletionCount)
			}
			return fmt.Errorf("allocate reserve of %d bytes: %w", b.getSizeBytes(), WrapNoSpace(err))
		}
	}
	b.restoredCount.Store(depletionCount)
	return nil
}

// allocatePart completes the part name. It gets its full size last.
func (b *ballast) allocatePart(name string) error {
	partBytes := b.getPartBytes(name)
	if partBytes == 0 {
		return nil
	}
	info, err := vfs.RetryLookup(b.fs.Stat, name)
	if err == nil && info.Size == partBytes && info.AllocatedBytes >= partBytes {
		return nil
	}
	if isConfinedToEntry(err) && !errors.Is(err, fs.ErrNotExist) {
		return nil // A damaged inode cannot be replaced, and the other parts remain.
	}
	var file vfs.File
	if err == nil && info.Size <= partBytes {
		file, err = b.fs.Open(name)
	}
	if err != nil || file == nil {
		file, err = b.fs.Create(name)
	}
	if err != nil {
		return err
	}
	if err = file.ReserveMetadata(b.partBytes / 2); err == nil {
		err = file.Allocate(partBytes)
	}
	return errors.Join(err, file.Close())
}

// restore returns nil if the ballast is complete or can be completed.
func (b *ballast) restore() error {
	if b.restoredCount.Load() == b.depletionCount.Load() {
		return nil
	}
	if !b.userCount.CompareAndSwap(0, 1) {
		return errBallastInUse
	}
	defer b.userCount.Add(-1)
	return b.allocate()
}

// awaitRestoration is restore, but waits for the other users of the ballast. Concurrent calls share an allocation that began after them.
func (b *ballast) awaitRestoration(runtime sched.Runtime) error {
	initialCount := b.depletionCount.Load()
	err := b.restore()
	for deadline := runtime.Now().Add(ballastTimeout); errors.Is(err, errBallastInUse) && runtime.Now() < deadline; err = b.restore() {
		if sched.Sleep(runtime, ballastPollInterval); b.failedCount.Load() > initialCount {
			return fmt.Errorf("%w: the filesystem has no space outside the reserve of %d bytes", ErrFull, b.getSizeBytes())
		}
	}
	return err
}

// measureAvailable returns the free space of the filesystem with that of the ballast.
func (b *ballast) measureAvailable() int64 {
	freeBytes, err := b.fs.GetFreeBytes()
	if err != nil {
		freeBytes = math.MaxInt64 / 2
	}
	if b.restoredCount.Load() == b.depletionCount.Load() {
		return freeBytes + b.getSizeBytes()
	}
	// Free space that could hold a missing part may be fictitious, as under a user's quota.
	availableBytes := min(freeBytes, b.partBytes)
	for _, name := range ballastNames {
		info, _ := b.fs.Stat(name) // A missing or damaged part returns no space.
		availableBytes += min(info.AllocatedBytes, b.getPartBytes(name))
	}
	return availableBytes
}

// retry runs write, and while that fails with ENOSPC gives up one of the parts names and runs it again.
func (b *ballast) retry(names []string, write func() error) error {
	err := write()
	if !vfs.IsNoSpace(err) {
		return err
	}
	b.userCount.Add(1)
	defer b.userCount.Add(-1)
	defer b.depletionCount.Add(1) // A concurrent restoration may have passed the removed parts.
	b.depletionCount.Add(1)
	// One more step than parts covers such a restoration taking a part back.
	for step := 0; step <= len(names) && vfs.IsNoSpace(err); step++ {
		if removeErr := b.removePart(names); removeErr != nil {
			return errors.Join(err, removeErr)
		}
		err = write()
	}
	return err
}

// removePart unlinks the last of names that exists, if any.
func (b *ballast) removePart(names []string) error {
	for _, name := range slices.Backward(names) {
		if err := b.fs.Remove(name); err == nil {
			return b.fs.SyncFreedSpace()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
