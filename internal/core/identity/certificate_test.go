package identity

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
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
	for _, expected := range []Certificate{singleRing, multiRing, issueDelegated(testDelegation, testFields)} {
		var fromCBOR, fromJSON Certificate
		encodedCBOR, cborErr := cbor.Marshal(expected)
		encodedJSON, jsonErr := json.Marshal(expected)
		err := errors.Join(cborErr, jsonErr, cbor.Unmarshal(encodedCBOR, &fromCBOR), json.Unmarshal(encodedJSON, &fromJSON))
		if err != nil || fromCBOR != expected || fromJSON != expected {
			t.Errorf("decoded %+v from CBOR and %+v from JSON with error %v, expected %+v", fromCBOR, fromJSON, err, expected)
		}
	}
}

func TestRecordsOfReleasedTablesDecode(t *testing.T) {
	fields := slices.Concat([]byte{0x58, 32}, singleRing.PublicKey[:], []byte{0x58, 32}, singleRing.Position[:], []byte{0x58, 64}, singleRing.Signature[:])
	for certificate, encoded := range map[Certificate][]byte{
		singleRing: slices.Concat([]byte{0x83}, fields),
		multiRing:  slices.Concat([]byte{0x85}, fields, []byte{0x48}, []byte(multiRing.RingPrefixes), []byte{0x58, 64}, multiRing.RingSignature[:]),
	} {
		expected := NewFounder(testAuthority, certificate, nil)
		encoded = slices.Concat([]byte{0x88}, encoded, []byte("\xf6\x00\x00\x66active\xf6\x58\x40"), expected.Signature[:], []byte{0xf6})
		var actual Member
		if err := cbor.Unmarshal(encoded, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
	}
}

func TestExtensionIsSignedAndRelayed(t *testing.T) {
	network := testAuthority.Public()
	member := Member{Certificate: multiRing, Incarnation: 1, State: StateJoining, Extension: []byte("later")}.Sign(network, testKey)
	var relayed Member
	if err := errors.Join(codec.Decode(codec.Encode(&member), &relayed), relayed.Verify(network)); err != nil {
		t.Fatal(err)
	}
	for _, extension := range []string{"", "other"} {
		relayed.Extension = []byte(extension)
		if err := relayed.Verify(network); !errors.Is(err, ErrInvalidMember) {
			t.Errorf("Verify() = %v with the extension changed to %q, expected %v", err, extension, ErrInvalidMember)
		}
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
		{3, 2, multiRing, ""},
		{3, 1, singleRing, ""},
		{4, 2, multiRing, "founders_base is in every file of version 4"},
		{5, 2, multiRing, "supports up to 4"},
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
