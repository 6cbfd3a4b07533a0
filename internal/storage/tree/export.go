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

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

const (
	// exportConcurrency is the number of entries in progress. A large file holds up to 15 chunks.
	exportConcurrency = 32
	// maxDirectoryBytes holds a directory of about 3 million entries.
	maxDirectoryBytes = 1 << 30
)

// CopyTo writes the content of an entry of KindFile to destination.
func (e Entry) CopyTo(ctx context.Context, destination io.Writer) error {
	file, err := e.Open(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyBuffer(destination, file, make([]byte, min(e.Size+1, ChunkBytes)))
	return err
}

// Export writes entry to outputPath, and a copy of all file content to progress, which must be safe for concurrent
// use. A directory may be exported into an existing directory. Export never replaces an existing entry and never
// writes through a symbolic link that it created. A file gets its name only once it is complete.
func Export(ctx context.Context, entry Entry, outputPath string, progress io.Writer) error {
	rootPath, name := filepath.Split(outputPath)
	if entry.Kind == KindDirectory {
		rootPath, name = outputPath, "."
		if err := os.Mkdir(rootPath, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	} else if name == "" {
		return fmt.Errorf("%s is not a directory, so the output path %q must name a file", entry.CID, outputPath)
	}
	root, err := os.OpenRoot(cmp.Or(rootPath, "."))
	if err != nil {
		return err
	}
	defer root.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportConcurrency)
	group.Go(func() error { return exporter{root, group, progress}.writeEntry(ctx, entry, name, 0) })
	return group.Wait()
}

type exporter struct {
	root     *os.Root
	group    *errgroup.Group
	progress io.Writer
}

func (x exporter) writeEntry(ctx context.Context, entry Entry, name string, depth int) error {
	switch {
	case depth > maxDepth:
		return newDepthError(entry.CID)
	case entry.Kind == KindFile:
		return wrapEntryError(name, x.writeFile(ctx, entry, name))
	case entry.Kind == KindSymlink:
		return wrapEntryError(name, x.root.Symlink(entry.Target, name))
	case depth > 0:
		if err := x.root.Mkdir(name, 0o777); err != nil {
			return wrapEntryError(name, err)
		}
	}
	links, err := entry.ListLinks(ctx, maxDirectoryBytes)
	if err != nil {
		return err
	}
	for _, link := range links {
		writeChild := func() error {
			childName := path.Join(name, link.Name)
			child, err := entry.source.Resolve(ctx, link.CID)
			if err != nil {
				return wrapEntryError(childName, err)
			}
			return x.writeEntry(ctx, child, childName, depth+1)
		}
		// Waiting for a free slot could deadlock, because every slot may hold a directory.
		if !x.group.TryGo(writeChild) {
			if err := writeChild(); err != nil {
				return err
			}
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (x exporter) writeFile(ctx context.Context, entry Entry, name string) error {
	return outputfile.Create(x.root, name, func(file io.Writer) error { return entry.CopyTo(ctx, io.MultiWriter(file, x.progress)) })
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
