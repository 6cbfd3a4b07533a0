package pairwise

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func newTestAuthenticator(seed byte) *Authenticator {
	return NewAuthenticator(identity.DeriveKey(identity.Seed{seed}))
}

func computeTestTag(t testing.TB, author, verifier *Authenticator, message string) Tag {
	t.Helper()
	tag, err := author.ComputeTag(verifier.self, []byte(message))
	if err != nil {
		t.Fatal(err)
	}
	return tag
}

func TestTagBindsAuthorVerifierAndMessage(t *testing.T) {
	for seed := byte(0); seed < 60; seed += 3 {
		author, verifier, third := newTestAuthenticator(seed), newTestAuthenticator(seed+1), newTestAuthenticator(seed+2)
		forger := &Authenticator{self: author.self, exchangeKey: third.exchangeKey, secrets: map[identity.PublicKey]secret{}}
		for name, tag := range map[string]Tag{
			"valid":            computeTestTag(t, author, verifier, "message"),
			"other message":    computeTestTag(t, author, verifier, "massage"),
			"other author":     computeTestTag(t, third, verifier, "message"),
			"other verifier":   computeTestTag(t, author, third, "message"),
			"other direction":  computeTestTag(t, verifier, author, "message"),
			"other secret key": computeTestTag(t, forger, verifier, "message"),
			"zero":             {},
		} {
			if isValid := verifier.VerifyTag(author.self, []byte("message"), tag); isValid != (name == "valid") {
				t.Errorf("seed %d, %s: VerifyTag = %t", seed, name, isValid)
			}
		}
	}
}

// Anyone knows the secret for a key of small order.
func TestInvalidKeyHasNoTag(t *testing.T) {
	node := newTestAuthenticator(0)
	for name, key := range map[string]identity.PublicKey{"order 4": {}, "order 1": {1}, "not on the curve": {2}} {
		if _, err := node.ComputeTag(key, nil); err == nil {
			t.Errorf("%s: ComputeTag succeeded, expected an error", name)
		}
		if node.VerifyTag(key, nil, secret{}.computeTag(key, node.self, nil)) {
			t.Errorf("%s: VerifyTag accepted a tag under the zero secret", name)
		}
	}
}

func TestFullCacheIsCleared(t *testing.T) {
	author, verifier := newTestAuthenticator(0), newTestAuthenticator(1)
	for index := range maxSecretCount {
		verifier.secrets[identity.PublicKey{byte(index), byte(index >> 8)}] = secret{}
	}
	isValid := verifier.VerifyTag(author.self, []byte("message"), computeTestTag(t, author, verifier, "message"))
	if !isValid || len(verifier.secrets) != 1 {
		t.Errorf("VerifyTag = %t with %d cached secrets, expected true with 1", isValid, len(verifier.secrets))
	}
}

// BenchmarkReceipt measures both ends of one receipt.
func BenchmarkReceipt(b *testing.B) {
	key, message := identity.DeriveKey(identity.Seed{}), string(make([]byte, 123))
	author, verifier := NewAuthenticator(key), newTestAuthenticator(1)
	b.Run("signature", func(b *testing.B) {
		for b.Loop() {
			key.Public().Verify([]byte(message), key.Sign([]byte(message)))
		}
	})
	for name, isCached := range map[string]bool{"cached secret": true, "new secret": false} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !isCached {
					clear(author.secrets)
					clear(verifier.secrets)
				}
				verifier.VerifyTag(author.self, []byte(message), computeTestTag(b, author, verifier, message))
			}
		})
	}
}
