package daemon

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/partition"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/node"
)

// link joins the transport to the node that starts after it: members go to the transport, and addresses to the node.
type link struct {
	transport *p2p.Transport
	node      atomic.Pointer[node.Node]
	// publishMutex keeps older addresses from overwriting newer ones.
	publishMutex sync.Mutex
}

func startLink(directory *datadir.Directory, config datadir.Config, credentials datadir.Credentials, logger *slog.Logger) (*link, error) {
	l := &link{}
	var err error
	if l.transport, err = p2p.New(p2p.Config{
		Key: credentials.Key, Network: credentials.Network.Authority, ListenAddresses: config.Peers.Listen, AdvertisedAddresses: config.Peers.Advertise,
		MaxConnections: config.Peers.MaxConnections, UploadBytesPerSecond: int64(config.Peers.UploadLimit),
		NATTraversal: config.Peers.NATTraversal, ListPeers: l.listPeers, ListPeerChanges: l.listPeerChanges, FindPeerAddresses: l.findPeerAddresses,
		OnAddressesChanged: func([]string) { l.publishAddresses() },
		GetNeighbors:       l.getNeighbors, IsMember: l.isMember, Logger: logger,
		IsHeartbeat: func(kind uint8) bool { return wire.Method(kind) == wire.MethodHeartbeat },
	}); err != nil {
		return nil, fmt.Errorf("peers.listen: %w", err)
	}
	if config.Debug.PartitionFile != "" {
		filter, err := partition.OpenFilter(directory.GetPath(config.Debug.PartitionFile), credentials.Certificate.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("debug.partition_file: %w", err)
		}
		l.transport.SetFilter(filter.CheckLink)
	}
	return l, nil
}

// getStartAddresses returns none if the transport needs those in the node's saved record, which then stay published until attachNode.
func (l *link) getStartAddresses(config datadir.PeersConfig) []string {
	if config.NATTraversal && len(config.Advertise) == 0 {
		return nil
	}
	return l.transport.GetAddresses()
}

func (l *link) attachNode(running *node.Node) {
	l.publishMutex.Lock()
	defer l.publishMutex.Unlock()
	l.node.Store(running)
	l.transport.RestoreAddresses(running.GetAddresses())
	running.SetAddresses(l.transport.GetAddresses())
}

func (l *link) publishAddresses() {
	l.publishMutex.Lock()
	defer l.publishMutex.Unlock()
	if running := l.node.Load(); running != nil {
		running.SetAddresses(l.transport.GetAddresses())
	}
}

func (l *link) getNeighbors() map[identity.PublicKey]bool {
	if running := l.node.Load(); running != nil {
		return running.GetNeighbors()
	}
	return nil
}

func (l *link) isMember(key identity.PublicKey) bool {
	running := l.node.Load()
	return running != nil && running.IsMember(key)
}

func (l *link) listPeers(yield func(transport.Peer) bool) {
	if running := l.node.Load(); running != nil {
		running.IteratePeers()(yield)
	}
}

func (l *link) findPeerAddresses(key identity.PublicKey) []string {
	if running := l.node.Load(); running != nil {
		return running.FindPeerAddresses(key)
	}
	return nil
}

func (l *link) listPeerChanges() (transport.PeerChanges, bool) {
	if running := l.node.Load(); running != nil {
		return running.ListPeerChanges()
	}
	return transport.PeerChanges{}, false
}

func parseBootstrapPeers(texts []string) ([]transport.Peer, error) {
	peers := make([]transport.Peer, len(texts))
	for index, text := range texts {
		var err error
		if peers[index], err = p2p.ParsePeer(text); err != nil {
			return nil, fmt.Errorf("peers.bootstrap: %w", err)
		}
	}
	return peers, nil
}
