package tree

import (
	"context"
	"errors"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/blocklinks"
)

// CollectEntryCIDs returns the CIDs of the whole objects at and below roots: each root, each entry of a directory, and each link of a
// block that is not dag-pb. It omits the parts of files and directories, and everything below an invalid block. It fetches no raw block.
func (s Source) CollectEntryCIDs(ctx context.Context, roots ...cid.Cid) (map[cid.Cid]bool, error) {
	isEntry := map[cid.Cid]bool{}
	var queue []cid.Cid
	addEntry := func(id cid.Cid) {
		if !isEntry[id] {
			isEntry[id], queue = true, append(queue, id)
		}
	}
	for _, root := range roots {
		addEntry(root)
	}
	for ; len(queue) > 0; queue = queue[1:] {
		if err := s.visitChildEntries(ctx, queue[0], addEntry); err != nil && !errors.Is(err, ErrInvalid) {
			return nil, err
		}
	}
	return isEntry, nil
}

func (s Source) visitChildEntries(ctx context.Context, id cid.Cid, visit func(cid.Cid)) error {
	switch id.Type() {
	case cid.Raw:
		return nil
	case cid.DagProtobuf:
		entry, err := s.Resolve(ctx, id)
		if err != nil || entry.Kind != KindDirectory {
			return err
		}
		links, err := entry.ListLinks(ctx, maxDirectoryBytes)
		for _, link := range links {
			visit(link.CID)
		}
		return err
	}
	data, err := s.fetchBlock(ctx, id)
	if err != nil {
		return err
	}
	return blocklinks.ScanLinks(id.Type(), data, visit)
}
