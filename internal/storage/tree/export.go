package tree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

const (
	// exportConcurrency is the number of directories and large files in progress. A large file holds about fetchConcurrency chunks.
	exportConcurrency = 32
	// maxDirectoryBytes holds a directory of about 3 million entries.
	maxDirectoryBytes = 1 << 30
)

// CopyTo writes the content of an entry of KindFile to destination.
func (e Entry) CopyTo(ctx context.Context, destination io.Writer) error {
	return e.copyFrom(ctx, 0, destination)
}

func (e Entry) copyFrom(ctx context.Context, offset int64, destination io.Writer) error {
	file, err := e.Open(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	_, err = io.CopyBuffer(destination, file, make([]byte, min(e.Size, ChunkBytes-1)+1))
	return err
}

// ExportOptions configures Export.
type ExportOptions struct {
	// Progress receives a copy of all file content that is written. It must be safe for concurrent use.
	Progress io.Writer
	// DescriptorCount bounds the file descriptors for the output.
	DescriptorCount int
	// HandleFailure may be nil.
	HandleFailure FailureHandler
	// Update is nil unless the output has an earlier export.
	Update *UpdateOptions
}

// FailureHandler receives the error of one entry, and returns nil to continue without that entry. It must be safe for concurrent use.
type FailureHandler func(error) error

// handleEntryError adds name to err, which may be nil, and passes it to h, if there is one.
func (h FailureHandler) handleEntryError(name string, err error) error {
	if err = wrapEntryError(name, err); err == nil || h == nil {
		return err
	}
	return h(err)
}

// Export writes entry to outputPath, and returns the bytes of content that were already there. It skips an existing entry that has the
// right content, continues the incomplete file of an earlier export, and fails with fs.ErrExist for any other existing entry.
// It never writes through a symbolic link. A file gets its name only once it is complete.
func Export(ctx context.Context, entry Entry, outputPath string, options ExportOptions) (presentBytes int64, err error) {
	rootPath, name := filepath.Split(outputPath)
	if entry.Kind == KindDirectory {
		rootPath, name = outputPath, "."
		if _, err := os.Stat(rootPath); err != nil && options.Update != nil {
			return 0, fmt.Errorf("an update needs the earlier export: %w", err)
		}
		if err := os.Mkdir(rootPath, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
			return 0, err
		}
	} else if name == "" {
		return 0, fmt.Errorf("%s is not a directory, so the output path %q must name a file", entry.CID, outputPath)
	}
	output, err := outputfile.OpenDirectory(cmp.Or(rootPath, "."), options.DescriptorCount/3)
	if err != nil {
		return 0, err
	}
	slotCount := int64(min(max(options.DescriptorCount/6, 1), exportConcurrency)) // Opening a file also opens its directory.
	prefetchedRoot := entry.node.RawData()
	if options.Update != nil && options.Update.SkipsUnchanged {
		prefetchedRoot = nil
	}
	source, stopPrefetcher := entry.source.startPrefetcher(ctx, entry.CID, prefetchedRoot, prefetchOptions{isRecursive: true})
	defer stopPrefetcher()
	entry.source = source
	x := &exporter{
		source: entry.source, output: output, progress: options.Progress, onFailure: options.HandleFailure,
		slots:      semaphore.NewWeighted(slotCount - 1),
		smallSlots: semaphore.NewWeighted(SmallFetchConcurrency), unbatchedSlots: semaphore.NewWeighted(slotCount),
	}
	ctx, x.fail = context.WithCancelCause(ctx)
	defer x.fail(nil)
	x.start(func() error {
		if options.Update != nil {
			return x.updateEntry(ctx, entry, name, *options.Update)
		}
		return x.writeEntry(ctx, entry, name, 0)
	})
	x.tasks.Wait()
	err = output.Close()
	return x.presentBytes.Load(), cmp.Or(context.Cause(ctx), err)
}

type exporter struct {
	source    Source
	output    *outputfile.Directory
	progress  io.Writer
	onFailure FailureHandler
	tasks     sync.WaitGroup
	fail      context.CancelCauseFunc
	// slots bound the tasks that may start others. unbatchedSlots are for the files that Source.FetchSmall has not returned.
	slots, smallSlots, unbatchedSlots *semaphore.Weighted
	presentBytes                      atomic.Int64
	// oldCIDByName has the files that an update may replace. It is complete before the first write.
	oldCIDByName map[string]cid.Cid
}

func (x *exporter) start(task func() error) { x.tasks.Go(func() { x.reportError(task()) }) }

func (x *exporter) reportError(err error) {
	if err != nil {
		x.fail(err)
	}
}

func (x *exporter) writeEntry(ctx context.Context, entry Entry, name string, depth int) error {
	switch {
	case depth > maxDepth:
		return x.onFailure.handleEntryError(name, newDepthError(entry.CID))
	case entry.Kind == KindFile:
		return x.onFailure.handleEntryError(name, x.writeFile(ctx, entry, name))
	case entry.Kind == KindSymlink:
		return x.onFailure.handleEntryError(name, x.writeSymlink(entry, name))
	}
	isNew, err := x.createDirectory(name)
	if err != nil {
		return x.onFailure.handleEntryError(name, err)
	}
	links, err := entry.ListLinks(ctx, maxDirectoryBytes)
	if err != nil {
		return x.onFailure.handleEntryError(name, err)
	}
	for _, link := range links {
		x.output.KeepName(path.Join(name, link.Name))
	}
	for _, link := range links {
		err = cmp.Or(x.startChild(ctx, link, path.Join(name, link.Name), isNew, depth+1), ctx.Err())
		if err != nil {
			break
		}
	}
	return err
}

func (x *exporter) createDirectory(name string) (isNew bool, err error) {
	if isNew, err = x.output.Mkdir(name); err == nil && !isNew {
		if info, statErr := x.output.Root.Lstat(name); statErr != nil || !info.IsDir() {
			return false, syscall.EEXIST
		}
	}
	return isNew, err
}

func (x *exporter) writeSymlink(entry Entry, name string) error {
	err := x.output.Symlink(entry.Target, name)
	if errors.Is(err, fs.ErrExist) {
		if target, readErr := x.output.Root.Readlink(name); readErr == nil && target == entry.Target {
			return nil
		}
	}
	return err
}

// startChild writes the entry at link, in another task. isAbsent tells that name cannot exist yet.
func (x *exporter) startChild(ctx context.Context, link Link, name string, isAbsent bool, depth int) error {
	writeChild := func() error {
		child, err := x.source.Resolve(ctx, link.CID)
		if err != nil {
			return x.onFailure.handleEntryError(name, err)
		}
		return x.writeEntry(ctx, child, name, depth)
	}
	if link.isSmallFile() && depth <= maxDepth {
		if err := x.smallSlots.Acquire(ctx, 1); err != nil {
			return err
		}
		writeUnbatched := func() error {
			if x.unbatchedSlots.Acquire(ctx, 1) != nil {
				return nil
			}
			defer x.unbatchedSlots.Release(1)
			return writeChild()
		}
		x.start(func() error {
			defer x.smallSlots.Release(1)
			if x.writeSmallFile(ctx, link, name, isAbsent, writeUnbatched) {
				return nil
			}
			return writeUnbatched()
		})
		return nil
	}
	// The child runs in the caller's slot until another is free. Waiting for one first could deadlock, because every slot may hold a directory,
	// and waiting for the child would let one stalled block stop all later entries.
	childRunning, endChild := context.WithCancel(ctx)
	hasSlot := make(chan bool, 1)
	x.tasks.Go(func() {
		x.reportError(writeChild())
		if endChild(); <-hasSlot {
			x.slots.Release(1)
		}
	})
	hasSlot <- x.slots.Acquire(childRunning, 1) == nil
	return nil
}

// writeSmallFile returns false if the file needs writeUnbatched, which also reports why. After a conflict, it calls that itself, possibly later.
func (x *exporter) writeSmallFile(ctx context.Context, link Link, name string, isAbsent bool, writeUnbatched func() error) bool {
	if !isAbsent {
		if info, err := x.output.Lstat(name); !errors.Is(err, fs.ErrNotExist) {
			return err == nil && x.matchSmallFile(ctx, link, name, info)
		}
	}
	data, isFetched := x.source.fetchSmall(ctx, link.CID)
	if isFetched {
		_, _ = x.progress.Write(data)
		x.output.CreateSmall(name, data, func(err error) {
			if !outputfile.IsConflict(err) {
				x.reportError(x.onFailure.handleEntryError(name, err))
			} else if info, err := x.output.Lstat(name); err != nil || !x.matchSmallFile(ctx, link, name, info) {
				x.reportError(writeUnbatched())
			}
		})
	}
	return isFetched
}

func (x *exporter) matchSmallFile(ctx context.Context, link Link, name string, info fs.FileInfo) bool {
	if x.unbatchedSlots.Acquire(ctx, 1) != nil {
		return false
	}
	defer x.unbatchedSlots.Release(1)
	return x.checkExistingFile(name, info, x.newLinkMatcher(ctx, link.CID, info.Size())) == nil
}

// newLinkMatcher returns a function that accepts all of a local file of size bytes only if that is the file id. Otherwise it returns -1.
func (x *exporter) newLinkMatcher(ctx context.Context, id cid.Cid, size int64) func(io.Reader) (int64, error) {
	return func(local io.Reader) (int64, error) {
		matcher := prefixMatcher{source: x.source, local: local}
		err := matcher.matchLink(ctx, fileChild{id, size}, 0)
		if errors.Is(err, errDifferent) {
			return -1, nil
		}
		return matcher.matchedBytes, err
	}
}

// compareFile reports whether name, which has info, is a regular file of which measureMatch accepts every byte.
func (x *exporter) compareFile(name string, info fs.FileInfo, measureMatch func(io.Reader) (int64, error)) (isEqual bool, _ error) {
	if !info.Mode().IsRegular() {
		return false, nil
	}
	file, err := x.output.Root.Open(name)
	if err != nil {
		return false, err
	}
	defer file.Close()
	matchedBytes, err := measureMatch(file)
	return matchedBytes == info.Size(), err
}

// checkExistingFile fails with fs.ErrExist unless compareFile accepts name.
func (x *exporter) checkExistingFile(name string, info fs.FileInfo, measureMatch func(io.Reader) (int64, error)) error {
	if isEqual, err := x.compareFile(name, info, measureMatch); err != nil || !isEqual {
		return cmp.Or(err, outputfile.ErrOtherContent)
	}
	x.presentBytes.Add(info.Size())
	x.output.RemoveLeftovers(name)
	return nil
}

func (x *exporter) writeFile(ctx context.Context, entry Entry, name string) error {
	measureMatch := func(local io.Reader) (int64, error) { return entry.measureMatchingPrefix(ctx, local) }
	write := func(file *os.File) error {
		offset, err := truncateToMatch(file, measureMatch)
		if err != nil {
			return err
		}
		x.presentBytes.Add(offset)
		return entry.copyFrom(ctx, offset, io.MultiWriter(file, x.progress))
	}
	if err := x.output.CreateResumable(name, write, isFetchFailure); !errors.Is(err, fs.ErrExist) {
		return err
	}
	checkWritten := func() error { // By an earlier export, or a concurrent one.
		info, err := x.output.Root.Lstat(name)
		if err != nil {
			return err
		} else if info.Size() != entry.Size {
			return outputfile.ErrOtherContent
		}
		return x.checkExistingFile(name, info, measureMatch)
	}
	err := checkWritten()
	if _, isListed := x.oldCIDByName[name]; isListed && errors.Is(err, outputfile.ErrOtherContent) {
		if err = x.replaceFile(ctx, name, write); errors.Is(err, fs.ErrExist) && checkWritten() == nil {
			return nil
		}
	}
	return err
}

// truncateToMatch keeps the bytes of file that measureMatch accepts, and seeks to their end.
func truncateToMatch(file *os.File, measureMatch func(io.Reader) (int64, error)) (offset int64, err error) {
	if info, err := file.Stat(); err != nil || info.Size() == 0 {
		return 0, err
	}
	if offset, err = measureMatch(file); err != nil {
		return 0, err
	}
	if err := file.Truncate(offset); err != nil {
		return 0, err
	}
	return file.Seek(offset, io.SeekStart)
}

// isFetchFailure reports whether a later export may get past err.
func isFetchFailure(err error) bool {
	_, isLocal := errors.AsType[*fs.PathError](err)
	return !isLocal && !errors.Is(err, ErrInvalid)
}

// wrapEntryError adds the quoted name to err, which may be nil. It drops the unquoted paths of a filesystem error.
func wrapEntryError(name string, err error) error {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathError.Err
	} else if linkError, ok := errors.AsType[*os.LinkError](err); ok {
		err = linkError.Err
	} else if err == nil {
		return nil
	}
	return fmt.Errorf("%q: %w", name, err)
}
