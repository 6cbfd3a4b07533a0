package tree

import (
	"fmt"

	"github.com/ipfs/go-cid"
)

// The multicodec codes of JSON and CBOR without links.
const plainJSONCodec, plainCBORCodec = 0x0200, 0x51

// ListChildren returns the CIDs of the records that the block id with the hash-verified content data links to, in order.
// A block that its CID contains is no record, and stands for its own children.
func ListChildren(id cid.Cid, data []byte) (children []cid.Cid, err error) {
	return appendChildren(nil, id, data)
}

func appendChildren(children []cid.Cid, id cid.Cid, data []byte) ([]cid.Cid, error) {
	links, err := decodeLinks(id, data)
	for index := 0; index < len(links) && err == nil; index++ {
		if inlineData, isInline := GetInlineBlock(links[index].CID); isInline {
			children, err = appendChildren(children, links[index].CID, inlineData)
		} else {
			children = append(children, links[index].CID)
		}
	}
	return children, err
}

// decodeLinks returns the links of the block id, which need not be UnixFS, in the order of its encoding.
func decodeLinks(id cid.Cid, data []byte) (links []Link, err error) {
	switch scan := scannerByCodec[id.Type()]; {
	case id.Type() == cid.Raw || id.Type() == plainJSONCodec || id.Type() == plainCBORCodec:
	case id.Type() == cid.DagProtobuf:
		links, err = decodeProtobufLinks(id, data)
	case scan != nil:
		links, err = decodeDataModelLinks(scan, data)
	default:
		err = fmt.Errorf("codec is %#x, expected raw, dag-pb, dag-cbor or dag-json", id.Type())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: decode block %s: %w", ErrInvalid, id, err)
	}
	return links, nil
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
