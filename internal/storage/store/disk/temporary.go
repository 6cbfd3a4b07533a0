package disk

import (
	"errors"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// ReplaceFile durably replaces name by the sizeBytes that write puts into an empty file, and returns that file open.
// After an error that is not sticky, name is unchanged. The caller charges the new file to the quota.
func (d *Disk) ReplaceFile(priority quota.Priority, name string, sizeBytes int64, write func(vfs.File) error) (vfs.File, error) {
	d.mutex.Lock()
	_, isLeftover := d.leftovers[name]
	d.mutex.Unlock()
	if isLeftover { // The reclaimer could unlink the new file.
		return nil, errors.New("the previous temporary file of " + name + " is not yet removed")
	}
	sizeBytes = vfs.RoundUp(sizeBytes)
	if err := d.account.Reserve(priority, sizeBytes); err != nil {
		return nil, err
	}
	file, err := d.Create(name + TemporarySuffix)
	if err != nil {
		d.account.Release(sizeBytes)
		return nil, err
	}
	if err = write(file); err == nil {
		err = d.Sync(file)
	}
	if err == nil {
		err = d.Publish(name)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), d.DiscardTemporary(name, sizeBytes))
	}
	d.account.Release(sizeBytes)
	return file, nil
}

// DiscardTemporary unlinks the temporary file of name and credits chargedBytes. After an error the reclaimer does both.
func (d *Disk) DiscardTemporary(name string, chargedBytes int64) error {
	err := d.Remove(name + TemporarySuffix)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil {
		delete(d.leftovers, name)
		d.account.Release(chargedBytes)
	} else if _, isKnown := d.leftovers[name]; !isKnown {
		d.leftovers[name] = chargedBytes
		d.leftoverSignal.Notify()
	}
	return err
}

// RemoveLeftovers retries the unlinks that have failed in DiscardTemporary.
func (d *Disk) RemoveLeftovers() (err error) {
	d.mutex.Lock()
	leftovers := maps.Clone(d.leftovers)
	d.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(leftovers)) {
		err = errors.Join(err, d.DiscardTemporary(name, leftovers[name]))
	}
	return err
}

// RemoveLeftover unlinks a temporary file of an earlier process, and releases its charge.
func (d *Disk) RemoveLeftover(name string) error {
	info, err := vfs.RetryLookup(d.FS.Stat, name)
	if IsFileFault(err) {
		return nil // An unlink would fail too, and with it the disk.
	}
	if err := errors.Join(err, d.Remove(name)); err != nil {
		return err
	}
	d.account.Release(info.AllocatedBytes)
	return nil
}

// GetLeftoverBytes returns the space of the temporary files whose unlink has failed.
func (d *Disk) GetLeftoverBytes() (leftoverBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, chargedBytes := range d.leftovers {
		leftoverBytes += chargedBytes
	}
	return leftoverBytes
}
