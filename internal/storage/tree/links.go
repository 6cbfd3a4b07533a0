package tree

import (
	"fmt"

	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/blocklinks"
)

// ListChildren is blocklinks.ListChildren.
func ListChildren(id cid.Cid, data []byte) ([]cid.Cid, error) {
	return blocklinks.ListChildren(id, data)
}

// decodeLinks returns the links of the block id, which need not be UnixFS, in the order of its encoding. Only those of dag-pb have names and sizes.
func decodeLinks(id cid.Cid, data []byte) (links []Link, err error) {
	if id.Type() == cid.DagProtobuf {
		links, err = decodeProtobufLinks(id, data)
	} else {
		links, err = decodeDataModelLinks(id.Type(), data)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: decode block %s: %w", ErrInvalid, id, err)
	}
	return links, nil
}

func hasDataModelLinks(codec uint64) bool { return codec == cid.DagCBOR || codec == cid.DagJSON }

// decodeDataModelLinks scans block twice, because a growing list would allocate 5 times its final size.
func decodeDataModelLinks(codec uint64, block []byte) ([]Link, error) {
	linkCount := 0
	if err := blocklinks.ScanLinks(codec, block, func(cid.Cid) { linkCount++ }); err != nil || linkCount == 0 {
		return nil, err
	}
	links := make([]Link, 0, linkCount)
	err := blocklinks.ScanLinks(codec, block, func(id cid.Cid) { links = append(links, Link{CID: id}) })
	return links, err
}

func decodeProtobufLinks(id cid.Cid, data []byte) (links []Link, err error) {
	node, err := decodeBlock(id, data)
	if err != nil {
		return nil, err
	}
	for _, link := range node.Links() {
		links = append(links, Link{Name: link.Name, CID: link.Cid, Size: link.Size})
	}
	return links, nil
}
