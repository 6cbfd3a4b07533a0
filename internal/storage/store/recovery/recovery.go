// Package recovery rebuilds the catalog from the segment files, and keeps the footer cache that speeds that up.
// After Open it rereads unreadable data, verifies modified files, and salvages lost data.
//
// Invariants:
//   - An entry is durable before it is indexed.
//   - What a scan fails to find never yields a tombstone. It is a loss unless the log or a torn write explains it.
//   - Of two copies of a key, one is discarded only if the other is intact.
//   - A lost gap becomes dead space only after its salvage file is durable.
package recovery

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/disk"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// loaderCount is the number of segments that Open reads at a time.
	loaderCount = 4
	// loadBatchCount is the number of entries that a loader collects before it indexes them.
	loadBatchCount = 128 << 10

	ProbeName = disk.DirectoryName + "/probe"
)

// ReadFunction calls visit, in disk order, with the index in keys and the bytes of each intact record. It updates the flags of the copies that it reads.
type ReadFunction func(keys []record.Key, visit func(index int, data []byte))

// Recovery is the state of the recovery of one store, during Open and after it.
type Recovery struct {
	runtime      sched.Runtime
	account      *quota.Account
	disk         *disk.Disk
	files        *segment.FileCache
	catalog      *catalog.Catalog
	readRecords  ReadFunction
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
	cachedFooterBytes map[segment.ID]int64
}

// New returns the recovery that fills the empty catalog target. segmentBytes is the store's option of that name.
func New(runtime sched.Runtime, device *disk.Disk, account *quota.Account, files *segment.FileCache, target *catalog.Catalog, readRecords ReadFunction, segmentBytes int64) *Recovery {
	return &Recovery{
		runtime: runtime, account: account, disk: device, files: files, catalog: target, readRecords: readRecords, segmentBytes: segmentBytes,
		reloadSignal: runtime.NewSignal(), cachedFooterBytes: map[segment.ID]int64{},
	}
}

// RecoverDirectory makes what the last process left durable, and then indexes it.
func (r *Recovery) RecoverDirectory() error {
	fs, isWritable := r.disk.FS, r.disk.GetFailure() == nil
	if err := r.account.RetryToReclaim(func() error { return fs.MakeDirectory(disk.DirectoryName) }); err != nil {
		return err
	}
	names, err := catalog.ListDirectory(fs)
	if err != nil {
		return err
	}
	for _, name := range names {
		if isWritable && strings.HasSuffix(name, disk.TemporarySuffix) {
			if err := r.disk.RemoveLeftover(name); err != nil {
				return err
			}
		}
	}
	log, err := r.catalog.OpenLog(names)
	if err != nil {
		return err
	}
	if slices.Contains(names, FooterCacheName) {
		info, _ := vfs.RetryLookup(fs.Stat, FooterCacheName) // The quota has counted nothing if this fails.
		r.footerCacheBytes = info.AllocatedBytes
	}

	loaders, err := r.loadSegments(r.catalog.AddSegments(names), log, isWritable)
	if err != nil {
		return err
	}
	version, hasDuplicates := catalog.FindFormatVersion(names), slices.ContainsFunc(loaders, func(l segmentLoader) bool { return len(l.duplicates) > 0 })
	if isWritable {
		if err := r.catalog.RecoverCatalog(log, version, hasDuplicates); err != nil {
			return err
		}
	}
	for index := range loaders {
		loaders[index].resolveDuplicates()
	}
	r.checkStamps(version)
	r.catalog.FlushStamps()
	if err := fs.EnableProbe(ProbeName, r.account); err != nil {
		return err
	}
	r.missingData = r.catalog.ListMissingData()
	return nil
}

// loadSegments indexes segments, which ascend by salt, and returns the loaders with their duplicates.
func (r *Recovery) loadSegments(segments []*catalog.Segment, log catalog.LogContent, isWritable bool) ([]segmentLoader, error) {
	loaders, errs := make([]segmentLoader, loaderCount), make([]error, loaderCount)
	r.readFooterCache(func(footers *footerReader) {
		tasks, mutex := sched.NewTaskGroup(r.runtime, loaderCount), sched.NewMutex(r.runtime)
		takeNext := func() (next *catalog.Segment, footer cachedFooter) {
			mutex.Lock()
			defer mutex.Unlock()
			if len(segments) > 0 {
				next, footer, segments = segments[0], footers.findFooter(segments[0].Salt), segments[1:]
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
