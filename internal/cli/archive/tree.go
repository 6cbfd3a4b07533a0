package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unicode"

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
}

// Import saves the file or directory at path as UnixFS. It prints the CID only once every block is saved.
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
	hiddenCount, firstHiddenPath := 0, ""
	outputs := statOutputs(console.Stdout, console.Stderr, options.Manifest)
	importer := tree.Importer{
		Store: func(id cid.Cid, item record.Record) error { return uploader.add(id.String(), item) },
		SkipEntry: func(path string) bool {
			if options.SkipHidden && strings.HasPrefix(filepath.Base(path), ".") {
				hiddenCount, firstHiddenPath = hiddenCount+1, cmp.Or(firstHiddenPath, path)
				return true
			}
			reason := findSkipReason(path, outputs, options.SkipSpecial)
			if reason != "" {
				progress.printMessage("skipped: %q: %s", path, reason)
			}
			return reason != ""
		},
	}
	var root cid.Cid
	if path == stdinPath {
		root, err = importer.ImportStream(os.Stdin)
	} else {
		root, err = importer.Import(ctx, path)
	}
	if err := uploader.finish(err); err != nil {
		return err
	}
	if hiddenCount > 0 {
		progress.printMessage("left out %d hidden entries, such as %q", hiddenCount, firstHiddenPath)
	}
	return progress.printResult(root.String())
}

// findSkipReason returns why Import leaves out the directory entry at path, as Put does, or "".
func findSkipReason(path string, outputs []fs.FileInfo, skipsSpecial bool) string {
	info, err := os.Lstat(path)
	switch {
	case err != nil: // The import of the entry reports it.
	case containsFile(outputs, info):
		return errOwnOutput.Error()
	case skipsSpecial && info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0:
		return "it is a special file"
	}
	return ""
}

// trimSource removes the white space around a pasted CID. White space at the end of "CID/PATH" is part of a name.
func trimSource(source string) string {
	source = strings.TrimLeftFunc(source, unicode.IsSpace)
	if strings.Contains(strings.TrimPrefix(source, "/ipfs/"), "/") {
		return source
	}
	return strings.TrimSpace(source)
}

// Export writes the entry at source, "CID" or "CID/PATH", to outputPath. An outputPath of "-" selects Stdout, and an
// empty one the last component of source.
func Export(ctx context.Context, gateway *client.Client, console Console, source, outputPath string) error {
	source = trimSource(source)
	root, names, err := tree.ParsePath(source)
	if err != nil {
		return err
	}
	entry, err := tree.Resolve(ctx, gateway.Get, root, names...)
	if err != nil {
		return err
	}
	progress := startProgress(console, "export", true, func() int64 { return entry.Size })
	outputPath = cmp.Or(outputPath, "./"+filepath.Base(source))
	switch {
	case outputPath != "-":
		err = tree.Export(ctx, entry, outputPath, progress)
	case entry.Kind == tree.KindFile:
		err = entry.CopyTo(ctx, io.MultiWriter(console.Stdout, progress))
	default:
		return fmt.Errorf("%s is not a file, so it cannot be written to stdout", source)
	}
	progress.finish(fmt.Sprintf("%s written to %q", formatBytes(progress.doneCount), outputPath))
	if err != nil {
		return fmt.Errorf("export is incomplete: %w", err)
	}
	return nil
}
