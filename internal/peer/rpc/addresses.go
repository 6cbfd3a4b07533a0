package rpc

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// SetStableAddresses makes the client dial each founder at the addresses of its first record too, whatever its later records say. It must precede every request.
// They are how the members find each other after all of their own addresses have changed.
func (c *Client) SetStableAddresses(findFounder func(identity.PublicKey) *identity.Member) {
	c.findFounder = findFounder
}

// listAddresses returns the addresses of peer's record, followed by its other stable ones.
func (c *Client) listAddresses(peer *identity.Member) []string {
	addresses := slices.Clip(peer.Addresses)
	if c.findFounder == nil || peer.Incarnation == 0 && peer.IsFounderRecord() { // A lookup decodes that same record.
		return addresses
	}
	founder := c.findFounder(peer.Certificate.PublicKey)
	if founder == nil {
		return addresses
	}
	for _, address := range founder.Addresses {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
