package proof

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestDigesterMatchesHMAC(t *testing.T) {
	nonce := Nonce{1, 2, 3}
	digester := NewDigester(nonce)
	for _, size := range []int{0, 1, 64, 4096} {
		data := slices.Repeat([]byte{byte(size + 1)}, size)
		reference := hmac.New(sha256.New, nonce[:])
		reference.Write(data)
		if actual, expected := digester.Compute(data), Digest(reference.Sum(nil)); actual != expected {
			t.Errorf("Compute(%d bytes) = %x, expected %x", size, actual, expected)
		}
		if count := testing.AllocsPerRun(10, func() { digester.Compute(data) }); count != 0 {
			t.Errorf("Compute(%d bytes) makes %v allocations, expected 0", size, count)
		}
	}
}

func TestBitmapIsValidFor(t *testing.T) {
	for _, testCase := range []struct {
		bitmap   Bitmap
		length   int
		expected bool
	}{
		{nil, 0, true},
		{Bitmap{0xff}, 8, true},
		{Bitmap{0xff, 0x01}, 9, true},
		{Bitmap{0xff, 0x02}, 9, false},
		{Bitmap{0xff}, 9, false},
		{Bitmap{0xff, 0}, 8, false},
	} {
		if actual := testCase.bitmap.IsValidFor(testCase.length); actual != testCase.expected {
			t.Errorf("%x.IsValidFor(%d) = %v, expected %v", testCase.bitmap, testCase.length, actual, testCase.expected)
		}
	}
}

// exchange is a signed proof with everything that its verifier assumes.
type exchange struct {
	challenge Challenge
	digests   []Digest
	proof     Proof
	key       identity.PublicKey
}

// newExchange returns a proof for every key but the first.
func newExchange(keyCount int) *exchange {
	key := identity.DeriveKey(identity.Seed{1})
	challenge := Challenge{Network: identity.PublicKey{2}, Pruner: placement.Position{3}, Group: placement.SpreadPositions(quorum.GroupSize), Nonce: Nonce{4}}
	digests, held := make([]Digest, keyCount), NewBitmap(keyCount)
	for index := range keyCount {
		data := []byte{byte(index), byte(index >> 8)}
		challenge.Keys = append(challenge.Keys, record.ComputeKey(data))
		if index > 0 {
			digests[index] = NewDigester(challenge.Nonce).Compute(data)
			held.Set(index)
		}
	}
	return &exchange{challenge, digests, Sign(challenge, challenge.Group[0], key, held, digests), key.Public()}
}

func TestVerifyBindsEveryField(t *testing.T) {
	const keyCount = 131
	for _, testCase := range []struct {
		name     string
		alter    func(*exchange)
		expected error
	}{
		{"nothing", func(*exchange) {}, nil},
		{"digest of a key that is not held", func(e *exchange) { e.digests[0][0]++ }, nil},
		{"network", func(e *exchange) { e.challenge.Network[0]++ }, ErrInvalid},
		{"pruner", func(e *exchange) { e.challenge.Pruner[0]++ }, ErrInvalid},
		{"group", func(e *exchange) { e.challenge.Group[6][31]++ }, ErrInvalid},
		{"nonce", func(e *exchange) { e.challenge.Nonce[0]++ }, ErrInvalid},
		{"first held key", func(e *exchange) { e.challenge.Keys[1][0]++ }, ErrInvalid},
		{"last digest", func(e *exchange) { e.digests[keyCount-1][0]++ }, ErrInvalid},
		{"prover replaced by another member", func(e *exchange) { e.proof.Prover = e.challenge.Group[1] }, ErrInvalid},
		{"prover outside the group", func(e *exchange) { e.proof.Prover = e.challenge.Pruner }, ErrInvalid},
		{"public key", func(e *exchange) { e.key = identity.DeriveKey(identity.Seed{9}).Public() }, ErrInvalid},
		{"additional held bit", func(e *exchange) { e.proof.Held.Set(0) }, ErrInvalid},
		{"bit past the last key", func(e *exchange) { e.proof.Held.Set(keyCount) }, ErrInvalid},
		{"missing bitmap", func(e *exchange) { e.proof.Held = nil }, ErrInvalid},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			altered := newExchange(keyCount)
			testCase.alter(altered)
			if err := NewVerifier(altered.challenge, altered.digests).Verify(altered.proof, altered.key); !errors.Is(err, testCase.expected) {
				t.Errorf("Verify() = %v, expected %v", err, testCase.expected)
			}
		})
	}
}

func TestVerifierKeepsBitmapsApart(t *testing.T) {
	valid := newExchange(9)
	verifier := NewVerifier(valid.challenge, valid.digests)
	if err := verifier.Verify(valid.proof, valid.key); err != nil {
		t.Fatal(err)
	}
	valid.proof.Held.Set(0)
	if err := verifier.Verify(valid.proof, valid.key); !errors.Is(err, ErrInvalid) {
		t.Errorf("Verify() with a changed bitmap = %v, expected ErrInvalid", err)
	}
}

func TestFindProvedKeys(t *testing.T) {
	// Keys 0, 1 and 2 have 7, 6 and 5 proofs.
	proofs := append(slices.Repeat([]Proof{{Held: Bitmap{0b111}}}, 5), Proof{Held: Bitmap{0b011}}, Proof{Held: Bitmap{0b001}})
	if actual := FindProvedKeys(3, proofs); !slices.Equal(actual, Bitmap{0b011}) {
		t.Errorf("FindProvedKeys() = %03b, expected [011]", actual)
	}
}

func BenchmarkVerifyFullBatch(b *testing.B) {
	valid := newExchange(MaxBatchCount)
	for b.Loop() {
		verifier := NewVerifier(valid.challenge, valid.digests)
		for range quorum.Proof {
			if err := verifier.Verify(valid.proof, valid.key); err != nil {
				b.Fatal(err)
			}
		}
	}
}
