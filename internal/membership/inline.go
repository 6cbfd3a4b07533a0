package membership

import (
	"bytes"

	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// TryHandleHeartbeat answers a heartbeat that has a working disk and the member record that is in the table. That needs neither
// the disk, a signature check nor decoding. It returns false for any other, which HandleRequest must answer.
func (s *Service) TryHandleHeartbeat(sender identity.PublicKey, request transport.Message) (transport.Message, bool) {
	member, expected := s.getExpectedHeartbeat(sender)
	if member == nil || !bytes.Equal(request.Header, expected) {
		return transport.Message{}, false
	}
	return s.handleHeartbeat(sender, &wire.Heartbeat{Sender: *member}), true
}

// getExpectedHeartbeat returns the record of sender and its encoded heartbeat, or nil unless sender is present.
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
	return known.member, known.heartbeat
}
