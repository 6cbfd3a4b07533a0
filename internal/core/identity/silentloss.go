package identity

import (
	"bytes"
	"compress/zlib"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// KindSilentLoss is the statement of a SilentLoss. Its subject is the SHA-256 of its body, so none supersedes another.
const KindSilentLoss StatementKind = 17

// UnlistedPosition stands for the members that a snapshot with MayOmitMembers lacks. No certificate has it.
var UnlistedPosition = placement.Position(sha256.Sum256([]byte("fenwick unlisted members v1")))

// ListPositions returns those of the founders and the others, in ascending order.
func (b *SnapshotBody) ListPositions() []placement.Position {
	positions := append(make([]placement.Position, 0, len(b.Others)+len(b.Founders)), b.Others...)
	for index := range b.Founders {
		positions = append(positions, b.Founders[index].Record.Position())
	}
	slices.SortFunc(positions, placement.Position.Compare)
	return positions
}

// SilentLoss is the authority's declaration that members which were silent in a recovery have no copies from before it that count.
// It revokes nothing: their signatures stay valid, and they can join again.
type SilentLoss struct {
	// Indexes refer to SnapshotBody.ListPositions. The index after the last position stands for UnlistedPosition.
	Indexes []int
}

// Sign returns the statement of l for the snapshot with header. Its body is the snapshot's digest and a bitmap in the zlib format.
func (l SilentLoss) Sign(authority PrivateKey, header *SnapshotHeader) Statement {
	var bitmap []byte
	for _, index := range l.Indexes {
		bitmap = append(bitmap, make([]byte, max(index/8+1-len(bitmap), 0))...)
		bitmap[index/8] |= 1 << (index % 8)
	}
	body := bytes.NewBuffer(slices.Clone(header.BodyDigest[:]))
	writer := zlib.NewWriter(body)
	_, _ = writer.Write(bitmap) // A bytes.Buffer returns no error.
	_ = writer.Close()
	return NewRootIssuer(authority).SignStatement(KindSilentLoss, sha256.Sum256(body.Bytes()), uint64(header.Generation), body.Bytes())
}

// ParseSilentLoss returns the content of a verified statement of KindSilentLoss, with ascending indexes of at most positionCount.
// The result is empty unless the statement is for the snapshot with header.
func ParseSilentLoss(statement *Statement, header *SnapshotHeader, positionCount int) (loss SilentLoss, _ error) {
	compressed, isForSnapshot := bytes.CutPrefix(statement.Body, header.BodyDigest[:])
	if !isForSnapshot || statement.Sequence != uint64(header.Generation) {
		return loss, nil
	}
	var bitmap []byte
	reader, err := zlib.NewReader(bytes.NewReader(compressed))
	if err == nil {
		bitmap, err = io.ReadAll(io.LimitReader(reader, int64(positionCount/8+1)))
	}
	if err != nil {
		return loss, fmt.Errorf("%w: the bitmap of kind %d: %w", ErrInvalidStatement, statement.Kind, err)
	}
	for index := range min(8*len(bitmap), positionCount+1) {
		if bitmap[index/8]&(1<<(index%8)) != 0 {
			loss.Indexes = append(loss.Indexes, index)
		}
	}
	return loss, nil
}
