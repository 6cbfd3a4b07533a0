package tree

import (
	"github.com/ipfs/go-cid"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// decodedLinkBytes is the memory of a link beyond its encoded bytes: in its decoded block, and in a directory's list.
	decodedLinkBytes = 320
	// linksFieldNumber is that of PBNode.Links in dag-pb.
	linksFieldNumber = 2
)

// Budget bounds the memory of decoded blocks that have links. It must be safe for concurrent use.
type Budget interface {
	// ReserveDecoded is called before a block is decoded. Its error ends the read.
	ReserveDecoded(byteCount int) error
	ReleaseDecoded(byteCount int)
}

// Source supplies the blocks of a tree.
type Source struct {
	Fetch Fetch
	// Budget may be nil. Resolve releases what it reserves. What an open File or a list of links holds is the caller's to release.
	Budget Budget
}

// estimateDecodedBytes returns the memory that decoding the block takes, or 0 for a block without links, which takes about its own size.
func estimateDecodedBytes(id cid.Cid, block []byte) int {
	linkCount := 0
	for remainder := block; id.Type() == cid.DagProtobuf; {
		number, _, length := protowire.ConsumeField(remainder)
		if length < 0 { // The end of the block, or the defect at which the decoder stops too.
			break
		}
		if remainder = remainder[length:]; number == linksFieldNumber {
			linkCount++
		}
	}
	if linkCount == 0 {
		return 0
	}
	return 2*len(block) + linkCount*decodedLinkBytes
}

// reserveDecoded charges the decoded form of block to the source's budget.
func (s *blockService) reserveDecoded(id cid.Cid, block []byte) error {
	if s.source.Budget == nil {
		return nil
	}
	byteCount := estimateDecodedBytes(id, block)
	if byteCount == 0 {
		return nil
	}
	if err := s.source.Budget.ReserveDecoded(byteCount); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.decodedBytes += byteCount
	return nil
}

// releaseDecoded returns up to maxBytes of what reserveDecoded has charged.
func (s *blockService) releaseDecoded(maxBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if byteCount := min(maxBytes, s.decodedBytes); byteCount > 0 {
		s.decodedBytes -= byteCount
		s.source.Budget.ReleaseDecoded(byteCount)
	}
}
