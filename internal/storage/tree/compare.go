package tree

import (
	"bytes"
	"context"
	"errors"
	"io"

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
	// overheadBytes is as in checkFileLimits.
	overheadBytes int64
}

// measureMatchingPrefix returns how many bytes at the start of local are those of an entry of KindFile, in whole blocks.
// It compares a raw block by its hash, and so does not fetch it.
func (e Entry) measureMatchingPrefix(ctx context.Context, local io.Reader) (int64, error) {
	matcher := &prefixMatcher{source: e.source, local: local}
	err := matcher.matchBlock(ctx, fileChild{e.CID, e.Size}, e.node.RawData(), 0)
	if errors.Is(err, errDifferent) {
		err = nil
	}
	return min(matcher.matchedBytes, e.Size), err
}

func (m *prefixMatcher) matchBlock(ctx context.Context, child fileChild, block []byte, depth int) error {
	node, err := decodeSequentialFileNode(child.id, block)
	if err == nil {
		err = child.checkSize(node.size)
	}
	m.overheadBytes += getOverheadBytes(len(block), len(node.data))
	if err != nil || depth > maxDepth || checkFileLimits(child.id, 0, m.overheadBytes) != nil {
		return errDifferent
	}
	err = m.matchBytes(record.ComputeKey(node.data), int64(len(node.data)))
	for index := 0; index < len(node.children) && err == nil; index++ {
		err = m.matchLink(ctx, node.children[index], depth+1)
	}
	return err
}

func (m *prefixMatcher) matchLink(ctx context.Context, child fileChild, depth int) error {
	if key, err := ExtractKey(child.id); err == nil && child.id.Type() == cid.Raw && child.size != unknownSize {
		err := m.matchBytes(key, child.size)
		m.overheadBytes += getOverheadBytes(m.buffer.Len(), m.buffer.Len())
		return err
	}
	block, err := m.source.fetchBlock(ctx, child.id)
	if err != nil {
		return err
	}
	return m.matchBlock(ctx, child, block, depth)
}

func (m *prefixMatcher) matchBytes(expected record.Key, size int64) error {
	m.buffer.Reset()
	if _, err := m.buffer.ReadFrom(io.LimitReader(m.local, min(size, record.MaxSize))); err != nil {
		return err
	}
	if int64(m.buffer.Len()) != size || record.ComputeKey(m.buffer.Bytes()) != expected {
		return errDifferent
	}
	m.matchedBytes += int64(m.buffer.Len())
	return nil
}
