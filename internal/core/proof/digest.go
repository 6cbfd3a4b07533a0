package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Nonce is the random value that makes a challenge fresh.
type Nonce [32]byte

// Digest is the HMAC-SHA256 of a record's bytes, keyed with a nonce.
type Digest [sha256.Size]byte

// String returns the nonce in lower-case hexadecimal.
func (n Nonce) String() string { return hex.EncodeToString(n[:]) }

// MarshalText implements encoding.TextMarshaler.
func (n Nonce) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Nonce) UnmarshalText(text []byte) error { return record.DecodeHex("nonce", n[:], text) }

// MarshalText implements encoding.TextMarshaler.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Digest) UnmarshalText(text []byte) error { return record.DecodeHex("digest", d[:], text) }

// Digester computes the digests for one nonce. It is not safe for concurrent use.
type Digester struct {
	mac    hash.Hash
	digest Digest // A field, because a local passed to mac.Sum would escape to the heap.
}

// NewDigester returns the digester for nonce.
func NewDigester(nonce Nonce) *Digester { return &Digester{mac: hmac.New(sha256.New, nonce[:])} }

// Compute returns the digest of data. Only the first call allocates.
func (d *Digester) Compute(data []byte) Digest {
	d.mac.Reset()
	d.mac.Write(data)
	d.mac.Sum(d.digest[:0])
	return d.digest
}
