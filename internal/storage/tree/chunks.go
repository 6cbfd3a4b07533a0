package tree

import (
	"io"

	chunker "github.com/ipfs/boxo/chunker"
	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/go-cid"
)

// hashAheadCount is the number of a file's chunks that are hashed concurrently.
const hashAheadCount = 8

// chunkHasher is a chunker.Splitter that hashes chunks ahead of boxo's layout, which would hash one at a time.
type chunkHasher struct {
	chunker.Splitter
	// ahead has the chunks that NextBytes has not returned, and err what has ended them.
	ahead []hashedChunk
	err   error
	// latest is the last result of NextBytes.
	latest hashedChunk
}

type hashedChunk struct {
	data []byte
	id   chan cid.Cid
}

func newChunkHasher(content io.Reader) *chunkHasher {
	return &chunkHasher{Splitter: chunker.NewSizeSplitter(content, ChunkBytes)}
}

func (h *chunkHasher) NextBytes() ([]byte, error) {
	for h.err == nil && len(h.ahead) < hashAheadCount {
		chunk := hashedChunk{id: make(chan cid.Cid, 1)}
		if chunk.data, h.err = h.Splitter.NextBytes(); h.err == nil {
			h.ahead = append(h.ahead, chunk)
			go func() { chunk.id <- merkledag.NewRawNode(chunk.data).Cid() }()
		}
	}
	if len(h.ahead) == 0 {
		return nil, h.err
	}
	h.latest, h.ahead = h.ahead[0], h.ahead[1:]
	return h.latest.data, nil
}

// chunkCIDBuilder is a cid.Builder that takes the CID of the latest chunk from hasher, and computes any other.
type chunkCIDBuilder struct {
	cid.Builder
	hasher *chunkHasher
}

func (b chunkCIDBuilder) WithCodec(codec uint64) cid.Builder {
	return chunkCIDBuilder{b.Builder.WithCodec(codec), b.hasher}
}

func (b chunkCIDBuilder) Sum(data []byte) (cid.Cid, error) {
	latest := b.hasher.latest
	if b.GetCodec() != cid.Raw || len(data) == 0 || len(data) != len(latest.data) || &data[0] != &latest.data[0] {
		return b.Builder.Sum(data)
	}
	b.hasher.latest = hashedChunk{}
	return <-latest.id, nil
}
