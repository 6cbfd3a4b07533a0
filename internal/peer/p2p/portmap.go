package p2p

import (
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/multiformats/go-multiaddr"
)

const gatewaySearchInterval = time.Minute

// portMapper maps the listening ports by UPnP. libp2p's manager searches for a gateway only once, but the network or the router may come up later.
type portMapper struct {
	mutex      sync.Mutex
	manager    basichost.NATManager
	searchedAt instant
	isClosed   bool
}

// listMappings returns the external addresses of the listeners of swarm. The first call starts a search.
// While there is no mapping and isNeeded, a call after gatewaySearchInterval starts another.
func (m *portMapper) listMappings(swarm network.Network, isNeeded bool) (mapped []multiaddr.Multiaddr) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return nil
	}
	if m.manager != nil {
		for _, address := range swarm.ListenAddresses() {
			if mapping := m.manager.GetMapping(address); mapping != nil {
				mapped = append(mapped, mapping)
			}
		}
		if len(mapped) > 0 || !isNeeded || readClock()-m.searchedAt < gatewaySearchInterval {
			return mapped
		}
		_ = m.manager.Close() // It never fails.
	}
	m.manager, m.searchedAt = basichost.NewNATManager(swarm), readClock()
	return nil
}

// Close removes the mappings.
func (m *portMapper) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed = true; m.manager == nil {
		return nil
	}
	return m.manager.Close()
}
