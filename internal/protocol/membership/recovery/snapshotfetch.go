package recovery

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
)

// snapshotRetryDelay limits the downloads of a node that cannot save a snapshot, or to which a member lies about its generation.
const snapshotRetryDelay = time.Second

// SnapshotFetcher downloads snapshots from the peers that claim a later generation, from one at a time.
type SnapshotFetcher struct {
	client *memberrpc.Client
	// getGeneration and applySnapshot are those of the node for which it downloads.
	getGeneration func() identity.Generation
	applySnapshot func(content []byte) error

	mutex sync.Mutex // protects sources
	// sources has the peers to ask. A task runs while it is not empty, and is asking the first.
	sources []*identity.Member
}

// NewSnapshotFetcher returns an idle SnapshotFetcher.
func NewSnapshotFetcher(client *memberrpc.Client, getGeneration func() identity.Generation, applySnapshot func(content []byte) error) *SnapshotFetcher {
	return &SnapshotFetcher{client: client, getGeneration: getGeneration, applySnapshot: applySnapshot}
}

// AddSource queues a download from peer. It never blocks.
func (f *SnapshotFetcher) AddSource(peer *identity.Member) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isPeer := func(source *identity.Member) bool { return source.Certificate.PublicKey == peer.Certificate.PublicKey }
	if len(f.sources) == quorum.PanelSize || slices.ContainsFunc(f.sources, isPeer) {
		return
	}
	f.sources = append(f.sources, peer)
	if len(f.sources) == 1 {
		f.client.Runtime.Go(func() { f.run(peer) })
	}
}

func (f *SnapshotFetcher) run(peer *identity.Member) {
	for ; peer != nil; peer = f.advanceSource() {
		if err := f.fetchSnapshot(peer); err != nil {
			f.client.Logger.Warn("cannot get the snapshot of a later generation", "peer", peer.Certificate.PublicKey, "error", err)
			sched.Sleep(f.client.Runtime, snapshotRetryDelay)
		}
	}
}

// advanceSource removes the first source, and returns the next one or nil.
func (f *SnapshotFetcher) advanceSource() *identity.Member {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sources = f.sources[1:]
	if len(f.sources) == 0 {
		return nil
	}
	return f.sources[0]
}

// fetchSnapshot applies the snapshot of peer, unless the node is in that generation or a later one.
func (f *SnapshotFetcher) fetchSnapshot(peer *identity.Member) error {
	content, err := f.appendPage(nil, peer)
	if err != nil {
		return err
	}
	header, err := identity.ParseSnapshotHeader(content, f.client.Network.Authority)
	if err != nil || header.Generation <= f.getGeneration() {
		return err
	}
	for range (header.GetSnapshotSize() - 1) / wire.SnapshotPageSize {
		if content, err = f.appendPage(content, peer); err != nil {
			return err
		}
	}
	return f.applySnapshot(content)
}

// appendPage appends the next page of the snapshot of peer to content.
func (f *SnapshotFetcher) appendPage(content []byte, peer *identity.Member) ([]byte, error) {
	request := wire.Encode(wire.MethodGetSnapshot, &wire.GetSnapshot{Offset: uint32(len(content))})
	reply := f.client.Call(peer, transport.ClassControl, request, memberrpc.Timeout)
	if reply.GetStatus() != wire.StatusOK || len(reply.Body) > wire.SnapshotPageSize {
		return nil, fmt.Errorf("page at offset %d has status %q and %d bytes", len(content), reply.GetStatus(), len(reply.Body))
	}
	return append(content, reply.Body...), nil
}
