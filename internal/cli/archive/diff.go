package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/ipfs/go-cid"
	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// DiffOptions configures Diff.
type DiffOptions struct {
	// JSON prints one JSON object per file instead of a text line.
	JSON bool
}

// changedFile is a file or symbolic link that differs. It lacks the CID of a tree that has none at Path.
type changedFile struct {
	Status string `json:"status"`
	Path   string `json:"path"`
	OldCID string `json:"old_cid,omitempty"`
	NewCID string `json:"new_cid,omitempty"`
}

// Diff prints the files that differ between oldSource and newSource, each "CID" or "CID/PATH".
func Diff(ctx context.Context, gateway *client.Client, console Console, oldSource, newSource string, options DiffOptions) error {
	var roots [2]cid.Cid
	var lookups errgroup.Group
	for index, source := range []string{oldSource, newSource} {
		lookups.Go(func() error {
			entry, err := resolveSource(ctx, gateway, source)
			roots[index] = entry.CID
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	output, fileCount := bufio.NewWriter(console.Stdout), 0
	absent := &absentEntries{progress: startProgress(console, "diff", false, func() int64 { return -1 })}
	err := diffTrees(ctx, gateway, roots, absent, func(file changedFile) (err error) {
		if fileCount++; options.JSON {
			return json.NewEncoder(output).Encode(file)
		}
		_, err = fmt.Fprintf(output, "%s\t%s\n", file.Status, quoteUnprintable(file.Path))
		return err
	})
	if err = cmp.Or(err, absent.getError(), output.Flush()); err == nil && fileCount == 0 && roots[0] != roots[1] {
		absent.progress.printMessage("no file differs; the trees differ in empty directories, or in the format of their directories")
	}
	return cmp.Or(err, output.Flush())
}

func diffTrees(ctx context.Context, gateway *client.Client, roots [2]cid.Cid, absent *absentEntries, visit func(changedFile) error) error {
	formatFileCID := func(entry *tree.ChangedEntry) string {
		if entry == nil || entry.IsDirectory() {
			return ""
		}
		return entry.CID.String()
	}
	return newSource(gateway).Diff(ctx, roots[0], roots[1], tree.DiffOptions{HandleFailure: absent.handleFailure}, func(change tree.Change) error {
		file := changedFile{"M", change.Path, formatFileCID(change.Old), formatFileCID(change.New)}
		switch {
		case file.OldCID == "" && file.NewCID == "":
			return nil
		case file.OldCID == "":
			file.Status = "A"
		case file.NewCID == "":
			file.Status = "D"
		}
		return visit(file)
	})
}
