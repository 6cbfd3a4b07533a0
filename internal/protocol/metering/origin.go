package metering

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// Holders get a forwarded record from the forwarder, so they need a signature to charge it to its uploader instead.
const originDomain = "fenwick upload origin v1\x00"

// SignOrigin returns the wire.Write.Origin for one of forwarders, or nil if neither they nor this node have an allowance.
func (e *Entry) SignOrigin(key record.Key, forwarders []*identity.Member) *wire.Origin {
	if e.allowanceBytes == 0 && !slices.ContainsFunc(forwarders, isLimited) {
		return nil
	}
	self := e.config.Certificate.Position
	return &wire.Origin{Uploader: self, Signature: e.config.Key.Sign(e.config.buildMessage(originDomain, self, key))}
}

// findClaimedUploader returns the member that the origin of header names, or nil.
func (c *Config) findClaimedUploader(header *wire.Write) *identity.Member {
	if header.Origin == nil {
		return nil
	}
	return c.findSigner(header.Origin.Uploader)
}

// verifyOrigin reports whether uploader has signed the origin of header.
func (c *Config) verifyOrigin(uploader *identity.Member, header *wire.Write) bool {
	return header.Origin != nil && header.Origin.Uploader == uploader.Position() &&
		uploader.Certificate.PublicKey.Verify(c.buildMessage(originDomain, uploader.Position(), header.Key), header.Origin.Signature)
}
