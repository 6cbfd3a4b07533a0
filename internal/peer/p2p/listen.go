package p2p

import (
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
)

const (
	addressPollInterval = 5 * time.Second
	relistenInterval    = time.Second
)

// listen opens a listener on each of addresses, and again whenever it closes.
func (t *Transport) listen(addresses []multiaddr.Multiaddr) error {
	for _, address := range addresses {
		if err := t.swarm.AddListenAddr(address); err != nil {
			return fmt.Errorf("listen on %s: %w", address, err)
		}
	}
	t.swarm.Notify(&network.NotifyBundle{ListenCloseF: func(_ network.Network, address multiaddr.Multiaddr) { go t.restoreListener(address) }})
	return nil
}

// checkPortsAreFree fails if another process listens on one of addresses, which SO_REUSEPORT would otherwise let this one share.
func checkPortsAreFree(addresses []multiaddr.Multiaddr) error {
	for _, address := range addresses {
		listener, err := manet.Listen(address)
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("listen on %s: %w", address, err)
		}
	}
	return nil
}

// restoreListener replaces a listener that libp2p has closed, as it does after an accept has failed with ENOBUFS or ENOMEM.
func (t *Transport) restoreListener(address multiaddr.Multiaddr) {
	for waitUnlessDone(t.closed, relistenInterval) {
		err := t.swarm.AddListenAddr(address)
		if err == nil {
			t.logger.Warn("the listener for peers had failed, and is open again", "address", address)
			return
		}
		t.logger.Error("the listener for peers has failed, and cannot be opened again yet", "address", address, "error", err)
	}
}

// listInterfaceAddresses returns the listeners' addresses, with the present interfaces in place of an unspecified one. libp2p would cache them for a minute.
func (t *Transport) listInterfaceAddresses() []multiaddr.Multiaddr {
	addresses := slices.DeleteFunc(t.swarm.ListenAddresses(), isRelayAddress)
	if slices.ContainsFunc(addresses, manet.IsIPUnspecified) {
		addresses, _ = manet.ResolveUnspecifiedAddresses(addresses, nil) // It fails while no interface has an address.
	}
	return addresses
}

// GetAddresses returns the multiaddresses to advertise, public ones first, without a peer ID at the end.
func (t *Transport) GetAddresses() []string {
	if len(t.config.AdvertisedAddresses) > 0 {
		return slices.Clone(t.config.AdvertisedAddresses)
	}
	addresses := t.listInterfaceAddresses()
	if t.nat != nil {
		state := t.nat.getState()
		if state.isPrivate() && slices.ContainsFunc(state.advertised, isRelayAddress) {
			addresses = slices.DeleteFunc(addresses, manet.IsPublicAddr)
		}
		addresses = multiaddr.Unique(append(addresses, state.advertised...))
	}
	return selectAdvertisedAddresses(addresses)
}

// RestoreAddresses passes what the node advertised before its start. With NATTraversal, the public addresses among them
// stay in GetAddresses until dial-backs or relays replace them, and their relays are asked first.
func (t *Transport) RestoreAddresses(texts []string) {
	if t.nat != nil {
		addresses, _ := parseAddresses(texts)
		t.nat.changeState(func(state *reachability) { state.previous = multiaddr.FilterAddrs(addresses, manet.IsPublicAddr) })
	}
}

// reportAddresses passes on each new result of GetAddresses until the transport is closed.
func (t *Transport) reportAddresses() {
	var reported []string
	for {
		if addresses := t.GetAddresses(); len(addresses) > 0 && !slices.Equal(addresses, reported) && !t.isClosed() {
			reported = addresses
			t.logger.Info("addresses changed", "addresses", addresses)
			if t.config.OnAddressesChanged != nil {
				t.config.OnAddressesChanged(slices.Clone(addresses))
			}
		}
		select {
		case <-t.addressesChanged:
		case <-time.After(addressPollInterval):
		case <-t.closed:
			return
		}
	}
}
