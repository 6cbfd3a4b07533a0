package wire

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// MethodGetFounders has the request GetFounders. Its reply has a body of up to FoundersPageSize bytes of the founders' base.
// It is open to unknown peers that have a certificate.
const MethodGetFounders Method = 99

// FoundersPageSize takes 2 seconds at 1 Mbit/s. The base of 40,000 founders has about 70 pages.
const FoundersPageSize = 256 << 10

// GetFounders asks for the page at Offset, which is empty from the end of the base on.
type GetFounders struct {
	_           struct{} `cbor:",toarray"`
	Certificate identity.Certificate
	Offset      uint32
}
