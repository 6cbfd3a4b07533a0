package p2p

import (
	"fmt"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// ParsePeer parses a multiaddress that ends in a peer ID, such as /ip4/192.0.2.1/tcp/4001/p2p/12D3KooW...
func ParsePeer(text string) (transport.Peer, error) {
	address, err := multiaddr.NewMultiaddr(strings.TrimSpace(text))
	if err != nil {
		return transport.Peer{}, fmt.Errorf("parse peer address %q: %w", text, err)
	}
	address, id := peer.SplitAddr(address)
	if id == "" || len(address) == 0 {
		return transport.Peer{}, fmt.Errorf("parse peer address %q: expected the form /ip4/HOST/tcp/PORT/p2p/ID", text)
	}
	key, err := extractPublicKey(id)
	if err != nil {
		return transport.Peer{}, fmt.Errorf("parse peer address %q: %w", text, err)
	}
	return transport.Peer{PublicKey: key, Addresses: []string{address.String()}}, nil
}

// FormatPeer returns each address of target in the form that ParsePeer accepts.
func FormatPeer(target transport.Peer) []string {
	texts := make([]string, len(target.Addresses))
	for index, address := range target.Addresses {
		texts[index] = address + "/p2p/" + derivePeerID(target.PublicKey).String()
	}
	return texts
}

func derivePeerID(key identity.PublicKey) peer.ID {
	// Both calls fail only for a key of the wrong length.
	publicKey, _ := crypto.UnmarshalEd25519PublicKey(key[:])
	id, _ := peer.IDFromPublicKey(publicKey)
	return id
}

func extractPublicKey(id peer.ID) (identity.PublicKey, error) {
	publicKey, err := id.ExtractPublicKey()
	if err != nil || publicKey.Type() != crypto.Ed25519 {
		return identity.PublicKey{}, fmt.Errorf("peer ID %s does not contain an Ed25519 key", id)
	}
	raw, err := publicKey.Raw()
	return identity.PublicKey(raw), err
}

// parseAddresses returns the valid multiaddresses among texts, and the error of the last invalid one.
func parseAddresses(texts []string) (addresses []multiaddr.Multiaddr, err error) {
	for _, text := range texts {
		if address, parseErr := multiaddr.NewMultiaddr(text); parseErr != nil {
			err = parseErr
		} else {
			addresses = append(addresses, address)
		}
	}
	return addresses, err
}

// selectAdvertisedAddresses returns those addresses that fit a member record, public ones first.
// It keeps loopback addresses only if there are no others.
func selectAdvertisedAddresses(addresses []multiaddr.Multiaddr) []string {
	var public, private, loopback []string
	for _, address := range slices.SortedFunc(slices.Values(addresses), multiaddr.Multiaddr.Compare) {
		switch text := address.String(); {
		case len(text) > identity.MaxAddressLength || manet.IsIP6LinkLocal(address):
		case manet.IsIPLoopback(address):
			loopback = append(loopback, text)
		case manet.IsPublicAddr(address):
			public = append(public, text)
		default:
			private = append(private, text)
		}
	}
	texts := slices.Concat(public, private)
	if len(texts) == 0 {
		texts = loopback
	}
	return texts[:min(len(texts), identity.MaxAddressCount)]
}

func isRelayAddress(address multiaddr.Multiaddr) bool {
	_, err := address.ValueForProtocol(multiaddr.P_CIRCUIT)
	return err == nil
}

func isPublicDirectAddress(address multiaddr.Multiaddr) bool {
	return len(address) > 0 && manet.IsPublicAddr(address) && !isRelayAddress(address)
}

func mayUseIPv4(address multiaddr.Multiaddr) bool {
	return address[0].Code() != multiaddr.P_IP6 && address[0].Code() != multiaddr.P_DNS6
}

// usesIPv4 is false for a /dns/ name, which may have only IPv6 addresses.
func usesIPv4(address multiaddr.Multiaddr) bool {
	return address[0].Code() == multiaddr.P_IP4 || address[0].Code() == multiaddr.P_DNS4
}

// extractRelayKey returns the key of the relay through which address leads.
func extractRelayKey(address multiaddr.Multiaddr) (key identity.PublicKey, isRelayed bool) {
	relayAddress, circuit := multiaddr.SplitFunc(address, func(component multiaddr.Component) bool { return component.Code() == multiaddr.P_CIRCUIT })
	_, id := peer.SplitAddr(relayAddress)
	key, err := extractPublicKey(id)
	return key, err == nil && len(circuit) > 0
}
