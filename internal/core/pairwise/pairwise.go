// Package pairwise authenticates a message from one node to another through an untrusted third.
//
// The two nodes derive a secret from their Ed25519 keys with X25519, without a message, and a tag is an HMAC under that secret.
// Unlike a signature, a tag proves nothing to anyone else, and costs about a twentieth once the secret is cached.
// See journal/decisions/upload-cost.md.
package pairwise

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"sync"

	"filippo.io/edwards25519"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

const (
	secretDomain = "fenwick pairwise secret v1"
	// maxSecretCount exceeds the members of the target network, and takes about 5 MB. A full cache is cleared.
	maxSecretCount = 48 << 10
)

// Tag is an HMAC-SHA-256.
type Tag [sha256.Size]byte

// MarshalBinary implements encoding.BinaryMarshaler.
func (t Tag) MarshalBinary() ([]byte, error) { return t[:], nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (t *Tag) UnmarshalBinary(data []byte) error { return record.DecodeBinary("tag", t[:], data) }

type secret [sha256.Size]byte

// Authenticator computes and verifies the tags of one node. It is safe for concurrent use.
type Authenticator struct {
	self        identity.PublicKey
	exchangeKey *ecdh.PrivateKey

	mutex   sync.Mutex // protects secrets
	secrets map[identity.PublicKey]secret
}

// NewAuthenticator returns the Authenticator of the node that has key.
func NewAuthenticator(key identity.PrivateKey) *Authenticator {
	// This is the scalar of RFC 8032, section 5.1.5, which X25519 clamps in the same way.
	digest := sha512.Sum512(key.Ed25519().Seed())
	exchangeKey, err := ecdh.X25519().NewPrivateKey(digest[:32])
	if err != nil {
		panic(err) // X25519 accepts any 32 bytes.
	}
	return &Authenticator{self: key.Public(), exchangeKey: exchangeKey, secrets: map[identity.PublicKey]secret{}}
}

// ComputeTag authenticates message, which must start with a domain string, to verifier. It fails if that is no valid key or has a small order.
func (a *Authenticator) ComputeTag(verifier identity.PublicKey, message []byte) (Tag, error) {
	shared, err := a.getSecret(verifier)
	if err != nil {
		return Tag{}, err
	}
	return shared.computeTag(a.self, verifier, message), nil
}

// VerifyTag reports whether author has computed tag for this node and message.
func (a *Authenticator) VerifyTag(author identity.PublicKey, message []byte, tag Tag) bool {
	shared, err := a.getSecret(author)
	if err != nil {
		return false
	}
	expected := shared.computeTag(author, a.self, message)
	return hmac.Equal(expected[:], tag[:])
}

// computeTag covers the order of the two keys, so that a node's own tag cannot be returned to it as its peer's.
func (s secret) computeTag(author, verifier identity.PublicKey, message []byte) Tag {
	mac := hmac.New(sha256.New, s[:])
	for _, part := range [][]byte{author[:], verifier[:], message} {
		mac.Write(part)
	}
	return Tag(mac.Sum(nil))
}

func (a *Authenticator) getSecret(peer identity.PublicKey) (secret, error) {
	a.mutex.Lock()
	shared, isCached := a.secrets[peer]
	a.mutex.Unlock()
	if isCached {
		return shared, nil
	}
	shared, err := a.deriveSecret(peer)
	if err != nil {
		return secret{}, fmt.Errorf("derive the secret for key %s: %w", peer, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.secrets) == maxSecretCount {
		clear(a.secrets)
	}
	a.secrets[peer] = shared
	return shared, nil
}

func (a *Authenticator) deriveSecret(peer identity.PublicKey) (secret, error) {
	point, err := new(edwards25519.Point).SetBytes(peer[:])
	if err != nil {
		return secret{}, err
	}
	peerKey, err := ecdh.X25519().NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return secret{}, err
	}
	product, err := a.exchangeKey.ECDH(peerKey)
	if err != nil {
		return secret{}, err
	}
	derived, err := hkdf.Key(sha256.New, product, nil, secretDomain, sha256.Size)
	if err != nil {
		return secret{}, err
	}
	return secret(derived), nil
}
