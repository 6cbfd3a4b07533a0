package tree

import (
	"fmt"

	"github.com/ipfs/go-cid"
)

// ListChildren returns the CIDs that the block id with the hash-verified content data links to, in order.
func ListChildren(id cid.Cid, data []byte) ([]cid.Cid, error) {
	node, err := decodeBlock(id, data)
	if err != nil {
		return nil, fmt.Errorf("%w: decode block %s: %w", ErrInvalid, id, err)
	}
	var children []cid.Cid
	for _, link := range node.Links() {
		children = append(children, link.Cid)
	}
	return children, nil
}
