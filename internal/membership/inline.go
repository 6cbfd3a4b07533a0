package membership

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// TryHandleHeartbeat answers a heartbeat that has a working disk and the member record that is in the table. That needs neither
// the disk, a signature check nor decoding the record. It returns false for any other, which HandleRequest must answer.
func (s *Service) TryHandleHeartbeat(sender identity.PublicKey, request transport.Message) (transport.Message, bool) {
	member, expected := s.getExpectedHeartbeat(sender)
	var progressMark uint64
	if encodedMark, isExpected := bytes.CutPrefix(request.Header, expected); member == nil || !isExpected || cbor.Unmarshal(encodedMark, &progressMark) != nil {
		return transport.Message{}, false
	}
	return s.handleHeartbeat(sender, &wire.Heartbeat{Sender: *member, ProgressMark: progressMark}), true
}

// getExpectedHeartbeat returns the record of sender and its encoded heartbeat up to the progress mark, or nil unless sender is present.
func (s *Service) getExpectedHeartbeat(sender identity.PublicKey) (*identity.Member, []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, found := s.positions[sender]
	if !found || !s.entries[position].member.IsPresent() {
		return nil, nil
	}
	known := s.entries[position]
	if known.heartbeat == nil {
		known.heartbeat = wire.Encode(wire.MethodHeartbeat, &wire.Heartbeat{Sender: *known.member}).Header
	}
	return known.member, known.heartbeat[:len(known.heartbeat)-1] // A mark of zero is the last byte.
}
