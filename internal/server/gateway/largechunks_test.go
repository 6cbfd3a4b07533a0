package gateway

import (
	"testing"

	ipld "github.com/ipfs/go-ipld-format"

	"github.com/fenwick-commons/fenwick/internal/testing/fakenode"
)

// A response that has started can only wait for more memory, and is closed after blockRetryTimeout.
func TestFileReservesItsReadAheadBeforeItsFirstByte(t *testing.T) {
	const chunkBytes, chunkCount = 1 << 20, 2 * readAheadCount
	node := fakenode.New()
	var chunks []ipld.Link
	for index := range chunkCount {
		chunks = append(chunks, storeChunk(node, index, chunkBytes))
	}
	g, target, reservedBytes := New(Config{Node: node}), "/ipfs/"+storeFileNode(node, chunks...).Cid.String(), 0
	body := downloadBody(t.Context(), g, target, func() { reservedBytes = getUsedBytes(g) })
	if expected := (readAheadCount + 2) * chunkBytes; len(body) != chunkCount*chunkBytes || reservedBytes < expected {
		t.Errorf("a response of %d bytes held %d bytes at its first write, expected at least %d", len(body), reservedBytes, expected)
	}
}
