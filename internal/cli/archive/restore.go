package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

const (
	// DefaultRestoreParallelism keeps records of the largest size within half of a gateway's read budget.
	DefaultRestoreParallelism = 32
	// batchedReadsPerSlot is the number of small records that count as one concurrent read.
	batchedReadsPerSlot = 32
	// maxGatewayFailureCount is the number of failed reads, other than "not found" and "withheld", after which a restore stops.
	maxGatewayFailureCount = 100
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	OutputDirectory string
	// Parallelism is the most concurrent reads. A slow link gets fewer.
	Parallelism int
	// CID is as in CheckOptions.
	CID string
}

type restorer struct {
	reader *batchReader
	// startFetch is that of reader, with a limit.
	startFetch tree.Fetch
	output     *outputfile.Directory
	// imported may be nil.
	imported *importedTree
	// readSlots bounds the files that are compared, or read on their own.
	readSlots *semaphore.Weighted
	// pathLocks, indexed by the hash of a path, make a repeated entry of a large file wait for it, instead of writing it again.
	pathLocks [1024]*semaphore.Weighted
	seed      maphash.Seed

	writtenCount, writtenBytes, presentCount, notFoundCount, gatewayFailureCount atomic.Int64
}

// Restore writes each record of the manifest at path to its name under options.OutputDirectory. It skips a file that already
// has the record's bytes, and never replaces one. It reports a failed entry, continues, and returns an error at the end.
func Restore(ctx context.Context, gateway *client.Client, console Console, path string, options RestoreOptions) error {
	if options.Parallelism < 1 {
		return fmt.Errorf("number of concurrent reads is %d, expected at least 1", options.Parallelism)
	}
	imported, err := openImportedTree(ctx, gateway, options.CID)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(options.OutputDirectory, 0o777); err != nil {
		return err
	}
	readCount := min(options.Parallelism, GetMaxConnectionCount()/6) // An output file also opens its directory.
	output, err := outputfile.OpenDirectory(options.OutputDirectory, GetMaxConnectionCount()/3)
	if err != nil {
		return err
	}
	removeLeftovers := output.DeferRemovals()
	r := &restorer{
		reader: &batchReader{gateway: gateway}, output: output, imported: imported, readSlots: semaphore.NewWeighted(int64(max(readCount, 1))), seed: maphash.MakeSeed(),
	}
	for index := range r.pathLocks {
		r.pathLocks[index] = semaphore.NewWeighted(1)
	}
	r.startFetch = limitRecordFetch(r.reader.startFetch)
	progress := startProgress(console, "restore", false, func() int64 { return -1 })
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var group errgroup.Group
	group.SetLimit(min(options.Parallelism*batchedReadsPerSlot, tree.SmallFetchConcurrency))
	var failedCount atomic.Int64
	isNoted := map[string]bool{"": true}
	err = readManifest(path, func(entry manifest.Entry) error {
		outputPath, pathNote := getOutputPath(entry)
		output.KeepName(outputPath)
		for _, note := range []string{string(entry.Ambiguity), pathNote} {
			if !isNoted[note] {
				isNoted[note] = true
				progress.printMessage("note on %q, and on later names like it: %s", entry.Name, note)
			}
		}
		group.Go(func() error {
			r.restoreRecord(ctx, entry, outputPath, func(err error) {
				if progress.advance(1); err == nil || ctx.Err() != nil {
					return
				}
				if socketErr, ok := errors.AsType[*net.OpError](err); ok && socketErr.Op == "dial" { // The client's retries have ended, and no other file would pass.
					stop(err)
					return
				}
				failedCount.Add(1)
				progress.printMessage("%s  %s: %s", entry.Key, quoteUnprintable(entry.Name), quoteUnprintable(err.Error()))
				if r.gatewayFailureCount.Load() >= maxGatewayFailureCount {
					stop(fmt.Errorf("restore stopped after %d failed reads", maxGatewayFailureCount))
				}
			})
			return nil
		})
		return context.Cause(ctx)
	})
	_ = group.Wait() // The tasks report their own errors.
	if err == nil {  // Every name of the manifest is known.
		removeLeftovers()
	}
	closeErr := output.Close()
	err = cmp.Or(context.Cause(ctx), err, closeErr)
	if r.notFoundCount.Load() > 0 {
		progress.printMessage(importNote)
	}
	progress.finish(fmt.Sprintf("%d files written (%s), %d already present,", r.writtenCount.Load(), formatBytes(r.writtenBytes.Load()), r.presentCount.Load()))
	if err == nil && failedCount.Load() > 0 {
		return fmt.Errorf("%d of %d files were not restored", failedCount.Load(), progress.doneCount)
	}
	return err
}

// getOutputPath returns the path of entry inside the output directory. An entry without a file name takes its key.
// As tar does, it drops a leading "/" or "../", and says so in note.
func getOutputPath(entry manifest.Entry) (path, note string) {
	if entry.Name == "" || entry.Name == stdinPath {
		return entry.Key.String(), ""
	}
	if !filepath.IsLocal(entry.Name) {
		note = `a leading "/" or "../" is dropped, so that the file is inside the output directory`
	}
	return filepath.Join(".", filepath.Clean("/"+entry.Name)), note
}

// restoreRecord calls report once, possibly after it has returned.
func (r *restorer) restoreRecord(ctx context.Context, entry manifest.Entry, path string, report func(error)) {
	var data []byte
	isFetched := false
	if _, err := r.output.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		data, isFetched = r.reader.fetchSmall(ctx, entry.Key)
	}
	if !isFetched {
		report(r.restoreSingleRecord(ctx, entry, path))
		return
	}
	if err := r.output.MkdirAll(filepath.Dir(path)); err != nil {
		report(err)
		return
	}
	r.output.CreateSmall(path, data, func(err error) {
		if outputfile.IsConflict(err) { // The manifest has the path twice, or another restore is running.
			err = r.restoreSingleRecord(ctx, entry, path)
		} else if err == nil {
			r.countWrite(int64(len(data)))
		}
		report(err)
	})
}

func (r *restorer) restoreSingleRecord(ctx context.Context, entry manifest.Entry, path string) error {
	pathLock := r.pathLocks[maphash.String(r.seed, path)%uint64(len(r.pathLocks))]
	if err := pathLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer pathLock.Release(1)
	if err := r.readSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.readSlots.Release(1)
	if err := r.checkExistingFile(path, entry.Key); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := r.downloadFile(ctx, entry, path)
	if errors.Is(err, fs.ErrExist) && r.checkExistingFile(path, entry.Key) == nil { // Another restore has written it meanwhile.
		return nil
	}
	return err
}

// downloadFile needs one of readSlots, which it lends to other files while its record waits for a retry.
func (r *restorer) downloadFile(ctx context.Context, entry manifest.Entry, path string) error {
	data, err := r.startFetch(ctx, entry.Key)
	if pending, isPending := errors.AsType[pendingRead](err); isPending {
		r.readSlots.Release(1)
		data, err = pending.wait()
		_ = r.readSlots.Acquire(context.WithoutCancel(ctx), 1) // It cannot fail.
	}
	switch {
	case err == nil:
		return r.createFile(path, int64(len(data)), func(file io.Writer) error {
			_, err := file.Write(data)
			return err
		})
	case errors.Is(err, client.ErrWithheld): // It is permanent, so a stop would keep every rerun from the later files.
	case !errors.Is(err, client.ErrNotFound):
		r.gatewayFailureCount.Add(1)
	case r.imported != nil:
		return r.restoreImportedFile(ctx, entry, path)
	default:
		r.notFoundCount.Add(1)
	}
	return err
}

func (r *restorer) restoreImportedFile(ctx context.Context, entry manifest.Entry, path string) error {
	return r.imported.useFile(ctx, entry.Name, func(source tree.Entry) error {
		return r.createFile(path, source.Size, func(file io.Writer) error { return copyVerified(ctx, file, source, entry.Key) })
	})
}

func (r *restorer) checkExistingFile(path string, expected client.Key) error {
	info, err := r.output.Root.Lstat(path)
	if err != nil {
		return err
	}
	if info.Mode().IsRegular() {
		file, err := r.output.Root.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		digest := sha256.New()
		if _, err := io.Copy(digest, file); err != nil {
			return err
		}
		if client.Key(digest.Sum(nil)) == expected {
			r.presentCount.Add(1)
			r.output.RemoveLeftovers(path)
			return nil
		}
	}
	return errors.New("path exists with other content, and is not replaced")
}

// createFile leaves no file after an error.
func (r *restorer) createFile(path string, sizeBytes int64, write func(io.Writer) error) error {
	err := r.output.MkdirAll(filepath.Dir(path))
	if err == nil {
		err = r.output.Create(path, write)
	}
	if err == nil {
		r.countWrite(sizeBytes)
	}
	return err
}

func (r *restorer) countWrite(sizeBytes int64) {
	r.writtenCount.Add(1)
	r.writtenBytes.Add(sizeBytes)
}
