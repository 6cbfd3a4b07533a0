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
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

const (
	// DefaultRestoreParallelism keeps records of the largest size within half of a gateway's read budget.
	DefaultRestoreParallelism = 32
	// maxGatewayFailureCount is the number of failed reads, other than "not found", after which a restore stops.
	maxGatewayFailureCount = 100
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	OutputDirectory string
	// Parallelism is the number of concurrent reads.
	Parallelism int
	// CID is as in CheckOptions.
	CID string
}

type restorer struct {
	gateway *client.Client
	root    *os.Root
	// imported may be nil.
	imported *importedTree
	// pathMutexes, indexed by the hash of a path, make a repeated entry wait for its file, instead of writing it again.
	pathMutexes [1024]sync.Mutex
	seed        maphash.Seed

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
	root, err := os.OpenRoot(options.OutputDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	r := &restorer{gateway: gateway, root: root, imported: imported, seed: maphash.MakeSeed()}
	progress := startProgress(console, "restore", false, func() int64 { return -1 })
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(options.Parallelism, GetMaxConnectionCount()/2)) // An output file also opens its directory.
	var failedCount atomic.Int64
	isNoted := map[string]bool{"": true}
	err = readManifest(path, func(entry manifest.Entry) error {
		outputPath, pathNote := getOutputPath(entry)
		for _, note := range []string{string(entry.Ambiguity), pathNote} {
			if !isNoted[note] {
				isNoted[note] = true
				progress.printMessage("note on %q, and on later names like it: %s", entry.Name, note)
			}
		}
		group.Go(func() error {
			defer progress.advance(1)
			err := r.restoreRecord(ctx, entry, outputPath)
			if err == nil || ctx.Err() != nil {
				return context.Cause(ctx)
			}
			failedCount.Add(1)
			progress.printMessage("%s  %s: %s", entry.Key, quoteUnprintable(entry.Name), quoteUnprintable(err.Error()))
			if r.gatewayFailureCount.Load() >= maxGatewayFailureCount {
				return fmt.Errorf("restore stopped after %d failed reads", maxGatewayFailureCount)
			}
			return nil
		})
		return context.Cause(ctx)
	})
	err = cmp.Or(group.Wait(), err)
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

func (r *restorer) restoreRecord(ctx context.Context, entry manifest.Entry, path string) error {
	mutex := &r.pathMutexes[maphash.String(r.seed, path)%uint64(len(r.pathMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	if info, err := r.root.Lstat(path); err == nil {
		return r.checkExistingFile(path, info, entry.Key)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data, err := r.gateway.Get(ctx, entry.Key)
	switch {
	case err == nil:
		return r.createFile(path, int64(len(data)), func(file io.Writer) error {
			_, err := file.Write(data)
			return err
		})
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
	source, err := r.imported.findFile(ctx, entry.Name)
	if err != nil {
		return err
	}
	return r.createFile(path, source.Size, func(file io.Writer) error { return copyVerified(ctx, file, source, entry.Key) })
}

func (r *restorer) checkExistingFile(path string, info fs.FileInfo, expected client.Key) error {
	if info.Mode().IsRegular() {
		file, err := r.root.Open(path)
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
			return nil
		}
	}
	return errors.New("path exists with other content, and is not replaced")
}

// createFile leaves no file after an error.
func (r *restorer) createFile(path string, sizeBytes int64, write func(io.Writer) error) error {
	if err := r.root.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	if err := outputfile.Create(r.root, path, write); err != nil {
		return err
	}
	r.writtenCount.Add(1)
	r.writtenBytes.Add(sizeBytes)
	return nil
}
