package store

import (
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/platform/diskhealth"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// loaderCount is the number of segments that Open reads at a time.
	loaderCount = 4
	// loadBatchCount is the number of entries that a loader collects before it indexes them.
	loadBatchCount = 128 << 10

	maxRecoveryAttemptCount = 4
)

// recoverStore starts again if another program changes a file during the recovery. If that file was open, the
// failure is sticky as at any other time, so the next attempt only reads and returns a failed store.
func recoverStore(runtime sched.Runtime, filesystem vfs.FS, account *quota.Account, options Options) (*Store, error) {
	monitor := diskhealth.Wrap(runtime, filesystem)
	for attemptCount := 1; ; attemptCount++ {
		s := newStore(runtime, monitor, account, options)
		err := s.recoverDirectory()
		if err == nil {
			return s, nil
		}
		err = errors.Join(err, s.closeFiles())
		if isFileChanged := errors.Is(err, diskhealth.ErrFileChanged) || errors.Is(err, os.ErrNotExist); !isFileChanged || attemptCount == maxRecoveryAttemptCount {
			return nil, err
		}
	}
}

// recoverDirectory makes what the last process left durable, and then indexes it.
func (s *Store) recoverDirectory() error {
	fs, isWritable := s.disk.fs, s.disk.getFailure() == nil
	if err := s.account.RetryToReclaim(func() error { return fs.MakeDirectory(directoryName) }); err != nil {
		return err
	}
	names, err := listDirectory(fs)
	if err != nil {
		return err
	}
	for _, name := range names {
		if isWritable && strings.HasSuffix(name, temporarySuffix) {
			if err := s.removeLeftover(name); err != nil {
				return err
			}
		}
	}
	if !slices.Contains(names, tombstoneLogName) {
		if err := s.account.RetryToReclaim(func() error { return createEmptyFile(fs, tombstoneLogName) }); err != nil {
			return err
		}
	}
	log, err := s.openLog()
	if err != nil {
		return err
	}
	s.epochs = listEpochs(names)
	log.checkEpochs(s.epochs)
	s.checkGeneration(log)
	s.openEnds(log.catalog)
	log.isUncataloged = findFormatVersion(names) == uncatalogedVersion && !log.hasReadError
	if slices.Contains(names, footerCacheName) {
		info, _ := vfs.RetryLookup(fs.Stat, footerCacheName) // The quota has counted nothing if this fails.
		s.footerCacheBytes = info.AllocatedBytes
	}

	loaders, err := s.loadSegments(s.addSegments(names), log, isWritable)
	if err != nil {
		return err
	}
	version, hasDuplicates := findFormatVersion(names), slices.ContainsFunc(loaders, func(l segmentLoader) bool { return len(l.duplicates) > 0 })
	if isWritable {
		if err := s.recoverCatalog(log, version, hasDuplicates); err != nil {
			return err
		}
	}
	for index := range loaders {
		loaders[index].resolveDuplicates()
	}
	s.checkStamps(version)
	s.flushStamps()
	return fs.EnableProbe(probeName, s.account)
}

// loadSegments indexes segments, which ascend by salt, and returns the loaders with their duplicates.
func (s *Store) loadSegments(segments []*segment, log logContent, isWritable bool) ([]segmentLoader, error) {
	loaders, errs := make([]segmentLoader, loaderCount), make([]error, loaderCount)
	s.readFooterCache(func(footers *footerReader) {
		tasks, mutex := sched.NewTaskGroup(s.runtime, loaderCount), sched.NewMutex(s.runtime)
		takeNext := func() (next *segment, footer cachedFooter) {
			mutex.Lock()
			defer mutex.Unlock()
			if len(segments) > 0 {
				next, footer, segments = segments[0], footers.findFooter(segments[0].salt), segments[1:]
			}
			return next, footer
		}
		for index := range loaders {
			loaders[index] = segmentLoader{Store: s, logContent: log, isWritable: isWritable}
			tasks.Go(func() {
				for next, footer := takeNext(); next != nil && errs[index] == nil; next, footer = takeNext() {
					errs[index] = loaders[index].loadSegment(next, footer)
				}
				loaders[index].indexBatch()
			})
		}
		tasks.Wait()
	})
	return loaders, errors.Join(errs...)
}
