package store

import (
	"errors"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

// replaceFile durably replaces name by the sizeBytes that write puts into an empty file, and returns that file open.
// After an error that is not sticky, name is unchanged. The caller charges the new file to the quota.
func (s *Store) replaceFile(priority quota.Priority, name string, sizeBytes int64, write func(vfs.File) error) (vfs.File, error) {
	s.mutex.RLock()
	_, isLeftover := s.leftovers[name]
	s.mutex.RUnlock()
	if isLeftover { // The reclaimer could unlink the new file.
		return nil, errors.New("the previous temporary file of " + name + " is not yet removed")
	}
	sizeBytes = vfs.RoundUp(sizeBytes)
	if err := s.account.Reserve(priority, sizeBytes); err != nil {
		return nil, err
	}
	file, err := s.disk.create(name + temporarySuffix)
	if err != nil {
		s.account.Release(sizeBytes)
		return nil, err
	}
	if err = write(file); err == nil {
		err = s.disk.sync(file)
	}
	if err == nil {
		err = s.disk.publish(name)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), s.discardTemporary(name, sizeBytes))
	}
	s.account.Release(sizeBytes)
	return file, nil
}

// discardTemporary unlinks the temporary file of name and credits chargedBytes. After an error the reclaimer does both.
func (s *Store) discardTemporary(name string, chargedBytes int64) error {
	err := s.disk.remove(name + temporarySuffix)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		delete(s.leftovers, name)
		s.account.Release(chargedBytes)
	} else if _, isKnown := s.leftovers[name]; !isKnown {
		s.leftovers[name] = chargedBytes
		s.reclaimSignal.Notify()
	}
	return err
}

func (s *Store) removeLeftovers() (err error) {
	s.mutex.RLock()
	leftovers := maps.Clone(s.leftovers)
	s.mutex.RUnlock()
	for _, name := range slices.Sorted(maps.Keys(leftovers)) {
		err = errors.Join(err, s.discardTemporary(name, leftovers[name]))
	}
	return err
}

func (s *Store) removeLeftover(name string) error {
	info, err := vfs.RetryLookup(s.disk.fs.Stat, name)
	if isFileFault(err) {
		return nil // An unlink would fail too, and with it the disk.
	}
	if err := errors.Join(err, s.disk.remove(name)); err != nil {
		return err
	}
	s.account.Release(info.AllocatedBytes)
	return nil
}
