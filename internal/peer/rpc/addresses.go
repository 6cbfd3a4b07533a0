package rpc

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// SetStableAddresses makes the client dial each of members at these addresses too, whatever its later records say. It must precede every request.
// They are how the members find each other after all of their own addresses have changed.
func (c *Client) SetStableAddresses(members []identity.Member) {
	c.stableAddresses = make(map[identity.PublicKey][]string, len(members))
	for index := range members {
		c.stableAddresses[members[index].Certificate.PublicKey] = members[index].Addresses
	}
}

// listAddresses returns the addresses of peer's record, followed by its other stable ones.
func (c *Client) listAddresses(peer *identity.Member) []string {
	addresses := slices.Clip(peer.Addresses)
	for _, address := range c.stableAddresses[peer.Certificate.PublicKey] {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
