package quota

import "github.com/fenwick-commons/fenwick/internal/platform/vfs"

// ReplaceFile atomically writes content to name, whose size is *accountedBytes, and updates that and the account.
// It uses the reserve, so it is for the files that a full node must still save. The file's growth must fit in the state's part.
// The rest of the temporary copy may borrow the part for reclamation, because the rename returns as much.
func (a *Account) ReplaceFile(fs vfs.FS, name string, content []byte, accountedBytes *int64) error {
	size := int64(len(content))
	growthBytes := max(size-*accountedBytes, 0)
	if growthBytes > 0 {
		if err := a.Reserve(PriorityReserve, growthBytes); err != nil {
			return err
		}
	}
	if err := a.Reserve(PriorityReclaim, size-growthBytes); err != nil {
		a.Release(growthBytes)
		return err
	}
	write := func() error { return vfs.ReplaceFile(fs, name, content) }
	err := a.RetryWithReserve(write)
	if vfs.IsNoSpace(err) && *accountedBytes > 0 {
		a.RestoreBallast()
		if a.MeasureFilesystemSpare().allowsReplacement(vfs.RoundUp(*accountedBytes), vfs.RoundUp(size)) {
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

// allowsReplacement reports whether a copy of newBytes fits, and leaves the reserve for reclamation no smaller once the file of oldBytes is freed.
func (s Spare) allowsReplacement(oldBytes, newBytes int64) bool {
	return newBytes <= s.TotalBytes && newBytes-oldBytes <= max(s.UnreservedBytes, 0)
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
