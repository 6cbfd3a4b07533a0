package archive

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/cli/manifest"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/inputfile"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// importInto returns the root of the tree options.Into, with the input at path inserted.
func importInto(ctx context.Context, source tree.Source, path string, options ImportOptions, importer tree.Importer) (cid.Cid, error) {
	into := trimSource(options.Into)
	root, names, err := tree.ParsePath(into)
	if err != nil {
		return cid.Undef, fmt.Errorf("--into: %w", err)
	}
	target := tree.Target{Source: source, Root: root, Names: names, IsDirectory: strings.HasSuffix(into, "/"), Replaces: options.Replaces}
	if path == stdinPath {
		return importer.ImportStreamInto(ctx, target, importer.Secrets.NewReader(path, inputfile.NewReader(os.Stdin)))
	}
	return importer.ImportInto(ctx, target, path)
}

// Remove saves the tree that lacks each of sources, which are "CID/PATH" with one CID, and then prints its root.
func Remove(ctx context.Context, gateway *client.Client, console Console, sources []string, options UploadOptions) error {
	root, paths := cid.Undef, make([][]string, len(sources))
	for index, source := range sources {
		id, names, err := tree.ParsePath(trimSource(source))
		if err != nil {
			return err
		} else if index > 0 && id != root {
			return fmt.Errorf("the paths are in the trees %s and %s, expected one tree", root, id)
		}
		root, paths[index] = id, names
	}
	progress := startProgress(console, "rm", true, func() int64 { return -1 })
	uploader, err := newUploader(ctx, gateway, options, progress, func(manifest.Entry) error { return nil })
	if err != nil {
		return err
	}
	importer := tree.Importer{Store: func(id cid.Cid, item record.Record) error { return uploader.add(id.String(), item) }, BeforeRoot: uploader.flush}
	newRoot, err := importer.Remove(ctx, newSource(gateway), root, paths)
	if err := uploader.finish(err); err != nil {
		return err
	}
	progress.printMessage("nothing is deleted from the archive: %s still has every file", root)
	return progress.printResult(newRoot.String())
}
