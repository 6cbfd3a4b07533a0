package tree

import (
	"testing"
	"testing/synctest"

	"github.com/ipfs/go-cid"
)

func TestScansOfLargeBlocksAreLimited(t *testing.T) {
	earlier, id := runningScans, cid.MustParse("QmUNLLsPACCz1vLxQVkXqqLX5R1X345qqfHbsf67hvA3Nn")
	defer func() { runningScans = earlier }()
	for name, scan := range map[string]func([]byte){
		"estimateDecodedBytes": func(block []byte) { estimateDecodedBytes(id, block) },
		"decodeBlock":          func(block []byte) { _, _ = decodeBlock(id, block) },
		"checkBlockSizeCount":  func(block []byte) { _ = checkBlockSizeCount(block) },
	} {
		synctest.Test(t, func(t *testing.T) {
			runningScans = make(chan struct{}, 1)
			large, isDone := make([]byte, minLimitedScanBytes), false
			endScan := startScan(large)
			scan(large[1:])
			go func() { scan(large); isDone = true }()
			if synctest.Wait(); isDone {
				t.Errorf("%s has scanned %d bytes although the limit of scans was reached", name, len(large))
			}
			endScan()
		})
	}
}
