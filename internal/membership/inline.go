package membership

import (
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/transport"
	"github.com/fenwick-commons/fenwick/internal/wire"
)

// TryHandleHeartbeat answers a heartbeat whose member record is already in the table, which needs neither the disk
// nor a signature check. It returns false for any other, which HandleRequest must answer.
func (s *Service) TryHandleHeartbeat(sender identity.PublicKey, request transport.Message) (transport.Message, bool) {
	header, err := wire.Decode[wire.Heartbeat](request)
	if err != nil {
		return transport.Message{}, false
	}
	if known := s.FindMember(header.Sender.Position()); known == nil || !known.IsPresent() || compareMembers(&header.Sender, known) != 0 {
		return transport.Message{}, false
	}
	return s.handleHeartbeat(sender, header), true
}
