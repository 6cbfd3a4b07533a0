package tree

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

var errDifferent = errors.New("the local bytes differ")

// prefixMatcher compares a stored file with a local one, block by block.
type prefixMatcher struct {
	source Source
	local  io.Reader
	buffer bytes.Buffer
	// matchedBytes have been read from local, and are those of the stored file.
	matchedBytes int64
}

// measureMatchingPrefix returns how many bytes at the start of local are those of an entry of KindFile, in whole blocks.
// It compares a raw block by its hash, and so does not fetch it.
func (e Entry) measureMatchingPrefix(ctx context.Context, local io.Reader) (int64, error) {
	matcher := &prefixMatcher{source: e.source, local: local}
	err := matcher.matchEntry(ctx, e, 0)
	if errors.Is(err, errDifferent) {
		err = nil
	}
	return min(matcher.matchedBytes, e.Size), err
}

func (m *prefixMatcher) matchEntry(ctx context.Context, entry Entry, depth int) error {
	if raw, isRaw := entry.node.(*merkledag.RawNode); isRaw {
		return m.matchBytes(record.ComputeKey(raw.RawData()), uint64(entry.Size))
	}
	metadata, err := unixfs.ExtractFSNode(entry.node)
	links := entry.node.Links()
	if err != nil || entry.Kind != KindFile || depth > maxDepth || len(links) != metadata.NumChildren() {
		return errDifferent
	}
	if len(links) == 0 {
		return m.matchBytes(record.ComputeKey(metadata.Data()), uint64(len(metadata.Data())))
	}
	for index, link := range links {
		startBytes, size := m.matchedBytes, metadata.BlockSize(index)
		if err := m.matchLink(ctx, link.Cid, size, depth+1); err != nil {
			return err
		}
		// A seek follows the declared sizes. Empty blocks could be repeated without end.
		if size == 0 || uint64(m.matchedBytes-startBytes) != size {
			m.matchedBytes = startBytes
			return errDifferent
		}
	}
	return nil
}

func (m *prefixMatcher) matchLink(ctx context.Context, id cid.Cid, size uint64, depth int) error {
	if key, err := ExtractKey(id); err == nil && id.Type() == cid.Raw {
		return m.matchBytes(key, size)
	}
	child, err := m.source.Resolve(ctx, id)
	if err != nil {
		return err
	}
	return m.matchEntry(ctx, child, depth)
}

func (m *prefixMatcher) matchBytes(expected record.Key, size uint64) error {
	m.buffer.Reset()
	if _, err := m.buffer.ReadFrom(io.LimitReader(m.local, int64(min(size, record.MaxSize)))); err != nil {
		return err
	}
	if record.ComputeKey(m.buffer.Bytes()) != expected {
		return errDifferent
	}
	m.matchedBytes += int64(m.buffer.Len())
	return nil
}
