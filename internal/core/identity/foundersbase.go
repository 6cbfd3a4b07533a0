package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const foundersBaseDomain = "fenwick founders base v1\x00"

// FoundersBase names the file that has the record of every founder, in the format of package memberbase.
type FoundersBase struct {
	SHA256       record.Key `json:"sha256"`
	SizeBytes    uint32     `json:"size_bytes"`
	FounderCount uint32     `json:"founder_count"`
	// Signature is the authority's, over the other fields and Network.Founders.
	Signature Signature `json:"signature"`
}

// SignFoundersBase makes n name base, whose records the caller has verified. Founders must be those that the file is to list.
func (n *Network) SignFoundersBase(authority PrivateKey, base FoundersBase) {
	n.Version, n.FoundersSignature, n.FoundersBase = foundersBaseVersion, nil, &base
	base.Signature = authority.Sign(n.buildFoundersBaseMessage())
}

func (n *Network) buildFoundersBaseMessage() []byte {
	base := n.FoundersBase
	sizes := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, base.SizeBytes), base.FounderCount)
	return slices.Concat([]byte(foundersBaseDomain), base.SHA256[:], sizes, codec.Encode(&n.Founders))
}

// verifyFoundersBase has no fallback to the signatures of the listed records, which say nothing about the other founders.
func (n *Network) verifyFoundersBase() error {
	if !n.Authority.Verify(n.buildFoundersBaseMessage(), n.FoundersBase.Signature) {
		return errors.New("network file: founders and founders_base are not as the authority signed them; get an unedited copy of the file")
	}
	return nil
}

// checkFoundersBaseVersion keeps a file that lists only some founders from passing for one that lists all, in any release.
func (n *Network) checkFoundersBaseVersion() error {
	if hasBase := n.FoundersBase != nil; hasBase != (n.Version == foundersBaseVersion) {
		return fmt.Errorf("network file has format version %d, but founders_base is in every file of version %d and in no other; get an unedited copy of the file",
			n.Version, foundersBaseVersion)
	}
	return nil
}
