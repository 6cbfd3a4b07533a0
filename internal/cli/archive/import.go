package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// ImportOptions configures Import.
type ImportOptions struct {
	UploadOptions
	// SkipHidden leaves out the entries whose name starts with ".".
	SkipHidden bool
	// SkipSpecial leaves out devices, sockets and pipes, which otherwise fail.
	SkipSpecial bool
	// Manifest, if set, receives a line with the key and CID of each saved block, for Check.
	Manifest io.Writer
	// Parent, unless empty, is the "CID" or "CID/PATH" of an earlier import, whose blocks count as saved.
	Parent string
	// IsCAR makes the input a CAR file, whose blocks are stored as they are.
	IsCAR bool
}

// Import saves the file or directory at path as UnixFS, or the blocks of a CAR file. It prints the CID only once every block is saved.
// It saves the root block last, so a tree whose root is readable can be the parent of another.
func Import(ctx context.Context, gateway *client.Client, console Console, path string, options ImportOptions) error {
	progress := startProgress(console, "import", true, func() int64 { return sumFileSizes(ctx, []string{path}, false) })
	uploader, err := newUploader(ctx, gateway, options.UploadOptions, progress, func(entry manifest.Entry) (err error) {
		if options.Manifest != nil {
			_, err = fmt.Fprintln(options.Manifest, entry)
		}
		return err
	})
	if err != nil {
		return err
	}
	if uploader.isSaved, err = readParentKeys(ctx, gateway, options.Parent, progress); err != nil {
		return fmt.Errorf("--parent: %w", err)
	}
	hiddenCount, firstHiddenPath := 0, ""
	outputs := statOutputs(console.Stdout, console.Stderr, options.Manifest)
	roots, err := importInput(ctx, path, options.IsCAR, tree.Importer{
		Store: func(id cid.Cid, item record.Record) error {
			if options.Manifest == nil && uploader.isSaved[item.Key] { // No output has the block's name.
				uploader.countSkipped(item)
				return ctx.Err()
			}
			return uploader.add(id.String(), item)
		},
		BeforeRoot: uploader.flush,
		SkipName: func(path, name string) bool {
			isHidden := options.SkipHidden && strings.HasPrefix(name, ".")
			if isHidden {
				hiddenCount, firstHiddenPath = hiddenCount+1, cmp.Or(firstHiddenPath, path)
			}
			return isHidden
		},
		SkipFile: func(path string, entry fs.DirEntry) bool {
			reason := findSkipReason(entry, outputs, options.SkipSpecial)
			if reason != "" {
				progress.printMessage("skipped: %q: %s", path, reason)
			}
			return reason != ""
		},
	})
	if err := uploader.finish(err); err != nil {
		return err
	}
	if hiddenCount > 0 {
		progress.printMessage("left out %d hidden entries, such as %q", hiddenCount, firstHiddenPath)
	}
	for _, root := range roots {
		err = errors.Join(err, progress.printResult(root.String()))
	}
	return err
}

func importInput(ctx context.Context, path string, isCAR bool, importer tree.Importer) ([]cid.Cid, error) {
	switch {
	case isCAR && path == stdinPath:
		return importer.ImportCAR(ctx, os.Stdin)
	case isCAR:
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return importer.ImportCAR(ctx, file)
	case path == stdinPath:
		root, err := importer.ImportStream(os.Stdin)
		return []cid.Cid{root}, err
	}
	root, err := importer.Import(ctx, path)
	return []cid.Cid{root}, err
}

// readParentKeys returns the keys of the blocks of the tree at source, or nil if source is empty. It leaves out an entry that it cannot read.
func readParentKeys(ctx context.Context, gateway *client.Client, source string, progress *progress) (map[record.Key]bool, error) {
	if source == "" {
		return nil, nil
	}
	parent, err := resolveSource(ctx, gateway, source)
	if err != nil {
		return nil, err
	}
	isSaved := map[record.Key]bool{}
	return isSaved, newSource(gateway).WalkBlocks(ctx, parent.CID, trimSource(source), func(blocks tree.Blocks) error {
		if blocks.Err != nil {
			if ctx.Err() == nil {
				progress.printMessage("--parent: %q is unreadable, so its blocks do not count as saved: %v", blocks.Path, blocks.Err)
			}
			return ctx.Err()
		}
		for _, key := range blocks.Keys {
			isSaved[key] = true
		}
		return nil
	})
}

// findSkipReason returns why Import leaves out entry, as Put does, or "".
func findSkipReason(entry fs.DirEntry, outputs []fs.FileInfo, skipsSpecial bool) string {
	if skipsSpecial && entry.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return "it is a special file"
	}
	if len(outputs) > 0 {
		// The import of the entry reports an error.
		if info, err := entry.Info(); err == nil && containsFile(outputs, info) {
			return errOwnOutput.Error()
		}
	}
	return ""
}
