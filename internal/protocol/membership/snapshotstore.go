package membership

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// snapshotStore keeps the node's latest snapshot in a file, and serves it to peers. Calls of load and save must not overlap.
type snapshotStore struct {
	file *statefile.File
	// header is that of the file, or nil.
	header atomic.Pointer[identity.SnapshotHeader]
}

// load returns nil for a missing file.
func (s *snapshotStore) load(authority identity.PublicKey) (*identity.Snapshot, error) {
	content, err := s.file.Read()
	if err != nil || content == nil {
		return nil, err
	}
	snapshot, err := identity.ParseSnapshot(content, authority)
	if err == nil {
		s.header.Store(new(snapshot.SnapshotHeader))
	}
	return snapshot, err
}

// save durably stores content, which has header. After an error the file has either that or the previous snapshot.
func (s *snapshotStore) save(header identity.SnapshotHeader, content []byte) error {
	err := s.file.ReplaceContent(content)
	if err == nil {
		s.header.Store(&header)
	}
	return err
}

// encodeHeader returns nil without a snapshot.
func (s *snapshotStore) encodeHeader() []byte {
	if header := s.header.Load(); header != nil {
		return header.Encode()
	}
	return nil
}

// handleGetSnapshot answers wire.MethodGetSnapshot.
func (s *snapshotStore) handleGetSnapshot(request *wire.GetSnapshot) transport.Message {
	file, err := s.file.Open()
	if err != nil {
		return wire.StatusNotHeld.NewReply()
	}
	page := make([]byte, wire.SnapshotPageSize)
	size, err := file.ReadAt(page, int64(request.Offset))
	_ = file.Close() // Nothing was written.
	if err != nil && !errors.Is(err, io.EOF) {
		return wire.StatusDiskFailed.NewReply()
	}
	return transport.Message{Kind: uint8(wire.StatusOK), Body: page[:size]}
}
