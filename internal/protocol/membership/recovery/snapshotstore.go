package recovery

import (
	"errors"
	"io"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
)

// SnapshotStore keeps the node's latest snapshot in a file, and serves it to peers. Calls of Load and Save must not overlap.
type SnapshotStore struct {
	file *statefile.File
	// header is that of the file, or nil.
	header atomic.Pointer[identity.SnapshotHeader]
}

// NewSnapshotStore returns the store of file.
func NewSnapshotStore(file *statefile.File) *SnapshotStore { return &SnapshotStore{file: file} }

// Has reports whether the stored snapshot is that with header.
func (s *SnapshotStore) Has(header identity.SnapshotHeader) bool {
	saved := s.header.Load()
	return saved != nil && *saved == header
}

// Load returns nil for a missing file.
func (s *SnapshotStore) Load(authority identity.PublicKey) (*identity.Snapshot, error) {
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

// Save durably stores content, which has header. After an error the file has either that or the previous snapshot.
func (s *SnapshotStore) Save(header identity.SnapshotHeader, content []byte) error {
	err := s.file.ReplaceContent(content)
	if err == nil {
		s.header.Store(&header)
	}
	return err
}

// EncodeHeader returns nil without a snapshot.
func (s *SnapshotStore) EncodeHeader() []byte {
	if header := s.header.Load(); header != nil {
		return header.Encode()
	}
	return nil
}

// HandleGetSnapshot answers wire.MethodGetSnapshot.
func (s *SnapshotStore) HandleGetSnapshot(request *wire.GetSnapshot) transport.Message {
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
