// Package identity defines signing keys, admission certificates, signed member records and the network file.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// PublicKey is an Ed25519 public key. The authority's public key also identifies the network.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Seed is the secret from which a private key is derived.
type Seed [ed25519.SeedSize]byte

// PrivateKey is an Ed25519 private key.
type PrivateKey struct{ key ed25519.PrivateKey }

// GenerateKey returns a new random private key.
func GenerateKey() PrivateKey {
	var seed Seed
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return DeriveKey(seed)
}

// DeriveKey returns the private key of seed.
func DeriveKey(seed Seed) PrivateKey { return PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

// Ed25519 returns the key in the standard library's form.
func (k PrivateKey) Ed25519() ed25519.PrivateKey { return k.key }

// Public returns the matching public key.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Sign signs message, which must start with a domain string that no other kind of message uses.
func (k PrivateKey) Sign(message []byte) Signature { return Signature(ed25519.Sign(k.key, message)) }

// Verify reports whether signature is k's signature of message.
func (k PublicKey) Verify(message []byte, signature Signature) bool {
	return ed25519.Verify(k[:], message, signature[:])
}

// String returns the key in lower-case hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	return record.DecodeHex("public key", k[:], text)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (k PublicKey) MarshalBinary() ([]byte, error) { return k[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (k *PublicKey) UnmarshalBinary(data []byte) error {
	return record.DecodeBinary("public key", k[:], data)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s Signature) MarshalBinary() ([]byte, error) { return s[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Signature) UnmarshalBinary(data []byte) error {
	return record.DecodeBinary("signature", s[:], data)
}

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error {
	return record.DecodeHex("signature", s[:], text)
}
