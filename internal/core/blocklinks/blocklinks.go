// Package blocklinks finds the records that an IPLD block links to. The readers of trees and the verifier of receipts share it.
package blocklinks

import (
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// ErrInvalid reports a CID or a block that is malformed, unsupported or past a limit.
var ErrInvalid = errors.New("invalid tree")

// MaxInlineBytes is the limit of IPFS for a block inside its CID.
const MaxInlineBytes = 128

// ExtractKey returns the key of the record that holds the block with id.
func ExtractKey(id cid.Cid) (key record.Key, err error) {
	if prefix := id.Prefix(); !id.Defined() || prefix.MhType != multihash.SHA2_256 || prefix.MhLength != record.KeySize {
		return key, fmt.Errorf("%w: CID %s does not use a full SHA-256 digest", ErrInvalid, id)
	}
	copy(key[:], id.KeyString()[id.ByteLen()-record.KeySize:]) // Every CID ends with its digest.
	return key, nil
}

// GetInlineBlock returns the block that id contains, if it uses the identity hash. Such a block is no record.
func GetInlineBlock(id cid.Cid) (data []byte, isInline bool) {
	if prefix := id.Prefix(); prefix.MhType != multihash.IDENTITY || prefix.MhLength > MaxInlineBytes {
		return nil, false
	}
	hash, err := multihash.Decode(id.Hash())
	if err != nil {
		return nil, false
	}
	return hash.Digest, true
}

// ScanLinks passes the links of the block data, which need not be UnixFS, to visit in the order of its encoding.
func ScanLinks(codec uint64, data []byte, visit func(cid.Cid)) error {
	if scan := scannerByCodec[codec]; scan != nil {
		return scan(data, visit)
	}
	return fmt.Errorf("codec is %#x, expected raw, dag-pb, dag-cbor or dag-json", codec)
}

// ListChildren returns the CIDs of the records that the block id with the hash-verified content data links to, in order.
func ListChildren(id cid.Cid, data []byte) ([]cid.Cid, error) {
	var links []cid.Cid
	if err := ScanLinks(id.Type(), data, func(link cid.Cid) { links = append(links, link) }); err != nil {
		return nil, fmt.Errorf("%w: decode block %s: %w", ErrInvalid, id, err)
	}
	return ExpandInline(links)
}

// ExpandInline returns the CIDs of the records that ids stand for. A block that its CID contains is no record, and stands for its own children.
func ExpandInline(ids []cid.Cid) ([]cid.Cid, error) {
	records := make([]cid.Cid, 0, len(ids))
	for _, id := range ids {
		data, isInline := GetInlineBlock(id)
		if !isInline {
			records = append(records, id)
			continue
		}
		children, err := ListChildren(id, data)
		if err != nil {
			return nil, err
		}
		records = append(records, children...)
	}
	return records, nil
}
