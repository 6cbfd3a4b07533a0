package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// Both sides of a partition may hold leases, and neither may have a current address of the other at the heal. If one side is revoked,
// it then acknowledges writes that the network never gets. A bootstrap peer can have an address that the table lacks.

// probeBootstrapPeers exchanges tables with each bootstrap peer that may be on another side. It never blocks.
// Without a lease, syncWithAnyMember dials them.
func (s *Service) probeBootstrapPeers() {
	if !s.hasLease() {
		return
	}
	s.mutex.RLock()
	isReachingPanel := s.leases.holder.IsReachingPanel(s.runtime.Now())
	s.mutex.RUnlock()
	for _, peer := range s.bootstrap {
		publicKey := peer.Certificate.PublicKey
		if publicKey == s.key.Public() || s.IsKeyRevoked(publicKey) || !mayBeOnAnotherSide(s.FindSender(publicKey), isReachingPanel && !s.client.GetHealth(peer).IsStalled) {
			continue
		}
		s.runtime.Go(func() {
			// An exchange that has to dial would be shared with one that dials the addresses of the table.
			if s.client.Call(peer, transport.ClassControl, wire.MethodPing.NewRequest(), controlTimeout).GetStatus() == wire.StatusOK {
				s.SyncTable(peer)
			}
		})
	}
}

// mayBeOnAnotherSide reports whether a bootstrap peer with the record known, or with none, needs a probe. isResponsive means that neither
// the peer nor most of the panel is silent. Such a member needs none, so one that every node has as its bootstrap peer gets no extra load.
func mayBeOnAnotherSide(known *identity.Member, isResponsive bool) bool {
	return known == nil || len(known.Evictions) > 0 || known.IsPresent() && !isResponsive
}
