package founderfile

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const pageTimeout = 30 * time.Second

// Server answers wire.MethodGetFounders.
type Server struct {
	Authority identity.PublicKey
	// Base is nil if the network file lists every founder.
	Base         *memberbase.Base
	IsKeyRevoked func(identity.PublicKey) bool
}

// HandleGetFounders serves only admitted keys, because anyone else could use it to fill the node's uplink.
func (s Server) HandleGetFounders(sender identity.PublicKey, request *wire.GetFounders) transport.Message {
	if s.Base == nil {
		return wire.StatusNotHeld.NewReply()
	}
	if request.Certificate.PublicKey != sender || s.IsKeyRevoked(sender) || request.Certificate.Verify(s.Authority) != nil {
		return wire.StatusUnknownPeer.NewReply()
	}
	return transport.Message{Kind: uint8(wire.StatusOK), Body: s.Base.CopyPage(request.Offset, wire.FoundersPageSize)}
}

// fetchBase asks every source at once for the empty page after the base, since most may have left. It then downloads from
// one at a time, in the order of their replies.
func fetchBase(ctx context.Context, config Config) (*memberbase.Base, error) {
	type probe struct {
		source transport.Peer
		err    error
	}
	sources := listSources(config)
	probes := make(chan probe, len(sources))
	for _, source := range sources {
		go func() {
			_, err := fetchPage(ctx, config, source, config.Network.FoundersBase.SizeBytes)
			probes <- probe{source, err}
		}()
	}
	var last probe
	for range sources {
		if last = <-probes; last.err != nil {
			continue
		}
		base, err := downloadBase(ctx, config, last.source)
		if last.err = err; err == nil {
			return base, nil
		}
		config.Logger.Warn("cannot get the founders' file from a member", "peer", last.source.PublicKey, "error", err)
	}
	return nil, fmt.Errorf("none of %d members has supplied it; the last was %s: %w", len(sources), last.source.PublicKey, last.err)
}

// listSources returns the contacts and the listed founders, except the node itself. Each has all of its known addresses.
func listSources(config Config) (sources []transport.Peer) {
	addSource := func(source transport.Peer) {
		if index := slices.IndexFunc(sources, func(other transport.Peer) bool { return other.PublicKey == source.PublicKey }); index >= 0 {
			sources[index].Addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(sources[index].Addresses, source.Addresses))))
		} else if source.PublicKey != config.Certificate.PublicKey {
			sources = append(sources, source)
		}
	}
	for _, contact := range config.Contacts {
		addSource(contact)
	}
	for _, founder := range config.Network.Founders {
		addSource(transport.Peer{PublicKey: founder.Certificate.PublicKey, Addresses: founder.Addresses})
	}
	return sources
}

// downloadBase requires full pages, so a source cannot prolong the download by short ones.
func downloadBase(ctx context.Context, config Config, source transport.Peer) (*memberbase.Base, error) {
	named := config.Network.FoundersBase
	content := make([]byte, 0, named.SizeBytes)
	for len(content) < cap(content) {
		page, err := fetchPage(ctx, config, source, uint32(len(content)))
		if err != nil {
			return nil, err
		}
		if expectedSize := min(wire.FoundersPageSize, cap(content)-len(content)); len(page) != expectedSize {
			return nil, fmt.Errorf("page at offset %d has %d bytes, expected %d", len(content), len(page), expectedSize)
		}
		content = append(content, page...)
	}
	return memberbase.Open(content, memberbase.Hash(named.SHA256), nil)
}

func fetchPage(ctx context.Context, config Config, source transport.Peer, offset uint32) ([]byte, error) {
	request := wire.Encode(wire.MethodGetFounders, &wire.GetFounders{Certificate: config.Certificate, Offset: offset})
	reply, err := wire.Call(ctx, config.Transport, source, transport.ClassHandoff, request, pageTimeout)
	return reply.Body, err
}
