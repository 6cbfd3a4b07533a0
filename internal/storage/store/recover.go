package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// loaderCount is the number of segments that Open reads at a time.
	loaderCount = 4
	// loadBatchCount is the number of entries that a loader collects before it indexes them.
	loadBatchCount = 128 << 10

	probeName = directoryName + "/probe"
)

// readFunction calls visit, in disk order, with the index in keys and the bytes of each intact record. It updates the flags of the copies that it reads.
type readFunction func(keys []record.Key, visit func(index int, data []byte))

// Recovery is the state of the recovery of one store, during Open and after it.
type Recovery struct {
	runtime      sched.Runtime
	account      *quota.Account
	disk         *disk
	files        *fileCache
	catalog      *Catalog
	readRecords  readFunction
	segmentBytes int64

	reloadSignal sched.Signal
	// missingData is constant after RecoverDirectory.
	missingData            []string
	hasPermanentReadErrors atomic.Bool
	// hasUnknownSegment reports that the latest CheckRestoredData listed a segment file that is not in the catalog.
	hasUnknownSegment atomic.Bool

	// The catalog's mutex protects the fields below. unverifiedKeys is at most one range.
	unverifiedKeys record.RangeSet
	// footerCacheBytes is the charge of the footer cache, and cachedFooterBytes the space of each segment in it.
	footerCacheBytes  int64
	cachedFooterBytes map[segmentID]int64
}

// newRecovery returns the recovery that fills the empty catalog target. segmentBytes is the store's option of that name.
func newRecovery(runtime sched.Runtime, device *disk, account *quota.Account, files *fileCache, target *Catalog, readRecords readFunction, segmentBytes int64) *Recovery {
	return &Recovery{
		runtime: runtime, account: account, disk: device, files: files, catalog: target, readRecords: readRecords, segmentBytes: segmentBytes,
		reloadSignal: runtime.NewSignal(), cachedFooterBytes: map[segmentID]int64{},
	}
}

// recoverDirectory makes what the last process left durable, and then indexes it.
func (r *Recovery) recoverDirectory() error {
	fs, isWritable := r.disk.fs, r.disk.getFailure() == nil
	if err := r.account.RetryToReclaim(func() error { return fs.MakeDirectory(directoryName) }); err != nil {
		return err
	}
	names, err := listDirectory(fs)
	if err != nil {
		return err
	}
	for _, name := range names {
		if isWritable && strings.HasSuffix(name, temporarySuffix) {
			if err := r.disk.removeLeftover(name); err != nil {
				return err
			}
		}
	}
	log, err := r.catalog.openLog(names)
	if err != nil {
		return err
	}
	if slices.Contains(names, footerCacheName) {
		info, _ := vfs.RetryLookup(fs.Stat, footerCacheName) // The quota has counted nothing if this fails.
		r.footerCacheBytes = info.AllocatedBytes
	}

	loaders, err := r.loadSegments(r.catalog.addSegments(names), log, isWritable)
	if err != nil {
		return err
	}
	version, hasDuplicates := findFormatVersion(names), slices.ContainsFunc(loaders, func(l segmentLoader) bool { return len(l.duplicates) > 0 })
	if isWritable {
		if err := r.catalog.recoverCatalog(log, version, hasDuplicates); err != nil {
			return err
		}
	}
	for index := range loaders {
		loaders[index].resolveDuplicates()
	}
	r.checkStamps(version)
	r.catalog.flushStamps()
	if err := fs.EnableProbe(probeName, r.account); err != nil {
		return err
	}
	r.missingData = r.catalog.listMissingData()
	return nil
}

// loadSegments indexes segments, which ascend by salt, and returns the loaders with their duplicates.
func (r *Recovery) loadSegments(segments []*segment, log logContent, isWritable bool) ([]segmentLoader, error) {
	loaders, errs := make([]segmentLoader, loaderCount), make([]error, loaderCount)
	r.readFooterCache(func(footers *footerReader) {
		tasks, mutex := sched.NewTaskGroup(r.runtime, loaderCount), sched.NewMutex(r.runtime)
		takeNext := func() (next *segment, footer cachedFooter) {
			mutex.Lock()
			defer mutex.Unlock()
			if len(segments) > 0 {
				next, footer, segments = segments[0], footers.findFooter(segments[0].salt), segments[1:]
			}
			return next, footer
		}
		for index := range loaders {
			loaders[index] = segmentLoader{Recovery: r, logContent: log, isWritable: isWritable}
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
