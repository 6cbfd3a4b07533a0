package quota

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// maxOverdraftBytes is the most by which files grow into the reserve for reclamation. Removals can use up the state's own part,
// and the node must then still save a new member, a vote or its stop marker.
const maxOverdraftBytes = 64 << 10

// ReplaceFile atomically writes content to name, whose size is *accountedBytes, and updates that and the account.
// It uses the reserve, so it is for the files that a full node must still save. The file's growth must fit in the state's part and
// the overdraft. The rest of the temporary copy may borrow the part for reclamation, because the rename returns as much.
func (a *Account) ReplaceFile(fs vfs.FS, name string, content []byte, accountedBytes *int64) (err error) {
	if a.overdraftBytes.Load() > 0 && a.MeasureSpare().UnreservedBytes > 0 {
		a.overdraftBytes.Store(0)
	}
	size := int64(len(content))
	var claimedBytes int64
	allowsGrowth := func(growthBytes, unreservedBytes int64) bool {
		excessBytes := max(growthBytes-max(unreservedBytes, 0), 0)
		claimedBytes += excessBytes
		return excessBytes == 0 || a.overdraftBytes.Add(excessBytes) <= min(maxOverdraftBytes, a.ballast.partBytes)
	}
	defer func() {
		if err != nil {
			a.overdraftBytes.Add(-claimedBytes)
		}
	}()
	priority := PriorityReserve
	if allowsGrowth(size-*accountedBytes, a.GetAvailableBytes(PriorityReserve)) {
		priority = PriorityReclaim
	}
	if err := a.Reserve(priority, size); err != nil {
		return err
	}
	write := func() error { return vfs.ReplaceFile(fs, name, content) }
	if err = a.RetryWithReserve(write); vfs.IsNoSpace(err) {
		a.RestoreBallast()
		spare, copyBytes := a.MeasureFilesystemSpare(), vfs.RoundUp(size)
		if copyBytes <= spare.TotalBytes && allowsGrowth(copyBytes-vfs.RoundUp(*accountedBytes), spare.UnreservedBytes) {
			err = a.RetryToReclaim(write)
			_ = fs.SyncFreedSpace() // After an error, a later restoration gets the space of the old file.
			a.RestoreBallast()
		}
	}
	if err == nil {
		size, *accountedBytes = *accountedBytes, size
	}
	a.Release(size)
	return err
}

// IsStateShort reports whether under half of the state's part of the ballast is spare, on the filesystem or in the quota.
// It performs no I/O while the ballast is complete, and otherwise first restores as much as possible.
func (a *Account) IsStateShort() bool {
	minBytes := a.ballast.getMinStateBytes()
	return a.GetAvailableBytes(PriorityReserve) < minBytes ||
		a.ballast.restore() != nil && a.MeasureFilesystemSpare().UnreservedBytes < minBytes+a.ballast.replacementBytes.Load()
}

// PrepareReplacement sizes the ballast so that ReplaceFile can write fileBytes on a full filesystem. The ballast grows only
// within the limit of PriorityRepair. One task at a time calls it.
func (a *Account) PrepareReplacement(fileBytes int64) {
	sizeBytes := a.ballast.computeReplacementBytes(fileBytes)
	growthBytes := sizeBytes - a.ballast.replacementBytes.Load()
	if growthBytes < 0 {
		a.Release(-growthBytes)
	} else if growthBytes == 0 || a.chargeBytes(PriorityRepair, growthBytes) != nil {
		return
	}
	a.ballast.resizeReplacementPart(sizeBytes)
}
