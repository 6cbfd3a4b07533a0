// Package quota keeps a data directory within its capacity. Client writes stop first, then repair, and then
// the node's state. The last part is only for the work that frees space, so that a full node can still prune.
package quota

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// Priority decides how much of the capacity a write may use.
type Priority int

const (
	// PriorityClient is for uploads.
	PriorityClient Priority = iota
	// PriorityRepair is for repair and hand-off.
	PriorityRepair
	// PriorityReserve is for the node's state, and for sorting.
	PriorityReserve
	// PriorityReclaim is for compactions, and for the logs of removals that the store has admitted.
	PriorityReclaim
)

// String returns the name of the priority.
func (p Priority) String() string { return [...]string{"client", "repair", "reserve", "reclaim"}[p] }

// ErrFull is wrapped by every refusal for lack of space, in the quota or on the filesystem.
var ErrFull = errors.New("storage is full")

// Account tracks the bytes used under a data directory. It is safe for concurrent use.
type Account struct {
	limits  [PriorityReclaim + 1]int64
	ballast ballast
	// overdraftBytes is the growth of files into the reserve for reclamation since the state last had spare space.
	overdraftBytes atomic.Int64

	mutex     sync.Mutex // protects usedBytes
	usedBytes int64
}

// Open counts the allocated bytes under the root of fs and preallocates the ballast. It succeeds on a full disk.
func Open(fs vfs.FS, capacityBytes int64) (*Account, error) {
	if capacityBytes <= 0 {
		return nil, fmt.Errorf("open quota: capacity is %d bytes, expected a positive value", capacityBytes)
	}
	usedBytes, err := measureTree(fs, ".")
	if err != nil {
		return nil, fmt.Errorf("measure data directory: %w", err)
	}
	reserveBytes := min(max(capacityBytes/64, 8<<20), capacityBytes/8, 1<<30)
	account := &Account{ballast: ballast{fs: fs, partBytes: computePartBytes(capacityBytes, fs.CanPunchHoles())}}
	// On a full filesystem, the start needs the part that the previous process has left.
	if info, err := vfs.RetryLookup(fs.Stat, replacementPartName); err == nil {
		account.ballast.replacementBytes.Store(info.Size)
	}
	account.usedBytes = usedBytes + account.ballast.getSizeBytes()
	account.limits[PriorityRepair] = capacityBytes - reserveBytes
	account.limits[PriorityClient] = account.limits[PriorityRepair] - capacityBytes/20
	// A node whose capacity was lowered below its usage must still log the deletions that bring it back.
	account.limits[PriorityReclaim] = max(capacityBytes, account.usedBytes+reserveBytes/2)
	account.limits[PriorityReserve] = account.limits[PriorityReclaim] - reserveBytes/4
	if err := account.ballast.allocate(); err != nil && !errors.Is(err, ErrFull) {
		return nil, err
	}
	return account, nil
}

// measureTree returns the allocated bytes at and below name, except the ballast and entries that the node cannot examine.
func measureTree(filesystem vfs.FS, name string) (int64, error) {
	if slices.Contains(ballastNames, name) {
		return 0, nil
	}
	children, err := vfs.RetryLookup(filesystem.List, name)
	if errors.Is(err, syscall.ENOTDIR) {
		return measureFile(filesystem, name)
	}
	if err != nil && (name == "." || !isConfinedToEntry(err)) {
		return 0, err
	}
	var totalBytes int64
	for _, child := range children {
		bytes, err := measureTree(filesystem, path.Join(name, child))
		if err != nil {
			return 0, err
		}
		totalBytes += bytes
	}
	return totalBytes, nil
}

func measureFile(filesystem vfs.FS, name string) (int64, error) {
	info, err := vfs.RetryLookup(filesystem.Stat, name)
	if isConfinedToEntry(err) {
		return 0, nil
	}
	return info.AllocatedBytes, err
}

// isConfinedToEntry reports whether err may concern one entry only, such as lost+found, a link or a damaged inode.
func isConfinedToEntry(err error) bool {
	var pathError *fs.PathError
	return errors.As(err, &pathError) && !errors.Is(err, syscall.EMFILE)
}

// Reserve charges bytes to the account, or returns an error wrapping ErrFull. From PriorityReserve on it never blocks.
// With a lower priority it first restores any ballast that RetryWithReserve gave up, and refuses if it cannot.
func (a *Account) Reserve(priority Priority, bytes int64) error {
	if priority < PriorityReserve {
		if err := a.ballast.restore(); err != nil {
			return err
		}
	}
	return a.chargeBytes(priority, bytes)
}

// ReserveForRecords is Reserve for a write whose refusal tells a client or a peer that the node is full.
// It therefore waits for the tasks that are using or restoring the ballast, where Reserve refuses at once.
func (a *Account) ReserveForRecords(runtime sched.Runtime, priority Priority, bytes int64) error {
	if priority < PriorityReserve {
		if err := a.ballast.awaitRestoration(runtime); err != nil {
			return err
		}
	}
	return a.chargeBytes(priority, bytes)
}

// chargeBytes is Reserve without regard to the ballast.
func (a *Account) chargeBytes(priority Priority, bytes int64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if limit := a.limits[priority]; bytes > limit-a.usedBytes {
		return fmt.Errorf("%w: %d bytes requested, %d bytes used, %s limit %d bytes", ErrFull, bytes, a.usedBytes, priority, limit)
	}
	a.usedBytes += bytes
	return nil
}

// Release credits bytes to the account. A negative value charges space that is already in use, whatever the limits.
func (a *Account) Release(bytes int64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.usedBytes -= bytes
}

// GetUsedBytes returns the bytes in use or reserved.
func (a *Account) GetUsedBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.usedBytes
}

// GetAvailableBytes returns the most bytes that the quota lets Reserve charge at priority.
func (a *Account) GetAvailableBytes(priority Priority) int64 {
	return max(0, a.limits[priority]-a.GetUsedBytes())
}

// GetScratchBytes returns the available bytes of which temporary copies may take half. While uploads
// are accepted, that leaves out the space that only repair may use, so that the copies do not stop them.
func (a *Account) GetScratchBytes() int64 {
	if clientBytes := a.GetAvailableBytes(PriorityClient); clientBytes > 0 {
		return max(clientBytes, a.limits[PriorityReclaim]-a.limits[PriorityRepair])
	}
	return min(a.GetAvailableBytes(PriorityReclaim), 2*a.GetAvailableBytes(PriorityReserve))
}

// RetryWithReserve runs write, and while that fails with ENOSPC gives up a part of the ballast and runs it again.
// write must be repeatable from its start: a bare fsync is not. A final ENOSPC is also wrapped in ErrFull.
func (a *Account) RetryWithReserve(write func() error) error {
	return WrapNoSpace(a.ballast.retry(ballastNames[reclaimPartCount:], write))
}

// RetryToReclaim is RetryWithReserve for the work that frees space, which may give up the whole ballast.
func (a *Account) RetryToReclaim(write func() error) error {
	return WrapNoSpace(a.ballast.retry(ballastNames, write))
}

// RestoreBallast allocates as much as possible of the ballast that was given up, unless a retry is using it.
func (a *Account) RestoreBallast() { _ = a.ballast.restore() } // MeasureSpare shows what is still missing.

// Spare is an amount of unused space, which includes the ballast.
type Spare struct {
	// UnreservedBytes excludes the reserve of the work that frees space, and is negative if that is incomplete. TotalBytes includes it.
	UnreservedBytes, TotalBytes int64
}

// MeasureFilesystemSpare returns the spare space without regard to the quota. It reads no file while the ballast is complete.
func (a *Account) MeasureFilesystemSpare() Spare {
	totalBytes := a.ballast.measureAvailable()
	return Spare{UnreservedBytes: totalBytes - reclaimPartCount*a.ballast.partBytes, TotalBytes: totalBytes}
}

// MeasureSpare returns the space that both the quota and the filesystem have left.
func (a *Account) MeasureSpare() Spare {
	spare, usedBytes := a.MeasureFilesystemSpare(), a.GetUsedBytes()
	return Spare{min(spare.UnreservedBytes, a.limits[PriorityReserve]-usedBytes), min(spare.TotalBytes, a.limits[PriorityReclaim]-usedBytes)}
}

// GetReclaimStepBytes returns how much one step of a compaction should write on a full filesystem: half of its part of the ballast.
func (a *Account) GetReclaimStepBytes() int64 { return reclaimPartCount * a.ballast.partBytes / 2 }

// WrapNoSpace returns err, additionally wrapping ErrFull if it reports a full filesystem.
func WrapNoSpace(err error) error {
	if vfs.IsNoSpace(err) && !errors.Is(err, ErrFull) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}
