package tree

import (
	"context"
	"iter"
	"math"
	"runtime"

	"github.com/ipfs/go-cid"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	// decodedLinkBytes is the memory of a link beyond its encoded bytes: in its decoded block, and in a directory's list.
	decodedLinkBytes = 320
	// The numbers of PBNode.Data, PBNode.Links, PBLink.Hash and PBLink.Name in dag-pb.
	dataFieldNumber, linksFieldNumber, hashFieldNumber, nameFieldNumber = 1, 2, 1, 2
)

// The limits of Source.FetchSmall, which together bound its memory.
const (
	SmallBlockBytes       = 64 << 10
	SmallFetchConcurrency = 1024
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
	// FetchSmall may be nil. It is Fetch for SmallFetchConcurrency concurrent calls, and returns false if the caller must use Fetch,
	// as for any block above SmallBlockBytes.
	FetchSmall func(context.Context, record.Key) ([]byte, bool)
	// Budget may be nil. Resolve releases what it reserves. What an open File or a list of links holds is the caller's to release.
	Budget Budget
	// LimitReadAhead may be nil. A File or a CAR calls it between blocks, with the number that it has read ahead and holds.
	// It returns how many that may be, which is at least 1.
	LimitReadAhead func(aheadCount int) (maxCount int)
	// CheckBlock, unless nil, is called before each block is read, also one that its CID contains. Its error ends the read.
	CheckBlock func(cid.Cid) error
	// CheckPath, unless nil, is called with the path from the root of each entry of which a CAR file has a block. Its error ends the file.
	CheckPath func(path string) error

	// prefetcher, unless nil, is asked first for a block that is not raw.
	prefetcher *prefetcher
	// observeBlock, unless nil, receives each block that Resolve reads. Its error ends the read.
	observeBlock func(cid.Cid, []byte) error
}

func (s Source) reserveBytes(byteCount int) error {
	if s.Budget == nil || byteCount == 0 {
		return nil
	}
	return s.Budget.ReserveDecoded(byteCount)
}

func (s Source) releaseBytes(byteCount int) {
	if s.Budget != nil && byteCount > 0 {
		s.Budget.ReleaseDecoded(byteCount)
	}
}

func (s Source) limitReadAhead(aheadCount int) (maxCount int) {
	if s.LimitReadAhead == nil {
		return math.MaxInt
	}
	return s.LimitReadAhead(aheadCount)
}

func (s Source) fetchSmall(ctx context.Context, id cid.Cid) ([]byte, bool) {
	key, err := ExtractKey(id)
	if err != nil || s.FetchSmall == nil {
		return nil, false
	}
	return s.FetchSmall(ctx, key)
}

// minLimitedScanBytes is the size from which a scan of a block can take 0.1 ms.
const minLimitedScanBytes = 16 << 10

// runningScans has an element for each scan of a large block in progress. They take at most half of the processors,
// because every other goroutine of the process would otherwise wait behind them.
var runningScans = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// startScan waits for a turn to scan block. Until endScan, the caller must neither block nor start another.
func startScan(block []byte) (endScan func()) {
	if len(block) < minLimitedScanBytes {
		return func() {}
	}
	runningScans <- struct{}{}
	return func() { <-runningScans }
}

// estimateDecodedBytes returns the memory that decoding the block takes, or 0 for a block without links, which takes about its own size.
func estimateDecodedBytes(id cid.Cid, block []byte) int {
	linkCount := 0
	if id.Type() == cid.DagProtobuf {
		defer startScan(block)()
		for range iterateProtobufFields(block, linksFieldNumber) {
			linkCount++
		}
	}
	if linkCount == 0 {
		return 0
	}
	return 2*len(block) + linkCount*decodedLinkBytes
}

// findProtobufData returns the field Data of a dag-pb block without decoding its links, or nil.
func findProtobufData(block []byte) []byte { return findProtobufField(block, dataFieldNumber) }

func findProtobufField(message []byte, fieldNumber protowire.Number) []byte {
	for value := range iterateProtobufFields(message, fieldNumber) {
		return value
	}
	return nil
}

// iterateProtobufFields yields the bytes of each field of message that has fieldNumber. It stops at a defect, as the decoder does.
func iterateProtobufFields(message []byte, fieldNumber protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for remainder := message; ; {
			number, fieldType, length := protowire.ConsumeField(remainder)
			if length < 0 {
				return
			}
			if number == fieldNumber && fieldType == protowire.BytesType {
				_, _, tagLength := protowire.ConsumeTag(remainder)
				if value, _ := protowire.ConsumeBytes(remainder[tagLength:]); !yield(value) {
					return
				}
			}
			remainder = remainder[length:]
		}
	}
}

// reserveDecoded charges the decoded form of block to the source's budget.
func (s *blockService) reserveDecoded(id cid.Cid, block []byte) error {
	if s.source.Budget == nil {
		return nil
	}
	byteCount := estimateDecodedBytes(id, block)
	if s.isListing {
		byteCount = max(byteCount, 2*len(block))
	}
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
