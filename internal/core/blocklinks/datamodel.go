package blocklinks

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"

	"github.com/ipfs/go-cid"
	dagpb "github.com/ipld/go-codec-dagpb"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
)

// linkScanner checks that block is well-formed, and passes its links to visit in the order of their encoding.
// Those of CBOR and JSON build no values, because those take up to thousands of times the block's size.
type linkScanner func(block []byte, visit func(cid.Cid)) error

// The multicodec codes of JSON and CBOR without links.
const plainJSONCodec, plainCBORCodec = 0x0200, 0x51

var scannerByCodec = map[uint64]linkScanner{
	cid.Raw: scanLeaf, plainJSONCodec: scanLeaf, plainCBORCodec: scanLeaf,
	cid.DagProtobuf: scanProtobufLinks, cid.DagCBOR: scanCBORLinks, cid.DagJSON: scanJSONLinks,
}

// The major types of CBOR (RFC 8949) whose items have content, and the tag of a link.
const (
	cborBytes, cborText, cborArray, cborMap, cborTag = 2, 3, 4, 5, 6
	cborLinkTag                                      = 42
)

var errTruncatedCBOR = errors.New("the block ends within a CBOR item")

// consumeCBORHead returns the major type and the argument of the item at the start of encoded, and the bytes after them.
func consumeCBORHead(encoded []byte) (majorType byte, argument uint64, remainder []byte, err error) {
	if len(encoded) == 0 {
		return 0, 0, nil, errTruncatedCBOR
	}
	majorType, argument, remainder = encoded[0]>>5, uint64(encoded[0]&31), encoded[1:]
	switch {
	case argument < 24:
		return majorType, argument, remainder, nil
	case argument > 27:
		return 0, 0, nil, fmt.Errorf("a CBOR item starts with %#x, which is reserved or has no definite length", encoded[0])
	}
	byteCount := 1 << (argument - 24)
	if len(remainder) < byteCount {
		return 0, 0, nil, errTruncatedCBOR
	}
	argument = 0
	for _, value := range remainder[:byteCount] {
		argument = argument<<8 | uint64(value)
	}
	return majorType, argument, remainder[byteCount:], nil
}

// scanCBORLinks needs no stack: with definite lengths, the number of outstanding items shows the end.
func scanCBORLinks(block []byte, visit func(cid.Cid)) error {
	for itemCount, isLink := uint64(1), false; itemCount > 0; itemCount-- {
		majorType, argument, remainder, err := consumeCBORHead(block)
		if err != nil {
			return err
		}
		if majorType >= cborBytes && majorType <= cborMap && argument > uint64(len(remainder)) {
			return errTruncatedCBOR
		}
		switch majorType {
		case cborBytes, cborText:
			if isLink && majorType == cborBytes {
				if argument == 0 || remainder[0] != 0 {
					return errors.New("a link does not start with a zero byte")
				}
				id, err := cid.Cast(remainder[1:argument])
				if err != nil {
					return err
				}
				visit(id)
			}
			remainder = remainder[argument:]
		case cborArray:
			itemCount += argument
		case cborMap:
			itemCount += 2 * argument
		case cborTag:
			itemCount++
		}
		block, isLink = remainder, majorType == cborTag && argument == cborLinkTag
	}
	if len(block) > 0 {
		return fmt.Errorf("%d bytes follow the CBOR item", len(block))
	}
	return nil
}

// jsonLinkPattern matches an object whose only member is "/" with a string. In valid JSON it cannot start within a string,
// whose closing quote would then precede a slash or a backslash.
var jsonLinkPattern = regexp.MustCompile(`\{\s*"(?:\\?/|\\u002[fF])"\s*:\s*("(?:[^"\\]|\\.)*")\s*\}`)

func scanJSONLinks(block []byte, visit func(cid.Cid)) error {
	if !json.Valid(block) {
		return errors.New("the block is not valid JSON")
	}
	for match := jsonLinkPattern.FindSubmatchIndex(block); match != nil; match = jsonLinkPattern.FindSubmatchIndex(block) {
		var text string
		if err := json.Unmarshal(block[match[2]:match[3]], &text); err != nil {
			return err
		}
		// The time to decode base58 or base36 is quadratic in the length.
		if len(text) > maxLinkTextBytes {
			return fmt.Errorf("a link has %d characters, the limit is %d", len(text), maxLinkTextBytes)
		}
		id, err := cid.Decode(text)
		if err != nil {
			return err
		}
		visit(id)
		block = block[match[1]:]
	}
	return nil
}

// maxLinkTextBytes holds a CID with MaxInlineBytes in any base.
const maxLinkTextBytes = 16 * MaxInlineBytes

// scanProtobufLinks decodes block, which takes memory in proportion to its links.
func scanProtobufLinks(block []byte, visit func(cid.Cid)) error {
	builder := dagpb.Type.PBNode.NewBuilder()
	if err := dagpb.DecodeBytes(builder, block); err != nil {
		return err
	}
	for links := builder.Build().(dagpb.PBNode).FieldLinks().Iterator(); !links.Done(); {
		_, link := links.Next()
		visit(link.FieldHash().Link().(cidlink.Link).Cid)
	}
	return nil
}

// scanLeaf is the scanner of the codecs without links.
func scanLeaf([]byte, func(cid.Cid)) error { return nil }
