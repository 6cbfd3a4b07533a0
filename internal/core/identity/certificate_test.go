package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

var (
	testAuthority, testKey = DeriveKey(Seed{1}), DeriveKey(Seed{2})
	singleRing             = IssueCertificate(testAuthority, testKey.Public(), placement.Position{7})
	multiRing              = singleRing.AssignRings(testAuthority, placement.NewRingPrefixes([]uint32{0xfffefdfc, 0}))
)

func TestSignaturesCoverRingPrefixes(t *testing.T) {
	network := testAuthority.Public()
	member := Member{Certificate: multiRing, Incarnation: 1, State: StateJoining}.Sign(network, testKey)
	if err := member.Verify(network); err != nil {
		t.Fatal(err)
	}
	stripped, moved := member, member
	stripped.Certificate, moved.Certificate.RingPrefixes = singleRing, placement.NewRingPrefixes([]uint32{1, 1})
	if err := stripped.Verify(network); !errors.Is(err, ErrInvalidMember) {
		t.Errorf("Verify() = %v after a peer removed the ring prefixes, expected %v", err, ErrInvalidMember)
	}
	if moved = moved.Sign(network, testKey); !errors.Is(moved.VerifyUpdate(network, &member), ErrForeignCertificate) {
		t.Errorf("VerifyUpdate() = %v with self-chosen ring prefixes, expected %v", moved.VerifyUpdate(network, &member), ErrForeignCertificate)
	}
}

func TestCertificateEncodings(t *testing.T) {
	for _, expected := range []Certificate{singleRing, multiRing} {
		var fromCBOR, fromJSON Certificate
		encodedCBOR, cborErr := cbor.Marshal(expected)
		encodedJSON, jsonErr := json.Marshal(expected)
		err := errors.Join(cborErr, jsonErr, cbor.Unmarshal(encodedCBOR, &fromCBOR), json.Unmarshal(encodedJSON, &fromJSON))
		if err != nil || fromCBOR != expected || fromJSON != expected {
			t.Errorf("decoded %+v from CBOR and %+v from JSON with error %v, expected %+v", fromCBOR, fromJSON, err, expected)
		}
	}
	// Member tables on disk have this encoding.
	expected := slices.Concat([]byte{0x83, 0x58, 32}, singleRing.PublicKey[:], []byte{0x58, 32}, singleRing.Position[:], []byte{0x58, 64}, singleRing.Signature[:])
	if actual, err := cbor.Marshal(singleRing); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("certificate for one ring is %x with error %v, expected %x", actual, err, expected)
	}
}

func TestValidateNetwork(t *testing.T) {
	for _, testCase := range []struct {
		version, ringCount int
		founder            Certificate
		expected           string
	}{
		{1, 0, singleRing, ""},
		{1, 1, singleRing, ""},
		{2, 2, multiRing, ""},
		{1, 2, multiRing, "version 1, expected 2"},
		{3, 2, multiRing, "supports up to 2"},
		{2, 3, multiRing, "power of two"},
		{2, 2, singleRing, "is for a ring count of 1"},
		{1, 0, multiRing, "is for a ring count of 2"},
	} {
		network := Network{
			Version: testCase.version, Authority: testAuthority.Public(), Hour: Duration(time.Hour), RingCount: testCase.ringCount,
			Founders: []Member{NewFounder(testAuthority, testCase.founder, nil)},
		}
		if err := network.Validate(); (err == nil) != (testCase.expected == "") || err != nil && !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("Validate() = %v for version %d and ring count %d, expected %q", err, testCase.version, testCase.ringCount, testCase.expected)
		}
	}
}
