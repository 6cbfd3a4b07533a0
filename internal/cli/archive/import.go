package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
	"github.com/fenwick-commons/fenwick/internal/platform/secrets"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// ImportOptions configures Import.
type ImportOptions struct {
	UploadOptions
	// SkipHidden leaves out the entries whose name starts with ".".
	SkipHidden bool
	// SkipSpecial leaves out devices, sockets and pipes, which otherwise fail.
	SkipSpecial bool
	// ManifestPath, unless empty, gets a line with the key and CID of each block, for Check, once all are saved.
	ManifestPath string
	// Parent, unless empty, is the "CID" or "CID/PATH" of an earlier import, whose blocks are sent only if the gateway does not confirm them.
	Parent string
	// IsCAR makes the input a CAR file, whose blocks are stored as they are.
	IsCAR bool
	// Into, unless empty, is the "CID" or "CID/PATH" at which the input is inserted. Replaces is as in tree.Target.
	Into     string
	Replaces bool
	// Secrets refuses private keys and tokens.
	Secrets secrets.Guard
}

// Import saves the file or directory at path as UnixFS, or the blocks of a CAR file. It prints the CID only once every block is saved.
// It saves the root block last, so a failed import leaves no readable root.
func Import(ctx context.Context, gateway *client.Client, console Console, path string, options ImportOptions) error {
	blocks, err := openBlockManifest(options.ManifestPath, path)
	if err != nil {
		return fmt.Errorf("--manifest: %w", err)
	}
	defer blocks.close()
	progress := startProgress(console, "import", true, func() int64 { return sumFileSizes(ctx, []string{path}, false) })
	uploader, err := newUploader(ctx, gateway, options.UploadOptions, progress, blocks.addEntry)
	if err != nil {
		return err
	}
	if uploader.isProbablySaved, err = readParentKeys(ctx, gateway, options.Parent, progress); err != nil {
		return fmt.Errorf("--parent: %w", err)
	}
	hiddenCount, firstHiddenPath := 0, ""
	outputs := statOutputs(console.Stdout, console.Stderr, blocks.getExisting())
	roots, err := importInput(ctx, newSource(gateway), path, options, tree.Importer{
		Store:      func(id cid.Cid, item record.Record) error { return uploader.add(id.String(), item) },
		BeforeRoot: uploader.flush,
		Secrets:    &options.Secrets,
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
		return explainImportError(ctx, err, path, options, progress)
	}
	if err := blocks.commit(); err != nil {
		return fmt.Errorf("every block is saved, but --manifest has failed: %w", err)
	}
	if hiddenCount > 0 {
		progress.printMessage("left out %d hidden entries, such as %q", hiddenCount, firstHiddenPath)
	}
	for _, root := range roots {
		err = errors.Join(err, progress.printResult(root.String()))
	}
	return err
}

func importInput(ctx context.Context, source tree.Source, path string, options ImportOptions, importer tree.Importer) ([]cid.Cid, error) {
	switch isCAR := options.IsCAR; {
	case options.Into != "":
		root, err := importInto(ctx, source, path, options, importer)
		return []cid.Cid{root}, err
	case isCAR && path == stdinPath:
		return filterCARBlocks(importer, path).ImportCAR(ctx, os.Stdin)
	case isCAR:
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return filterCARBlocks(importer, path).ImportCAR(ctx, file)
	case path == stdinPath:
		root, err := importer.ImportStream(importer.Secrets.NewReader(path, inputfile.NewReader(os.Stdin)))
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
	isInParent := map[record.Key]bool{}
	return isInParent, newSource(gateway).WalkBlocks(ctx, parent.CID, trimSource(source), func(blocks tree.Blocks) error {
		if blocks.Err != nil {
			if ctx.Err() == nil {
				progress.printMessage("--parent: %q is unreadable, so its blocks may be sent again: %v", blocks.Path, blocks.Err)
			}
			return ctx.Err()
		}
		for _, key := range blocks.Keys {
			isInParent[key] = true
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
