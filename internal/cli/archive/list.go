package archive

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/storage/tree"
)

// ListOptions configures List.
type ListOptions struct {
	// Recursive also lists the entries of every directory below.
	Recursive bool
	// JSON prints one JSON object per entry instead of a text line.
	JSON bool
}

type listedEntry struct {
	Name   string `json:"name"`
	Type   string `json:"type"`
	CID    string `json:"cid"`
	Size   int64  `json:"size"`
	Target string `json:"target,omitempty"`
}

var typeByKind = map[tree.Kind]string{tree.KindFile: "file", tree.KindDirectory: "directory", tree.KindSymlink: "symlink"}

// List prints the entries of the directory at source, "CID" or "CID/PATH", or a line for source itself if it is no directory.
func List(ctx context.Context, gateway *client.Client, console Console, source string, options ListOptions) error {
	entry, err := resolveSource(ctx, gateway, source)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(console.Stdout)
	printEntry := func(listed tree.ListedEntry) error {
		if options.JSON {
			return json.NewEncoder(output).Encode(listedEntry{listed.Path, typeByKind[listed.Kind], listed.CID.String(), listed.Size, listed.Target})
		}
		size, name := "-", quoteUnprintable(listed.Path)
		switch listed.Kind {
		case tree.KindFile:
			size = fmt.Sprint(listed.Size)
		case tree.KindDirectory:
			name += "/"
		case tree.KindSymlink:
			name += " -> " + quoteUnprintable(listed.Target)
		}
		_, err := fmt.Fprintf(output, "%s %12s  %s\n", listed.CID, size, name)
		return err
	}
	if entry.Kind == tree.KindDirectory {
		absent := &absentEntries{progress: startProgress(console, "ls", false, func() int64 { return -1 })}
		err = cmp.Or(entry.ListEntries(ctx, options.Recursive, printEntry, absent.handleFailure), absent.getError())
	} else {
		err = printEntry(tree.ListedEntry{Path: path.Base(trimSource(source)), CID: entry.CID, Kind: entry.Kind, Size: entry.Size, Target: entry.Target})
	}
	return cmp.Or(err, output.Flush())
}
