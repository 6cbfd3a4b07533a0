package tree

import (
	"cmp"
	"context"
	"path"

	"github.com/ipfs/go-cid"
)

// ListedEntry describes an entry without its content.
type ListedEntry struct {
	// Path is relative to the listed directory.
	Path string
	CID  cid.Cid
	Kind Kind
	// Size is the length in bytes that a file or its directory declares.
	Size int64
	// Target is the content of a symbolic link.
	Target string
}

// ListEntries visits the entries of a directory in ascending order of name and, if isRecursive, those below each. It fetches no raw block.
func (e Entry) ListEntries(ctx context.Context, isRecursive bool, visit func(ListedEntry) error, onFailure FailureHandler) error {
	source, stop := e.source.startPrefetcher(ctx, e.CID, e.node.RawData(), prefetchOptions{isRecursive: isRecursive})
	defer stop()
	e.source = source
	return e.listBelow(ctx, "", isRecursive, 0, visit, onFailure)
}

func (e Entry) listBelow(
	ctx context.Context, directoryPath string, isRecursive bool, depth int, visit func(ListedEntry) error, onFailure FailureHandler,
) error {
	if depth > maxDepth {
		return newDepthError(e.CID)
	}
	links, err := e.ListLinks(ctx, maxDirectoryBytes)
	if err != nil {
		return onFailure.handleEntryError(cmp.Or(directoryPath, "."), err)
	}
	type resolved struct {
		entry Entry
		err   error
	}
	isDescribed := func(link Link) bool { return link.CID.Type() == cid.Raw && link.Size > 0 } // Some programs leave every size at zero.
	return visitInOrder(isDescribed, links, walkAheadCount, func(link Link) resolved {
		if isDescribed(link) {
			return resolved{entry: Entry{CID: link.CID, Kind: KindFile, Size: int64(link.Size)}}
		}
		entry, err := e.source.Resolve(ctx, link.CID)
		return resolved{entry, err}
	}, func(link Link, child resolved) error {
		childPath, entry := path.Join(directoryPath, link.Name), child.entry
		if child.err != nil {
			return onFailure.handleEntryError(childPath, child.err)
		}
		err := visit(ListedEntry{Path: childPath, CID: entry.CID, Kind: entry.Kind, Size: entry.Size, Target: entry.Target})
		if err != nil || !isRecursive || entry.Kind != KindDirectory {
			return err
		}
		return entry.listBelow(ctx, childPath, true, depth+1, visit, onFailure)
	})
}
