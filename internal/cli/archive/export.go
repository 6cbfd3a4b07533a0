package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"unicode"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// stdoutPath is the output path that selects standard output.
const stdoutPath = "-"

// treeURLPattern captures the escaped "CID/PATH" of "ipfs://CID/PATH", or of a gateway's URL, which may have a proxy's prefix.
var treeURLPattern = regexp.MustCompile(`^(?:(?i:ipfs)://|(?i:https?)://[^/?#]+(?:/[^?#]*?)??/ipfs/)([^?#]*)`)

// trimSource removes a byte order mark and the white space around a pasted CID, and takes "CID/PATH" from a URL or a link of the deposit page.
// White space at the end of "CID/PATH" is part of a name.
func trimSource(source string) string {
	source = strings.TrimLeftFunc(strings.TrimPrefix(source, "\ufeff"), unicode.IsSpace)
	if page, root, isLink := strings.Cut(source, "/deposit#"); isLink && strings.Contains(page, "://") {
		return unescapeLinkPath(strings.TrimSpace(root))
	}
	if match := treeURLPattern.FindStringSubmatch(source); match != nil {
		return unescapeLinkPath(strings.TrimSpace(match[1]))
	}
	if strings.Contains(strings.TrimPrefix(source, "/ipfs/"), "/") {
		return source
	}
	return strings.TrimSpace(source)
}

// unescapeLinkPath decodes each name of path as the deposit page does, which takes an invalid escape literally.
func unescapeLinkPath(path string) string {
	names := strings.Split(path, "/")
	for index, name := range names {
		if decoded, err := url.PathUnescape(name); err == nil && !strings.Contains(decoded, "/") {
			names[index] = decoded
		}
	}
	return strings.Join(names, "/")
}

// resolveSource returns the entry at source, "CID" or "CID/PATH".
func resolveSource(ctx context.Context, gateway *client.Client, source string) (tree.Entry, error) {
	root, names, err := tree.ParsePath(trimSource(source))
	if err != nil {
		return tree.Entry{}, err
	}
	return newLimitedSource(gateway).Resolve(ctx, root, names...)
}

// newLimitedSource is newSource for a reader of many chunks.
func newLimitedSource(gateway *client.Client) tree.Source {
	return newSourceWithLimit(gateway, limitFetch)
}

// Export writes the entry at source, "CID" or "CID/PATH", to outputPath. An outputPath of "-" selects Stdout, and an
// empty one the last component of source. A rerun resumes.
func Export(ctx context.Context, gateway *client.Client, console Console, source, outputPath string) error {
	entry, err := resolveSource(ctx, gateway, source)
	if err != nil {
		return err
	}
	return exportEntry(ctx, console, entry, source, outputPath, nil)
}

// UpdateOptions configures UpdateExport.
type UpdateOptions struct {
	// OldSource is the "CID" or "CID/PATH" of the earlier export.
	OldSource string
	// SkipsUnchanged is as in tree.UpdateOptions.
	SkipsUnchanged bool
}

// UpdateExport is Export over an earlier export at outputPath. It replaces or removes only files that still have their old content.
func UpdateExport(ctx context.Context, gateway *client.Client, console Console, source, outputPath string, options UpdateOptions) error {
	if outputPath == "" || outputPath == stdoutPath {
		return errors.New("--update needs the path of the earlier export as --output")
	}
	old, err := resolveSource(ctx, gateway, options.OldSource)
	if err != nil {
		return fmt.Errorf("--update: %w", err)
	}
	entry, err := resolveSource(ctx, gateway, source)
	if err != nil {
		return err
	} else if (old.Kind == tree.KindDirectory) != (entry.Kind == tree.KindDirectory) {
		return fmt.Errorf("--update: only one of %q and %q is a directory, expected the same path in both trees", options.OldSource, source)
	}
	return exportEntry(ctx, console, entry, source, outputPath, &tree.UpdateOptions{
		OldRoot: old.CID, SkipsUnchanged: options.SkipsUnchanged, RemovedCount: new(atomic.Int64),
		IsWithheld: func(err error) bool { return errors.Is(err, client.ErrWithheld) },
	})
}

func exportEntry(ctx context.Context, console Console, entry tree.Entry, source, outputPath string, update *tree.UpdateOptions) (err error) {
	progress := startProgress(console, "export", true, func() int64 { return entry.Size })
	outputPath = cmp.Or(outputPath, "./"+filepath.Base(trimSource(source)))
	var presentBytes int64
	switch {
	case outputPath != stdoutPath:
		absent := &absentEntries{progress: progress}
		presentBytes, err = tree.Export(ctx, entry, outputPath,
			tree.ExportOptions{Progress: progress, DescriptorCount: GetMaxConnectionCount(), HandleFailure: absent.handleFailure, Update: update})
		err = cmp.Or(err, absent.getError())
	case entry.Kind == tree.KindFile:
		err = entry.CopyTo(ctx, io.MultiWriter(console.Stdout, progress))
	default:
		return fmt.Errorf("%s is not a file, so it cannot be written to stdout", trimSource(source))
	}
	summary := fmt.Sprintf("%s written to %q", formatBytes(progress.doneCount), outputPath)
	if presentBytes > 0 {
		summary += fmt.Sprintf(", %s already present,", formatBytes(presentBytes))
	}
	if update != nil {
		summary = fmt.Sprintf("%d files removed, %s", update.RemovedCount.Load(), summary)
	}
	progress.finish(summary)
	if err != nil {
		return fmt.Errorf("export is incomplete: %w", err)
	}
	return nil
}

// ExportCAR writes every block at and below source to a CAR file whose root is that entry. outputPath is as for Export, with ".car" by default.
func ExportCAR(ctx context.Context, gateway *client.Client, console Console, source, outputPath string) error {
	source = trimSource(source)
	root, names, err := tree.ParsePath(source)
	if err != nil {
		return err
	}
	file, err := newLimitedSource(gateway).OpenCAR(ctx, root, names, tree.CAROptions{Scope: tree.ScopeAll})
	if err != nil {
		return err
	}
	progress := startProgress(console, "export", true, func() int64 { return -1 })
	outputPath = cmp.Or(outputPath, "./"+filepath.Base(source)+".car")
	write := func(output io.Writer) error { return file.Write(ctx, io.MultiWriter(output, progress)) }
	if outputPath == stdoutPath {
		err = write(console.Stdout)
	} else {
		err = createFileAt(outputPath, write)
	}
	if err != nil {
		return fmt.Errorf("export to %q has failed: %w", outputPath, err)
	}
	progress.finish(fmt.Sprintf("%s written to %q", formatBytes(progress.doneCount), outputPath))
	return nil
}

// createFileAt also removes the temporary files that an interrupted call has left for path.
func createFileAt(path string, write func(io.Writer) error) error {
	directory, name := filepath.Split(path)
	output, err := outputfile.OpenDirectory(cmp.Or(directory, "."), 1)
	if err != nil {
		return err
	}
	return errors.Join(output.Create(cmp.Or(name, "."), write), output.Close())
}
